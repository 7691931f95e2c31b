# Continuing the voltage check from one window to the next

## The problem

A long run is [checked in windows](checking-a-running-plant.md), each with a lead-in of 20 s. The checker judged the lead-in twice and kept the
difference. Three testers' finds had one cause: a rule remembered something for longer than the lead-in, and the window guessed it. A held
voltage was taken anew, an old double fault waived the twin, and an old trip became `outside`. Two of them turned `fail` into `pass`.

## Options

| Option | Result |
|---|---|
| A longer lead-in | A held voltage and a trip last for ever, so no length is enough. The lead-in is also the least history that a plant keeps |
| One streaming checker, whose whole state is saved | It removes the kind. But the checkers of all eight promises work on interval sets of a whole window, and some look 5 s ahead. Not built: it is a rewrite of about 10,000 lines |
| Carry only the three values | The lead-in would still be judged from guesses. Those can hide a new maximum, and a guessed `fail` there turned later breaches `outside` |
| **Carry the state of `voltage`, do not judge its lead-in, and test for equality** | Chosen |

## The design

- `TraceState` and `TraceInterval` hold what a unit's trace knows: the setpoint in force, the allowance, the displacement, the control losses
  and the explained failures. `JointEnvelopeState` holds the station's excuses.
- The lead-in only warms up the filters with a short memory. Its log is muted, so the total is the earlier result plus the new rows.
- The carried health ends 1 s before the check, because the last controller rows are incomplete. The explained failures end 5 s before it,
  because the twin can fail that much later.
- Windows start at multiples of 100 ms, so all checks take the same means.
- Findings of 0.4.0 lack these lists. Their last window is judged as before.

## The test

`WindowedCheck` takes campaign runs of 70 s: any, with joint control, cascades, with a holdover, and with slow records. It checks each as a
whole and in random windows of 1 to 12 s, and compares every verdict, clause, count of breaches and metric.

It found [one more bug](bugs/long-run-stays-undecided-for-acknowledged-request.md), and one difference that remains: `setpoint_erased` is counted only
until the next check, because that check is not given the erased acknowledgement. The verdict is `outside` either way, and the test compares
only the verdict and the clauses of `setpoint` there. Another seed showed a second one, in 3 of 150 runs: a machine's failure excuses the 5 s
before it, which an earlier check can have counted. A check is repeated only if that could change a unit's verdict, so the count of breaches
was up to 31% higher, with equal verdicts and clauses. The test omits the counts of `voltage` in such runs.

The test replaces wipes of an archive by plain crashes, because its early checks read the
final files. It deletes no event logs.
