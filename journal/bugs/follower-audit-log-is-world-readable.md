# A follower's audit log was readable by every account

- **Found by** a model tester of the public interfaces and documents.
- **Symptom.** From the second run on, the followers' audit files had mode 644, as did their copies and every host's replicated log.
- **Cause.** A transferred file was stored with the default mode, which each link and copy kept. Nobody had listed the files that hold a part of the log.
- **Fix.** Transferred audit files, a host's checkpoints and the replicated log are created with mode 600. Each start takes other accounts' permissions from the log, from its copies in `initial_state` and in earlier runs, and from `operator/replication`, which repairs what 0.4.0 left.
- **Test.** `test_audit_permissions.py::test_no_host_discloses_a_token_hash_in_its_second_run` searches every readable file for a token's hash.
- **Cost.** Other accounts can no longer read a host's checkpoints.
