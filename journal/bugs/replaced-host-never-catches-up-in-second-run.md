# A host that had fetched a checkpoint saved only corrupt ones

- **Found by** a model tester (several hosts).
- **How it showed.** From the second run on, after three disks were replaced in turn, the last host never caught up, and a restart then stopped the plant for good.
- **Cause.** On used disks `inputs.toml` has the host's `--directory`, so a host with another path rewrote it in place, as in [the bug with `--history-mib`](changed-history-mib-destroys-all-checkpoints.md).
- **Fix.** The same.
- **Test.** `test_checkpoints_stay_intact_with_another_history_limit_and_another_hosts_path`; the repair, `test_run_whose_inputs_release_0_4_0_has_rewritten_gives_back_its_data`.
- **Cost.** None.
