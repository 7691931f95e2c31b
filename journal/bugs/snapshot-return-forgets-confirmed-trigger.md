# A return to a snapshot dropped the records of a confirmed trigger without a report

- **Found by** a model tester: the list had none of six.
- **Cause.** The trigger was only in `triggers.bin`, which the ended run did not get.
- **Fix.** The return first lists such records as lost, as a start does.
- **Test:** `test_return_lists_the_records_of_a_confirmed_trigger_as_lost` in `test_snapshot_returns.py`.
- **Cost.** None.
