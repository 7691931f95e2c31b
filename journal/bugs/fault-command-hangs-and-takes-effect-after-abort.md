# `peerex fault` hung on a host that was cut off, and took effect long after

- **Found by** a model tester that checked clients' records: 3 of 3 tries.
- **Cause.** Only a gateway gave a fault an expiry, so the router kept the command's for ever.
- **Fix.** That of [the late `user remove`](failed-user-remove-later-deletes-re-added-user.md).
- **Test:** `test_command_that_failed_on_a_cut_off_host_does_not_take_effect_after_the_repair[crash]`.
- **Cost.** That of the same fix.
