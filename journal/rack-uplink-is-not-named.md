# After two link failures, a rack's failed uplink was not named, or a healthy link was

- **Found by** a model that tested the alarms; the healthy link by 400 random runs with up to three link failures.
- **Cause.** The two failures cut a controller off from its bridges, a majority of its observers, so its peers' path alarms were discarded. And a
  `path_down` clears 100 cycles after its subject is declared dead, so that path counted both as down and as left out, which exceeded 100%.
- **Fix.** A path to a dead subject does not count as down. A node stays evidence if two of its nearest observers hear it on the same single LAN.
- **Failed attempt.** Counting the path alarms of any two observers named 116 healthy links in those runs instead of 16, because of the alarms that were waiting to clear.
- **Result.** In 300 of the runs, 498 failed links are named instead of 473, and 6 healthy ones instead of 11. Those 6 need link failures on both LANs
  and two paused controllers, which leave one path as evidence; `test_liveliness.py` has an expected failure for it.
- **Test.** `AlarmLogTest.UplinkIsNamedAlthoughATrunkHasFailedBeforeIt`, which fails without either half of the fix.
