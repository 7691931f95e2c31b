# An active alarm was folded into an old row of the log

- **Found by** a model that used the console. After five pauses of a controller and another fault, its sixth death appeared only in a row four minutes old.
- **Cause.** Repeats within 10 minutes became one row at the time of the first, whether or not the last had ended.
- **Fix.** A raise that no row has cleared is no repeat of the ended ones. Floods of low priority stay one row, as they would otherwise split whenever one subject clears. Sorting by the last repeat was rejected: it changes the documented order, and moves a first cause behind its effects.
- **Cost.** None.
- **Tests.** `AlarmRowsTest.ActiveAlarmIsNotFoldedIntoItsEndedOccurrences`, and `test_active_alarm_is_the_newest_row_of_the_folded_log` in a browser.
