# With `timing.first_cycle` above 1.4e14, a valid request expired

- **Found by** a model that ran a campaign on such a plant.
- **Cause.** Versions stopped following time at 2^52, but the records of ids and the rule for pauses still compared them with it.
- **Fix.** Beyond cycle 2^47 the time in a version wraps with a period of 2^46 cycles, in all three. Versions stay below 2^53, and above those of earlier releases.
- **Cost.** None.
- **Test.** `test_valid_request_expires_with_large_first_cycle.py` in `tests/known_bugs/fixed`.
