# The merged report of old shards said that no exception was used

- **Found by** a model that tested studies, with shards of 0.3.0.
- **Cause.** An absent metric was read as 0.
- **Fix.** The page says "Not recorded", also for the program's checksum.
- **Cost.** Merged shards of 0.4.0 say so for the three new metrics.
- **Test.** `fixed/test_merged_old_shards_claim_no_exceptions.py`.
