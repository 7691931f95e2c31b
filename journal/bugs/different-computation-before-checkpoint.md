# Under `host`, a host that computes differently is unnoticed before its checkpoint (open)

- **Found by** a model, in a second reading of the tests.
- **How it shows.** A station's first host computes another state, and is lost. Its successor continues from the checkpoint, and the run passes with another digest than on one machine.
- **Cause.** One host computes each interval. A successor repeats only the time since the last checkpoint, so only those grid exchanges are compared. A host that is never lost is not compared at all.
- **Why it stays.** A difference shows only if a second host computes the same interval. For a lost host, that is the recomputation from 0 ms that checkpoints replaced: a loss at 85% then costs 85% instead of [1.8% to 6.6%](../replicated-log.md#host). For all hosts it doubles the work, and equals a replay, which the user can run. The verdict is still that of the recorded history, which the checker judges by itself.
- **What has changed.** The usual cause was the C library's choice of mathematical functions, which the simulation no longer uses. What remains is a plug-in that depends on its host, or faulty hardware.
- **Test.** `test_host_that_computed_differently_before_its_checkpoint_is_noticed` is expected to fail.
