# After an outage of the archives, a backlog of triggers lost new records

- **Found by** a model tester of the limits: after 1,500 old triggers, 12 of 36 new records were lost.
- **Cause.** An archive asked a sensor for one record in 10 cycles, oldest first, only to learn that it lacked the record.
- **First fix.** In a backlog, the offered records go first once their capture has ended. That cut the slowest new record from 14 s to 173 ms, but the verdict stayed `fail`: the old ones needed 15 s for their outcomes, against a limit of 3.5 s.
- **Second fix.** A sensor that lacks a record lists its next 32 skipped triggers in the same reply. The archive ends all but the last, whose transfer gets the next list, and pauses while 1,024 index writes wait. The checker is unchanged.
- **Not chosen.** Faster trigger lists from all nodes have no flow control, and would fill the archives' receive queues.
- **Measured.** These pass: 400, 1,500 and 4,000 triggers with 3 sensors; 4,000 with 6 sensors and records of 40 ms; 400 on each of 4 units.
- **What remains.** If every sensor of the unit has also restarted in the outage, none knows the old triggers, and they still end one in 10 cycles. New records go first.
- **Test:** `test_backlog_of_triggers_after_an_outage_delays_no_new_record`.
- **Cost.** `unavailable` chunks can have a tail, which a reader of the earlier frames ignores.
