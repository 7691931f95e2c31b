# Memory that grew with records

**Problem.** `up` with 2 units and 12 records a second grew from 32 to 92 MiB in 20 plant minutes, and was still rising.

## Measurements

The anonymous memory of each process in MiB, at 1 and 20 plant minutes, with records of 20 ms:

| Process | Default | `retention_count = 10`, `--history-mib 16` |
|---|---|---|
| Simulator | 9.4 to 14.9 | 8.5 to 44.3 |
| Archive | 2.1 to 7.6 | 1.8 to 1.8 |
| Gateway that lists the records each minute | 2.7 to 10.3 | 2.2 to 2.3 |
| Other gateway, sensor, controller | constant | constant |

The guess was a list of records in the checker's findings. But the simulator grew by 3 KB a record, and heaptrack showed about 10 MB in use
while the plant ran, all in bounded lists. The growth followed the number of checks of the history, which a small `--history-mib` raises.

`/proc/PID/smaps` showed more than ten malloc arenas with 1.7 MB each. Each check runs on new threads, and these get different arenas. The `malloc_trim()` after a check
does not release the top of a thread's arena, and `main()` lets that top reach 16 MiB in each of 24 arenas, because that makes a short run faster. What a check
leaves there grows with the findings, and so with the records.

## Options

The simulator's MiB with 40 records a second. Values between two checks are the lower ones.

| Plant minute | 1 | 3 | 5 | 7 | 9 | 9.5 |
|---|---|---|---|---|---|---|
| Unchanged | 9.6 | 15.4 | 23.9 | 31.7 | 40.4 | 52.8 |
| One arena | 8.4 | 11.8 | 14.5 | 14.4 | 15.0 | 15.2 |
| Trim threshold and top pad of 128 KiB | 9.5 | 11.8 | 13.5 | 14.0 | 14.0 | 17.6 |

Both level off when the findings reach their 10,000 records. One arena must be chosen before the first thread starts, and makes the threads of a check share
a lock. The thresholds can be lowered when the first background check starts, so a short run keeps its tuning. They were chosen, and the program then had 13.7 MiB after 5 minutes and 14.7 MiB after 9.5.

## What still grows, up to a limit

- An archive keeps 0.4 KB for each record that it retains, up to the 262,144 of its index. A listing of the records needs about as much in the gateway.
- A storage queue is a ring that restarts at its beginning only when it is empty. At 120 records a second an archive's never is, and it touches all of its 64 MiB
  in about six minutes. At 12 and at 40 records a second it stayed at 1.2 MiB.
