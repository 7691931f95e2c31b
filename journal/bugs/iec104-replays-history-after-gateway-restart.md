# IEC 104 sent the run's whole alarm history again after a gateway's restart

- **Found by** a model that tested [the fix for changes within a scan](iec104-drops-alarm-changes-within-a-scan.md), which caused it. No release has it.
  A master that reconnected at once got every ended occurrence as new, in 6 to 9 of 10 restarts. On several hosts, a master also got those that a restarted host recomputed, as it had before.
- **Cause.** The table took its baseline at the first connection. The ports open before the gateway's first view, so the baseline was time 0 with an empty log.
- **Fix.** The baseline is the first view that is current. Until then the alarms are off and *not topical*.
- **Cost.** None.
- **Test.** `PointTableTest.HistoryBeforeTheFirstCurrentViewIsNotSent`.
