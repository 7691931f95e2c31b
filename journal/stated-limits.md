# The stated limits, run just below and above their values

A model ran these with `ulimit -n 1024`, before the fixes of the bugs that it found. One unit unless stated, on a loaded machine. "pass" means that `run` and then `check` passed. "2" is a refusal with exit status 2 that names the limit, within 0.4 s.
It listed the limits by reading README, hosts, operating, backups, checkpoints and scenarios, and by searching the other pages, so some can be missing.

| Limit | Page | Below, or at it | Above |
|---|---|---|---|
| Scenario of 128 MiB | scenarios | pass, 2.6 s (comments). **An invalid one of 100 MB takes 11 s and 3.5 GB** | 2 |
| Plant file of 32 MiB | scenarios | pass, 0.8 s | 2 |
| `replay.toml` of 127 or 111 MiB | scenarios | not run | not run |
| 16 components; 256 levels | scenarios | parsed | 2; 2 |
| 8,192 keys in a table | scenarios | not reached: "unknown key" comes first | the same, 2 |
| 250,000 events | scenarios | Disjoint `slow`, `pause`, `link_down`: pass, about 32 s and 790 MB; linear from 62,500. **Overlapping `slow`, `link_noise`: quadratic** | 2 |
| 2,048 globs | scenarios | pass | 2 |
| `request_id`, group name of 64 bytes; switch name of 32 | scenarios, plant-files | pass | 2 |
| `delay_us`, `duplicate_delay_us` of 10 minutes | scenarios | pass | 2 |
| Time of 10^12 ms | scenarios | pass (as a fault's duration) | 2 |
| 10,000 requests a second; 1,000 clients | scenarios | ran 3 s, `undecided` (voltage not settled) | 2; 2 |
| Single pole for 10,000 ms; `drift_ppm` 1,000 | scenarios | pass | 2 |
| 99 units | plant-files | `unit-cells` under `up`: backup, setpoint and `down` pass. The default topology gives `fail` (deadline), in 40 s for 1.2 s | 2 |
| 16 stations | plant-files | pass | 2 |
| 3 to 8 sensors; 2 to 8 bridges; 1 to 2 gateways, archives | plant-files | pass at both ends, with a record | 2 at both ends |
| `cycle_us` 500 to 10,000 | plant-files | pass at both | 2 at 10,001 |
| `background_poll_us` 100 to 3,000; `clock_error_us` 100 | plant-files | pass | 2 |
| Payload 512 to 1,500; overhead 128; 100,000 Mbit/s; queue 1 to 4,000 ms | plant-files | pass | 2 |
| 1,000 to 64,000 Hz, 32 samples a cycle | plant-files | pass | 2 (999; 32,001 at 1 ms) |
| Pre- and post-trigger of 60,000 ms; at least 10 cycles | plant-files | pass | 2 |
| 1,000,000 samples in a record | plant-files | pass, 3.5 s | 2 |
| `retention_count` 65,536; dump rate 100,000 | plant-files | pass (count not reached) | 2 |
| `exchange_interval_ms` 0.5 to 50 | plant-files | pass | 2 |
| 1,024 switches; 16 on a path | plant-files | pass | 2; 2 |
| Ranges of the machine, governor and regulator parameters; 18 state components | plant-files, regulators | not run | not run |
| 2 to 128 ring switches | hsr-ring | pass | 2 |
| 15 units on a ring; 44 with duplicates | hsr-ring, network | not run | not run |
| 16 ride-through points | grid-faults | accepted (not commissioned) | 2 |
| Profile of 1,000,000 rows; 99 lines above its header | grid-profiles | pass, 0.5 s, 127 MB | 2; 2 |
| Import of 32 MiB | psse-import | an empty file is refused in 0.6 s | 2 |
| 20,000 sweep points | sweeps | all pass, 205 s, 619 MB (5,000: 36 s, 176 MB); `--resume` 19 s | 2 |
| 100,000 cases | contingency | 99,170 listed in 5 s; not run | 2 |
| 4,096 open triggers | records | 4,000 with both archives down: pass, 35 s | 4,200: `capacity_exceeded`, every loss reported, but **`fail`** |
| 262,144 records; 65,536 `not_archived` | records | not run (known issues from 33,000) | not run |
| Body of 4,096 bytes | operating | 200 | 413 |
| Header of 16,384 bytes | operating | 200 | 16,385: **still 200**; 16,500: 431 |
| 5 s idle HTTP; 2 s Modbus frame | operating | | closed at 5.0 and 2.0 s |
| 30 s for a response; 1 s and 250 ms for waiting writes; 5 s for a fault | operating | not run | not run |
| 256 requests; a quarter of `ulimit -Hn` connections | operating | | 300 clients, beside 300 Modbus and 300 IEC 104 connections, 4 units: 3,600 requests answered, 558 descriptors. 597 station requests were `unknown`; the audit log's counts agree |
| 250 station requests of 40 units | operating | all answered and audited, 370 descriptors | |
| `request_id` of 64 | operating | 200 | 400 |
| 4,096 events in a fault; 16,384 in all | operating | 200; survives a snapshot and `clear --all` | 400; 400 |
| `limit` of 1,000 records or entries | operating, audit | 200 | 400 |
| `--max-events` 100,000 | operating | accepted; with 10 to 37, rotation, snapshots and wipes passed | 2 |
| `--history-mib` | operating, checkpoints | 1: the same verdicts; **`records` margin differs** | |
| Four earlier runs; 600 trend intervals | operating | three checked; 315 after 500 s | not run |
| 1,000 users; names of 64 | audit | 22 s, linear; in a restored backup too | 2; 2 |
| 8 downloads | audit | 200 | 503 |
| 256 files of 4 MiB; 12 MiB in memory | audit | not run | not run |
| 2,000 alarm rows | alarms | | 2,000 returned; the CSV has 11,004 changes |
| 65,536 and 32,768 alarm changes; 18,432 at `down` | alarms | not run | not run |
| 2,097,152 ids | control-protocol | not filled. **A station request takes one for each unit** | not run |
| 128 queued setpoints of a unit | guarantees | not run | not run |
| File of 1 GiB in a backup | backups | backup 3.7 s, restore 2.2 s, 1 GB each | 2 |
| Snapshot name of 64; 16 waiting saves (not in the manual) | backups | saved and restored; 19 of 40 at once | 2; the other 21 got 2 |
| 128 checkpoints | checkpoints | | 128 kept of 468; pass |
| Disk for the history | checkpoints | 26 MiB for an estimate of 24: pass | 20 MiB: 2 |
| 10 GiB of checkpoints; 4 GiB of state; 10,000 findings | checkpoints, formats | not run | not run |
| 256 host names in a plant's life | hosts | 253 added and removed in 72 s, linear; failover, wipe, backup and restart then worked | 2 |
| 256 hosts in a placement | hosts | accepted; one started | 2 |
| `failure_timeout_ms` of 50 | hosts | pass | 49: 2 |
| Log of 64 MiB; 256 unauthenticated connections; 40 hosts; 11 damages | hosts | not run | not run |
| 4,096 unsent messages; t1 | iec104 | not run | not run |
| Plug-in's 0.2 s and 1 s; workers' limits; `realtime`'s lists | plugins, workers, realtime | not run | not run |
