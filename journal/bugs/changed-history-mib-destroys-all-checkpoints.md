# A run that continued with another `--history-mib` could never start again

- **Found by** a model tester (several hosts).
- **How it showed.** After a second restart, every host logged that `checkpoints/inputs.toml` is damaged, and waited for the others.
- **Cause.** That file is a hard link into the checkpoint store, and a checkpoint with other inputs rewrote it in place. The store saw the same inode and kept the old checksum.
- **Fix.** It is replaced by a rename. A host corrects the checksum that release 0.4.0 left, and the hosts then start a new run from the newest disks; see [the design](../directory-changes.md).
- **Test.** `test_checkpoints_stay_intact_with_another_history_limit_and_another_hosts_path`; the repair, `test_run_whose_inputs_release_0_4_0_has_rewritten_gives_back_its_data`.
- **Cost.** The replaced run has `no_verdict`.
