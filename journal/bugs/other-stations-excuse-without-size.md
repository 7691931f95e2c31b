# Events in other stations excused a station's own defects, whatever their size

- **Found by** a model that read the checker, and the last three cases by the model that fixed it.
- **Symptoms.** A fault through 1,000 pu in another station turned a unit's own trip from `fail` into `outside`. A pole slip of a 10 MVA unit there ended the judgement of `twin_deviation`.
  The trip of a tiny station, and a negligible fault at 0 ms, excused a trip too. A negligible fault that lasted kept the allowance of every later short circuit from decaying, so that a unit on its limiter was not named.
- **Cause.** Only the station's own events were measured, and only if the twin had failed. The twin was given up at another station's failure, although it shares that grid.
- **Fix.** One function measures every switching and every reported failure on the station's own rows. Below 0.01 pu it is no cause, holds no allowance, and counts for one row. A check hands its negligible faults to the next. Another station's failure leaves the twin comparable.
- **Three false `fail`s that this caused,** found by a model tester. A station that slipped behind its open line was negligible, and then reclosed out of phase: its first step was 0.005 pu here, and its swings 0.03. For 5 s after such a switching, the measured change of the common bus now counts in *G*.
  It does so around every pole slip too, because a slipping station of 20 MVA forced a steady swing of 0.25% on one of 500 MVA.
  A station in joint control left its twin by 4.8% while another was out of step, whose beat is faster than the orders: in joint control the twin now pauses until 15 s after a failure that is not negligible.
- **Cost.** The findings get one more kind of interval, which older findings lack.
- **Tests:** `tests/system/test_excuse_sizes.py`, and two scripts `test_*_in_another_station_*.py` in `tests/known_bugs/fixed`.
