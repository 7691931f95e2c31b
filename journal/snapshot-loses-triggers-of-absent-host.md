# After a snapshot, a host that returned restored neither its triggers nor its runs

- **Found by** a model that checked the argument in `old-disk-rolls-back-six-hosts.md`.
- **Symptom.** Two of three hosts confirmed a trigger. One was rolled back and continued with the third. The other returned, and the trigger
  had no row. If it knew a run whose number had been reused, that run's breach was missing from `down`.
- **Cause.** The agreed state did not tell a forgotten trigger from one that was removed after its outcome. A state with contradicting runs was ignored.
- **Fix.** Each run counts its changes of the triggers, so a lower count in a later state proves a rollback. The host then proposes its
  triggers as `restored_triggers`, and the simulator lists those that no archive has. A host with contradicting runs is still refused, but
  its peers propose its triggers and add its unreported verdicts to `earlier_verdict`. A hash in the state prevents a second merge.
  `operator/agreement.boot`, a hard link, keeps the host's earlier state until all of that is agreed; no test kills a host in that interval.
- **Cost.** Three new fields in the agreed state; a file without them loads. A directory of a cloned plant, started by mistake, adds its verdict too.
- **Left.** What is on no disk any more, because the absent host has lost its own. A host that was cut off, and crashes between hearing the
  others and its next proposal, has no link. Neither has one whose file system refuses hard links.
- **Tests.** `test_host_that_returns_after_a_snapshot_restores_its_triggers_and_its_breach` and `Takeover.RestoresATriggerOnceAndOnlyAfterARollback`.
  Expected to fail: `test_cut_off_host_that_crashes_after_it_reconnects_restores_its_trigger`. It cuts the host off with SIGSTOP, and checks only the trigger.
  It is not strict, because the crash follows the host's first write, which need not be that of the peers' state.
