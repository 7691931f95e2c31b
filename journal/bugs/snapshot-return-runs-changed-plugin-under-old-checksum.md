# A return to a snapshot ran a rebuilt plug-in under the old library's checksum

- **Found by** a model tester: the run failed and its replay passed.
- **Cause.** The return compared the plant's settings, which do not include the checksums of its plug-ins.
- **Fix.** It compares those too, and is refused if one differs.
- **Test:** `tests/known_bugs/fixed/test_snapshot_return_runs_changed_plugin_under_old_checksum.py`.
- **Cost.** None.
