# A running plant with 33,000 short records could not be backed up

- **Found by** a model tester of the limits: the attempt took 17 GB of memory.
- **Cause.** Each file of up to 64 KiB was inside the checkpoint, which is limited to 4 GiB.
- **Fix.** A record's file is inside only up to 2 KiB, and never for a backup on one machine.
- **Cost.** One more synced file for each short record, in the first checkpoint that has it.
- **Test:** `test_short_records_are_no_part_of_the_state_of_a_checkpoint` in `test_live_backups.py`.
