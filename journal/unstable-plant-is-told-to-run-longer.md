# The verdict of a plant that fails the stability test says "the run ended before voltage could be judged; run longer"

**Priority:** 3. **Kind:** wrong cause and advice; new in this release (the previous one has no stability test).
**Promise:** docs/guarantees.md, top: `undecided` for an operating point that is not stable means "fix the tuning".
**Trigger:** any plant whose damping ratio is between 0 and 0.7%, such as one unit without stabiliser on a line of 0.29 pu.
**Expected:** the verdict line names the operating point, as it names a stopped twin.
**Observed:** "Verdict: undecided (the run ended before voltage could be judged; run longer)", also after 60 s. The test does not
depend on the duration. The true cause is only in the promise's detail line.
**Cause:** `describe_verdict()` (src/report/wording.cpp:114), src/report/junit_report.cpp:20 and the glossary in
src/report/page_context.cpp:37 know only two reasons for `undecided`.

**Found by** a model that tested the running system. **State:** open; no fix has been tried.
**Test:** `tests/known_bugs/p3/unstable-plant-is-told-to-run-longer/reproduce.py`, expected to fail.
