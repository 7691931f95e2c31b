# One damaged bit in a host's `identity.json` discarded every setpoint on all hosts

- **Found by** the model that tested the repair of files between runs. Release 0.4.0 has it too.
- **Cause.** No replica reads that file, so the checksums of the run's end recorded the damage as correct. The next run took every store for another plant's.
- **Fix.** A host compares the identifier with its run's before it stores those checksums, and writes the file again. `triggers.bin` and `settled.bin` are still recorded as they are, and the tester saw no effect of that.
- **Cost.** None.
- **Test.** `test_identity_that_was_damaged_in_a_run_costs_no_setpoint`.
