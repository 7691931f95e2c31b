# What restarted controllers do with readings that their observer cannot confirm

## Problem

All six sensors read 50% high, all controllers restart, and the unit trips (`tests/system/fixtures/lost_sensing/high_readings.toml`). The
[observer](one-voltage-observer.md) had also raised the smallest detected common error from 2% to 2.5%.

The known issue blamed a transient. A trace showed none: the machine was steady, and the *estimate* was right within 0.003 pu. Only its *uncertainty* was large, 1.1 pu,
because the wrong reading itself counts as a sign of a transient. A round rotor's quadrature flux could explain a high voltage for a second, and in that second the
regulator drove the field current to 0.

One scenario is no measure, so `benchmarks/sensor_fault_sweep.py` got a range of seeds in which all controllers restart. With all sensors wrong, 18 of 500 runs tripped. Of the 12 that I read,
8 were high readings that de-excited a round rotor. None was an overvoltage from low readings, which the supply rule and the overexcitation limiter bound.

## Options

On seeds 1000000 to 1002999, the 500 runs with all sensors wrong:

| Option | Trips | Result |
|---|---|---|
| Before | 18 | |
| Hold the field current until the observer has settled | | Rejected on paper. Every boot would raise an alarm, a restart in a short circuit would hold three times the field current, and one joiner would not match its peers |
| Hold while the vote is outside the uncertainty, not twice it | 12 | The uncertainty stays above 0.4 pu as the rotor angle grows |
| Also exclude readings on the other side of 1 pu from the estimate: 0.1 pu above, or 0.25 pu below | 3 | The lower rule excludes right sensors in a terminal short circuit and in a pole slip. Two tests failed |
| Only the upper rule | 6 | |
| The upper rule, and a margin on the uncertainty of at most 0.02 pu | 5 | Excluded the right half of a split in 2 of 600 runs, when the observer had started on the wrong half |
| The same, if even the nearest reading is above 1 pu | | Its error leads to a held field current, never to following lower readings. But a campaign failed `slow_rejoin`: one controller booted in a short circuit, paused, and woke with a stale estimate |
| That, and the observer restarts after a long gap | | A lone joiner of a round rotor still excluded right sensors in 7 of 80 runs, each with 12 boots in short circuits |
| **That rule only while a unit that has lost all its drivers settles** | | Chosen. A joiner beside driving peers needs no guess. 1 of those 80 runs remains, in which three controllers boot together |

The limit of 0.1 pu is empirical. In 448 runs with right sensors and a restart, a reading above 1 pu exceeded an estimate below 1 pu by at most 0.083 pu.

The 2.5% were 2% plus the hysteresis for noise. The hysteresis now lies below 2%: exclusion at 0.02 pu, and readmission at 0.015 pu.

## Results

Seeds 1100000 to 1101499, which no tuning saw, before and after. All controllers restart in every run.

| Wrong sensors | Runs | Trips | Pole slips | A right sensor is rejected | Better, worse by 10% plus 0.2 points |
|---|---|---|---|---|---|
| None | 250 | 0, 0 | 0, 0 | 0, 0 | 0, 0 |
| One | 250 | 0, 0 | 0, 0 | 0, 0 | 0, 0 |
| Half | 500 | 1, 0 | 0, 1 | 3, 5 | 50, 2 |
| Half, then more | 250 | 1, 1 | 0, 0 | 19, 19 | 38, 10 |
| All | 250 | 5, 1 | 5, 0 | 0, 0 | 78, 8 |

A campaign of 1,000 runs on seed 55127 had no failure.

## The trips that remained

That left 1 trip in 250 runs with all sensors wrong, and I had blamed the unconfirmed readings. Traces of ten trips and pole slips, mostly of loaded round rotors, showed that only one followed
wrong readings. In the others the alarm was active and the field current was held: the safe state was not safe. A constant field current cancels the flux that a falling voltage induces, so a
loaded machine slips sooner than with a constant field voltage, and the held value was often that of a transient.

