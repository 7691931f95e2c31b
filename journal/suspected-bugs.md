# Suspected losses and wrong answers of release 0.4.0

The models that tested release 0.4.0 left leads that they had no time to reproduce. Two other models tried those of the core, studies, tools, limits and hosts on the real system.
The rest were compared with the fixes by reading, or not tried. A name in backticks is a file in [bugs/](bugs/), which says whether it is fixed.

## Showed

| Lead | Bug |
|---|---|
| A negative droop fails `unequal_sharing` | `sharing-overshoots-with-negative-droop` |
| `hold` is unjudged while the twin has diverged | `hold-unjudged-after-brief-fault`, a false pass |
| A reclosing after an acknowledgement is early, or dropped | `permanent-fault-after-acknowledgement` |
| The stability test counts an open pole as a whole line | `open-pole-passes` |
| A resource error becomes the cause `restoration` | `one-limited-worker-fails-healthy-campaign` |
| A worker exits if its directory is gone, and hides a failing request | The same |
| The premise of a study ignores joint control's gateway | `study-premise-ignores-gateway` |
| A cascade has one moment `dump` | `cascade-study-misses-dump` |
| Only 32 schedules are validated | `campaign-calls-bad-input-crash` |
| A waiting backup forces a checkpoint after the stop | `backup-during-down-revives-ended-run`, with lost setpoints |
| Backups fail once `checkpoints/` is damaged | `damaged-checkpoint-content-breaks-all-backups` |
| Another build continues or replays a run silently | `other-code-continues-unfinished-run`, `replay-of-other-build-shows-other-rows` |
| `--history-mib` changes a margin | `history-limit-changes-record-margin` |
| A station request takes one id record for each unit | `station-request-takes-id-record-per-unit` |
| Overlapping events take quadratic time | `overlapping-events-take-quadratic-time` |
| Hosts refuse a changed `unit_count`, or a stored scenario with `[operators]` | `hosts-refuse-changed-unit-count`, `restore-on-one-host-never-starts-with-operators-traffic` |
| A restarted host cannot bind its port | `host-cannot-bind-after-its-own-exit` |
| A study waits for its last task | `stalled-last-task`; shown only with a plain client |
| An IEC 104 master's value is two deadbands old; one cut link fails a follower's setpoints; one attempt gets two audit entries | Fixed with the other bugs of IEC 104, hosts and the audit log |
| During a stopped plant's backup, `up` says that it is running | No file: nothing is lost, and it ends with the backup |
| An invalid scenario of 100 MB takes 11 s and 3.5 GB to refuse | No file; open |

## Did not show

| Lead | Trial |
|---|---|
| A window's samples differ from the whole check's | 498 long runs had equal verdicts, counts and metrics |
| `[operators]` follow a station request for a skipped unit | 20 requests a second, none refused |
| Campaigns on unusual plants | 266 plants of 46 runs: only the known `false_pass` in joint control |
| `peerex host` rewrites `inputs.toml` | Different `--history-mib` on three hosts, with kills: the undisturbed digest |
| A kill within `restore`; a killed backup's temporary file | 30 kills each |
| 256 station requests of 40 units exhaust descriptors, or lose audit results | 250 at once under `ulimit -n 1024`: 370 descriptors, and every result |
| A learner counts as ready with an earlier run's checkpoint | 299 rounds of membership changes |
| A manifest of over 64 MiB | Sent in parts now; three hosts started with 190,328 records |

## Not tried

- **Studies:** the memory estimate of long failures; a document of over 512 MiB; a freeze while a worker loads a plug-in; a cascade's one moment `grid_fault`.
- **Hosts:** a diverged follower's checkpoint; a silently failed transfer; an error that recurs in every replica; a host that was cut off during `down`; a damaged `identity.json`; reordering at a failover; both `index.bin` deleted on one host.
- **Clients:** concurrent station `off` and `bus_voltage`; a cascade's stall after 4,096 grid events; a result two audit files after its attempt; an acknowledgement that one wiped gateway revoked.
- **Outside software:** a chunk on a link below 560 kbit/s; optional TLS; two Slurm steps on one node; file systems without `flock`; another user's files in `/dev/shm`; files in `partial/` after write errors.
