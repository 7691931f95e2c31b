# `down` left a host running that was copying a checkpoint

- **Found by** a model that tested the hosts: the others exited in the middle of the transfer, and that host waited for them for ever.
- **Cause.** A host learnt of its stop only by executing that entry.
- **Fix.** The others wait for it and tell it of the stop. If their timeout ends first, they name it, and it exits with their verdict. See [down-on-catching-up-host-loses-breach.md](down-on-catching-up-host-loses-breach.md).
- **Cost.** As there.
- **Test.** `test_down_waits_for_a_host_that_copies_a_checkpoint_and_reports_the_breach_once`.
