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

## A partial processes.json

A fork server wrote the table when no *requested* child lacked a process. If the launcher lost its CPU for 2 ms in the
middle of its requests, that held for a part of the plant. The launcher now says when its initial requests are complete.
