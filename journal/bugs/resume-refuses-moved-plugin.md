# `--resume` refused an unchanged plug-in in another directory

- **Found by** a model that tested batch jobs.
- **Symptom:** after the job's directory had moved, `run`, `sweep` and `contingency` exited with 2.
- **Cause:** they compared scenario texts, which have the library's absolute path. So did `campaign`.
- **Fix:** `replace_plugin_paths` puts each library's checksum in place of its path before the comparison.
- **Cost:** the scenario checksum of a batch with a plug-in has changed.
- **Test:** `test_run_and_sweep_resume_after_their_directory_has_moved_with_the_plugin`.
