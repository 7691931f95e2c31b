# Records whose files are absent for 500 ms are lost for good, although both copies are intact

**Priority:** 2. **Kind:** regression (7a64b4f). The previous release, e01da04, does not have it.
**Promise:** REC-3, REC-10: a complete record stays, and none is deleted by default.
**Trigger:** in a running plant, `records/` of both archives is absent for 500 ms and then returns unchanged, as when an
operator moves it to another volume. The script renames the directories and moves their files back.
**Expected:** the records can be downloaded again, as with e01da04, or after the next `up` at the latest.
**Observed:** 5 or 6 of 6 complete records are `lost` and give 404, also after `down` and `up`. All 12 `.dat` files are
back in place, unchanged. 4 of 4; `--control` and e01da04 pass. The scrubber visits about one short record in 100 cycles,
so the number of lost records grows with the length of the absence.
**Cause (from reading):** `Scrubber::complete_read` (src/nodes/archive/scrubber.cpp) gives `kDamagedData` for one
`kNotFound`. `discard_damaged_record` then erases the entry's row count and CRC32C, the sensor has freed the record, and both
archives store a final `lost`. Nothing reads the returned file again, and its checksum is gone. docs/records.md says that a
missing `.dat` is discarded and fetched again, but the entry is discarded before any other copy is known to exist.
A read error is already treated as possibly "temporary, and common to both" (journal/damaged-record-is-never-repaired.md).
**Suggestion:** treat `kNotFound` during a run like `kUnreadableData`: keep the entry until a copy replaces the file.

**Found by** a model that tested the running system. **State:** open. One attempt failed: the scrubber and the repair server
stopped treating `kNotFound` as damage. The reproducer then passed, but a unit test still lost two records, probably because a missing `.cfg` makes
`rewrite_config` reset the entry on `kNotFound` (`record_store.cpp`). The check for missing files at boot needs the same change. The scrubber
stays, because without it one damaged copy and one lost disk lose a record.
**Test:** `tests/known_bugs/p2/briefly-absent-files-lose-records/reproduce.py`, expected to fail.
