# A failed `user remove` deleted the user that was added again

- **Found by** a model tester that checked clients' records: 4 of 4 tries on a host that was cut off.
- **Cause.** The change of a user ignored its expiry, and the command returned before that had passed. An alarm acknowledgement had no expiry.
- **Fix.** The router gives every client's request an expiry. For a fault, a cancellation, an acknowledgement or a change of a user, which have no id, the client waits for the result or for that expiry.
- **Test:** `test_command_that_failed_on_a_cut_off_host_does_not_take_effect_after_the_repair`.
- **Cost.** On a cut-off host the command fails after the failure timeout and 2 s, not after 1.5 s.
