# A plant with 190,000 records aborted its host at the next `up`

- **Found by** a model tester (the limits).
- **How it showed.** The host that had prepared the run aborted as soon as another asked for its checkpoint.
- **Cause.** The manifest names four files for each record, and was sent as one message, whose limit is 64 MiB. The list of a share's files had the same limit.
- **Fix.** Every reply of a call between hosts is sent in parts of 1 MiB, each on the caller's request.
- **Cost.** None. With 190,328 records and a manifest of 70.8 MB, three hosts on one overloaded machine served 331 s after `up`, and `down` passed after 89 s (one run, in memory).
- **Test.** `ReplicationTest.ManifestAboveTheLimitOfAMessageIsCopied`.
