# The stability test passed a growing swing with a period of 40 s or more

- **Found by** a model tester, with `kpr = 0, kir = 0.05` in the mode `reactive_power`: `pass` after 10 s, and a swing of 0.34 pu after 240 s.
- **Cause.** The test ended once the range of one 3 s interval was small. For a slow swing that is its slope, which vanishes at each crest.
- **Fix.** The test then follows the intervals' means until they have stopped changing for the last third of the time, or for 300 s, and compares two spans of 120 s.
- **Cost.** The reference unit is followed for 15 s instead of 12, or with an outer loop for about 45 s. A slow tuning is followed for 300 s.
- **What remains.** A period of over 4 minutes.
- **Test:** `test_short_run_does_not_pass_a_slow_swing_that_grows`.
