# A retry at the other gateway ignored an attempt that was stored in a stall

- **Found by** a model tester of the clients: 3 of 3 tries with 100 stored attempts and a restart.
- **Cause.** A gateway looked only at its own file of attempts, and recorded them one at a time.
- **Fix.** Each gateway also reads its peer's file: at its boot, and before an undeclared attempt if a shared counter shows a change. It records 32 attempts at once. A file that cannot be read is no longer taken for empty and replaced.
- **What remains.** On several hosts the file is not replicated. Until a returning host has recorded its attempts, a retry elsewhere is treated as while that host was down.
- **Test:** `test_attempt_that_one_gateway_has_stored_is_known_to_the_other_after_a_restart`.
- **Cost.** One read of that file, off the event loop, after each of its changes.
