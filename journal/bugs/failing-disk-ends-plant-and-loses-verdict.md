# On a disk that refused every write, `down` lost the exit status

**Found by** a model that tested disk faults. The plant printed `Verdict: pass`, and `down` exited with 3. The same disk also
[ended the plant](read-only-disk-ends-plant.md).

**Cause.** The exit status reached `down` only through `operator/plant.json`, and that write's exception replaced it. Also, the cycle limit
advanced in memory although its write had failed, so it was not written again for 5,000 cycles.

**Fix.** A plant or host keeps the connection of each stop request. If it cannot store its exit status, it sends that and the verdict there.
The cycle limit advances only once it is stored, so its write is repeated in each cycle.

**Not fixed.** A second `down` has only the disk to read, and reports that the plant has no verdict. The plant's processes have ended, and the disk has
neither the exit status nor the history from which it could be computed again. Only a file outside the directory could keep it, and that would follow neither a
move of the directory nor another account. The first `down` has printed the verdict, and exit status 3 claims none. `test_second_down_on_failing_disk_has_no_verdict.py` in `tests/known_bugs` is expected to fail.

**Cost.** One failed write in each cycle while the cycle limit is due and the disk fails.

**Test:** `test_down_prints_the_verdict_that_the_log_lacks` and `test_cycle_limit_is_stored_as_soon_as_the_disk_recovers`
in `tests/system/test_failing_disk.py`.
