# Confirmed inputs vanish if every disk that has them is rolled back (open)

- **Found by** a model, in the design of [the catch-up rule](../catch-up.md).
- **How it shows.** All hosts are restored from snapshots and rebooted. A setpoint from after the snapshots is gone, and the verdict is `pass`.
- **Why no fix is possible.** The hosts' disks and memories then have the same bytes as after a power loss at the time of the snapshots, from which the plant must continue. Only the clock differs, and it does after a long outage too. Any rule that notices one refuses the other. It would take state outside the hosts, such as a hardware counter or a client that keeps a token. The same holds for a restored memory. If even one disk with the input survives, the others wait for it, or it refuses their branch.
- **Test.** `test_rollback_of_every_disk_with_an_input_is_noticed` is expected to fail.
