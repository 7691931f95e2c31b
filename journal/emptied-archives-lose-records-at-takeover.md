# On several hosts, records of two emptied archives had no row unless their simulator's disk ran the next run

- **Found by** the model that fixed `emptied-archives-lose-records-silently.md`, by reading. Another reproduced it.
- **Cause.** Only the simulator's host had `operator/settled.bin`. The losses that a start found were also only on that host.
- **Fix.** The file has a revision. Every serving host copies a newer one, and a new simulator takes the newest of the hosts that it reaches.
  The triggers of all erased records enter the agreed state. `count_copies()` now shares the copies' timeout, which grows with the file;
  it had a fixed 4 s (by reading).
- **Failed attempt.** The copy at first suppressed the row of a record whose only archive was lost with the simulator. An existing test showed that.
- **Cost.** One small call per host every 100 ms, and a copy of at most 1 MiB per host after each change. Every takeover of a plant with records copies the indices.
- **Left.** The copy is asynchronous. A record has no row if both archives are emptied and the simulator's host is lost within 250 cycles and one poll of its outcome.
- **Tests.** The two tests in `test_distributed_records.py` that end in `without_the_disk_of_their_simulator`. Without the fix, and without their wait for the copy, their lists are empty.
  Expected to fail: `test_records_of_emptied_archives_stay_listed_if_the_simulator_is_lost_just_after_their_outcome`.
  It is not strict: it showed the bug in 8 of 15 runs, and in 0 of 6 on two overloaded cores.
