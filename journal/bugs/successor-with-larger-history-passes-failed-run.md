# A breached run passed after it continued with a larger history limit

- **Found by** a model tester (area: verdicts): under `peerex host`, the successor printed `pass (retained history only)` after the first
  host had announced `outside`.
- **Cause.** A host created a periodic checker only if its own limit needed one, and otherwise ignored the checkpoint's findings. In the
  other direction it threw.
- **Fix.** A run whose checkpoint has findings is always checked as it goes. One without them has its whole history, and its first check
  covers that.
- **Cost.** None. The hosts' limits may still differ.
- **Test.** `test_breach_is_kept_when_the_run_continues_with_another_history_limit`.
