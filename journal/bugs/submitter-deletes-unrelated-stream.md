# A submitter deleted other applications' streams

- **Found by** a model tester of outside programs: `peerex-reports` and its messages were gone after a sweep.
- **Cause.** Any stream with the prefix `peerex-` and no consumer `results` counted as an abandoned queue.
- **Fix.** It must also be a work queue in memory whose only subject is that of the job in its name.
- **Test:** `test_a_submitter_deletes_abandoned_streams_and_no_others`. Its abandoned stream had none of a queue's settings, so it now has them, and three similar streams must stay.
- **Cost.** One query for each stream with the prefix, at a job's start.
