# On healthy hosts, the download of an absent record gives 503, and `records --download` says "no gateway answers"

**Priority:** 3. **Kind:** wrong answer.
**Promise:** API-3, API-6, HOST-16, VER-1: an absent record gives 404 and exit status 2, as it does on one host.
**Trigger:** plain use, with no fault. On a plant with `--placement` whose archives have no record yet, download a name that
does not exist.
**Expected:** 404 "no archive has a complete, intact copy", and exit status 2.
**Observed:** 503 "an archive's host does not answer", and exit status 3 with "the plant is running, but no gateway answers",
although all five hosts are healthy. 3 of 3. After one record has been archived, the answer is 404 (2 of 2).
**Cause:** an archive has no `index.bin` before its first record. `RecordCache::fetch_archive`
(src/operator/distributed/record_cache.cpp:61) treats `FetchResult::kMissing` like `kNoReply`.
**Same mistake elsewhere:** by reading, the same return keeps the cached index of an archive whose disk was erased. Note for the fix of
`record-list-empty-while-archive-hosts-down`: if it uses this result as it is, every listing on a new plant will fail.

**Found by** a model that tested the running system. **State:** open; no fix has been tried.
**Test:** `tests/known_bugs/p3/absent-record-blames-healthy-hosts/reproduce.py`, expected to fail.
