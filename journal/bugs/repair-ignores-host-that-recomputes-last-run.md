# A host with an outdated volume starts the run while the others still compute the last one

**Open,** but the verdict now shows it.

- **Found by** the model that tested the repair of files between runs: an acknowledged 1.003 was 1.001 on all hosts, and `down` passed. It needs a fault on each of three hosts. The code before that repair had it too.
- **Cause.** Any answer of a live host counted as "has no intact copy", also from one that had missed the run's end and would have computed it a second later.
- **Fix of the verdict.** If a file stays damaged and such a host was asked, the next `down` has `no_verdict`. **Cost:** none.
- **Failed attempt.** Waiting while a host reports a running replica stopped the plant for good: those replicas end only after the next run has been announced. An empty commit in the new epoch did not release them.
- **Left to try.** Announce the run first, and choose its disks afterwards.
- **Tests.** `test_outdated_volume_gives_no_verdict_if_no_live_host_has_the_last_run`; expected to fail, `timing/test_repair_ignores_host_that_recomputes_last_run.py`.