| Cause | Change |
|---|---|
| The held current is too low, as after a grid overvoltage | It rises while the estimate is low. More excitation is the safe direction, so this needs no certainty |
| Beyond a rotor angle of 90° the observer has no estimate, and the rise stopped too soon | A known stator current without an estimate counts as a low voltage |
| Restarted controllers held the 4.9 pu of a short circuit | They hold at most the continuous field current, and it falls while the estimate is certainly high |
| They took readings of 0 for a de-excited machine, and the breaker then closed | A start on the grid gets at least the no-load current |
| Readings drifted upwards below 1 pu. The observer counted as settled at an uncertainty of 0.1 pu, which then grew again | It is settled at 0.03 pu, and below 0.2 pu it also overrules readings below 1 pu |

Seeds 1200000 to 1205999, of which the 467 runs with a round rotor that is loaded and has most sensors wrong, or is disturbed and has none wrong (152). In one of those the twin slips too.

| Option | Trips and slips | Holds with right sensors |
|---|---|---|
| Before | 6 | 2 |
| The held current follows the estimate | 3 | 2 |
| That, and readings above 0.9 pu are overruled from 0.05 pu | 3 | 10 |
| The same from 0.07 pu, if the estimate is below 0.93 pu | 4 | 5 |
| From 0.1 pu, with the other changes above | 2 | 5 |
| **The same, but below 1 pu only at an uncertainty below 0.2 pu** | 2 | 2 |

Two designs were rejected on paper. Regulating on the estimate makes each command depend on an observer that a joiner does not share; a correction of 0.001 pu in a cycle stays within the tolerance of a rejoin.
Holding the flux, by integrating the field voltage less the field current, would also work with readings of 0, but any offset between the two makes it drift without bound.

On 3,000 new seeds from 1400000, trips then fell only from 6 to 3, and with all sensors wrong from 3 to 2 of 500. 72 runs were nearer to the twin and 30 further, one of them by 12 points: an
uncertain estimate had raised the voltage to 1.1 pu. One more run with a single wrong sensor held the field current. Two of the trips led to further changes:

- With frozen readings the observer kept the stator current of a short circuit, and its low estimate raised the field to an overvoltage. The correction now needs a present stator current.
- Three controllers restarted beside the fourth, did not count as unsettled, and outvoted it. They now count so.

The third, seed 1402720, has an error of 10% in noise of 0.02 pu, which is within the sensors' tolerance.

On a third set, the 1,000 seeds from 1500000 with all sensors wrong, trips fell from 5 to 1, and 2 pole slips remained, both in a short circuit with the alarm active. In that trip the breaker closed during a soft start,
whose voltage reference was still 0.8 pu when the sensors recovered. Closing without a voltage now ends the soft start. No further set has measured that change, and each new set has shown a new cause, so rarer ones are likely.
Campaigns of 3,000 runs on seed 470232, and before the last four changes of 2,500 on seed 470131, had no failure from these rules.

## The two pole slips

In both, the short circuit induced field current, and the loop that held that current inverted the bridges for most of the first swing. No correction of the held value is fast enough for that.

Such runs are rare in the sweep, so I drew a harder set from its generators: a round rotor above 0.6 pu of load, four wrong sensors, a fault of 120 to 200 ms, and a restart. The table counts trips and slips that the twin does not share.

| Option | Failures | Runs |
|---|---|---|
| Before | 6 | 150 |
| **An induced current above 0.05 pu decays at a quarter of its natural rate** | 1 | The same 150 |
| That, and forcing in proportion to the induced current, less the flux gained. Two gains | 71 and 87 | The same 150 |
| The same without a leak in that flux | 132 | 550 |

Forcing raises the field current too, so without a reliable flux it sustains itself, and the protection trips. Those two prototypes kept the flux in the voltage filter's state, and were not committed.
On 500 further runs, which no choice saw, the chosen option took the failures from 36 to 3. In 17 more, the twin fails too.

The 419 loaded runs among 3,000 new ones with all sensors wrong then had one slip that the twin shares, and one trip. There, restarted controllers took readings of 0 for a de-excited machine, and held the no-load current of 0.2 pu.
Without a voltage, a soft start's reference is now at least the held current, up to 1 pu, less 0.2 pu.

Run 8879 of the campaign with seed 610001 showed a cost of counting three restarted controllers as unsettled: with stale estimates they excluded right sensors, and could not match their peer. A joiner that has a peer's verdicts no longer guesses.

## A bound on the removed flux (reverted)

Commits 79e696e2 and 041afefb have this design. The whole suite then failed `restart_on_high_readings_does_not_displace_the_unit`: the unit stayed 11.7% from its twin, against 3.7% before. Its gain was small, so I reverted it without tracing that.

