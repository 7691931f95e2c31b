# `merge` accepted a truncated scenario file

- **Found by** a model that tested studies: the failing point's file then passed.
- **Cause.** The document had no checksum of its files.
- **Fix.** It has, and `merge` compares them. Shards of earlier releases have none.
- **Cost.** About 60 bytes for each file.
- **Test.** `fixed/test_merge_accepts_truncated_scenario_file.py`.
