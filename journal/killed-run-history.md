# The history of a killed run

## Problem

`peerex up` deleted the previous run's history. After a kill, that was the only evidence of the incident: there was no
report, and only a directory's first run can be replayed. Keeping the files was not enough. The open segment had no
index, each stream's last rows (up to 512) were in memory, and for requests, alarms and events that was usually all.

## Options

| Option | Loses | Costs |
|---|---|---|
| Put each block's index entry on disk | Up to 512 rows of each stream | One small write for each block |
| Also flush every stream once a second | The last second, which matters most | A stall of the whole plant each second |
| Also keep the streams' buffers in a shared file mapping | Nothing | No huge pages; filling each buffer after its flush |

Only the last was built. `run` does not use it, because its scenario repeats the run.

A row's time is stored last and unused rows have a negative time, so no count has to be kept consistent. A buffer that
was written as a block just before the kill is recognised by its checksum. Recovery changes no file, and only `export`
uses it: without a manifest nothing proves that the evidence is whole, so the verdict stays `no_verdict`.

Four earlier runs are kept, not one, because a service manager that restarts the plant twice would delete the run that
failed first.

## Damage to a killed run

A truncated index log looked like a run that had been killed earlier, so `export` omitted its rows and exited with 0. To find
the other such cases, each file of a killed and of a finished one-unit plant was deleted, truncated, given a flipped bit, or
had a page replaced by zeros or random bytes. `check`, `compare` and `export` of ten tables then ran on each copy.

| Worst result of a case | Before | After |
|---|---|---|
| Unchanged | 190 | 167 |
| A message that names the file | 156 | 397 |
| An error without the file's name | 52 | 0 |
| Other rows, with exit status 0 and no message | 124 | 1 |

The second column has one more file, the checksum of `replay.toml`. Of the 124 cases, 64 were record files, for which `export`
only lowered `copy_count`. An empty `replay.toml` was among the rest: it described the 40-unit reference plant, so rows got other nodes' names.

| Damage | How it differs from a kill |
|---|---|
| An index log is short or altered | Its records have a CRC, and the segment has a block that is neither logged nor still in the buffers. Comparing sizes would not do, because a kill can leave an unlogged block |
| A segment is short or altered | Every block is verified first. The first bad block used to end the export |
| The buffer file is short or has a bad header | The first header has the file's size, and each stream id is also stored inverted |
| A buffered time is altered | Used rows follow the end of the ascending ones |
| `replay.toml` is short or altered | Its size and CRC are stored after each change |

The remaining case is a flipped bit in a buffered row's value. A checksum for each row would be computed in every append,
and was not built; the warning about an unfinished run says which rows have none.

200 kills at random times of plants with 1 to 8 units, 60 of them after retention had begun, gave no report of damage.
30 killed runs in format version 1 exported the same `bridges` table as the program that wrote them.

## A partial processes.json

A fork server wrote the table when no *requested* child lacked a process. If the launcher lost its CPU for 2 ms in the
middle of its requests, that held for a part of the plant. The launcher now says when its initial requests are complete.