On 1,000 further runs with all sensors wrong, from seed 1700000, one unit tripped and none slipped. In that run, and in three of five failures of the harder set, restarted controllers followed
readings that were 4 to 10% high, below the limit for an unsettled estimate. In one, the critical clearing time fell from about 182 to 159 ms. A lower limit would exclude right sensors.

The field winding gives evidence that needs no voltage transformer and no initial state: E'q falls by the integral of the field current less the field voltage, over T'do. So the controllers now follow
unconfirmed readings until that has removed 0.02 pu, and only then let the estimate overrule them, from 0.02 pu. The sweep got a range of seeds for this, with loaded round rotors and a short circuit near the restart.

Tuning used the seeds from 2000000, with 250 runs of each family:

| Option | Slips with all sensors wrong | Field current held with right sensors |
|---|---|---|
| Before | 16 | 18 |
| The flux counts from its highest value, beside the rule of 0.1 pu | 11 | 48 |
| That, and the rule of 0.1 pu needs 0.01 pu of flux | 11 | 39 |
| That, but the flux counts from the start, so that forcing gives a credit | 11 | 7 |
| That, with 0.03 pu for both limits | 11 | 6 |
| **The flux counts from the start, without the rule of 0.1 pu** | 11 | 7 |

These were prototypes with parameters, and were not committed. Guessing also without any estimate, with a limit of 0.01 pu, held 21 instead of 17 of 200 healthy runs of an earlier set, and saved no unit. Two things failed:

- **An existing test tripped,** `no_estimate_at_a_large_angle.toml`. Its sensors were now excluded 120 ms sooner. The held current then rose about as fast as the current that the rotor angle induced, so the error stayed
  below 0.05 pu, and the loop kept the field voltage near half of the field current for a second. It now lowers it by at most 0.3 pu.
- **Splits were decided later** without the rule of 0.1 pu, by 25 to 220 ms in the three that I traced: a held field current removes no flux. Of 500 runs from seed 1800000, 21 were better and 35 worse. That rule stays for readings that are 0.1 pu apart.

Results before and after, on seeds that no choice saw:

| Seeds | Wrong sensors | Runs | Trips and slips | A right sensor is rejected | Better, worse by 10% plus 0.2 points |
|---|---|---|---|---|---|
| From 2100000 | None | 500 | 20, 20 | 32, 17 | 29, 12 |
| | All | 500 | 20, 18 | | 108, 54 |
| From 1900000 | None | 100 | 0, 0 | 0, 3 | 1, 1 |
| | One | 100 | 0, 0 | 0, 1 | 0, 1 |
| | Half | 200 | 0, 0 | 2, 6 | 7, 1 |
| | Half, then more | 100 | 0, 0 | 9, 9 | 6, 1 |
| | All | 100 | 0, 0 | | 3, 4 |

Of the 18 failures with wrong sensors, 13 also occur with right sensors, so the readings' own fell from 7 to 5. No run of any set has a new trip or slip.
The gain is small, and has a price: away from short circuits, right sensors are excluded more often, in 3 of 350 healthy runs instead of none. The field current was then held for 0.15 to 0.8 s.
A controller that has settled does no further work. A campaign of 400 runs on seed 884213 had no failure.

## What is left

On 1,000 further runs with all sensors wrong, from seed 1700000, one unit tripped and none slipped.

- **Open.** In that run, and in three of the five failures that I traced in the harder set, restarted controllers followed readings that were 4 to 10% high, which is below the limit for an unsettled estimate. That lowers the flux: in one of them, the
  critical clearing time fell from about 182 to 159 ms. Two tests are expected to fail, with the scenarios of `tests/system/fixtures/unconfirmed_readings/`. I found no pair of executions that makes this unavoidable.
  A lower limit would exclude right sensors, and leave smaller errors. Exclusions that outlast a restart would help only if the fault began before it. A bound on the removed flux was built, and reverted.
- Of the other two, one slips with right sensors too, because the controllers are down during the fault. In the other, the bridges were near their ceiling, and the twin's voltage was still 0.51 pu after 0.4 s.
- With right sensors, about 1 in 80 restarts of all controllers in or just after a short circuit hold the field current until the observer settles.
- With readings of 0 or frozen ones, the controllers know neither the voltage nor the stator current, and the held current does not follow the load.
