# Added sensors had lost records of a trigger that no archive knew

**Found by** a model that read the archives' code, and confirmed on a running plant.

**Symptom.** Both archives were down at a trigger, and the next run had 8 sensors instead of 6. The list had two `lost` records, with alarms.

**Cause.** The archives first heard of the trigger in the later run, and expected a record of each present sensor. They kept those entries
when a spool gave them the trigger's own sensor count.

**Fix.** An archive takes the sensor count from any record that has the settings of the trigger's run, deletes the empty entries beyond it,
and reports them as `superseded`, which also ends their `not_archived` rows.

**Second fix.** While no archive had read a spool, the list had a row for each present sensor. `operator/triggers.bin` now stores the count, in a byte that release 0.4.0 left 0.
`test_more_sensors_add_no_record_to_a_trigger_that_no_spool_has` shows it.

**Test.** `test_more_sensors_add_no_record_to_a_trigger_that_no_archive_knew` in `tests/system/test_record_integrity.py`, which failed without the fix.

**Cost.** One byte of `triggers.bin` has a meaning.
