# Record protocol

## Problem

Six sensors must agree on one trigger without a leader, two archives must pace one multicast stream without talking to
each other, and every record must end complete or lost under any fault. The options below were rejected by reasoning,
not built.

## Trigger agreement

- **Each detection is a trigger, and hearing one suppresses your own.** Enough on a healthy network. A sensor that is
  cut off and detects one cycle later brings a second trigger back when it returns, by which time the other five have
  overwritten their rings: five false losses from one fault.
- **Round trigger cycles to a grid.** It only makes the disagreement rarer.
- **Merge triggers afterwards.** The archives would have to withdraw records, and the checker would need the same rule.
- **Chosen: a detection is a proposal until a second node accepts it.** Only proposals are ever merged. The cost is one
  cycle of delay, and a capture 200 cycles wider on a sensor that nobody answers.

## Credits

Credits that count chunks add up when two archives grant them independently, and a lost one stalls its source. A credit
here is a rate with a lifetime plus a selective acknowledgement; the sensor takes the lower rate. The mission's peak is
606.5 Mbit/s for a setting of 600. Equal shares leave capacity unused when some sources are waiting for new samples and
others have a backlog; in a plant-wide dump all are alike.

Chunks go out on both LANs. One LAN would halve their frames, but the mission leaves 2 ms between the return of LAN B
and the cut of LAN A, and any failover would show as retransmissions.

## Gaps

A sensor fills skipped samples with COMTRADE's missing-data value and uploads the record as usual. The archive decides
`complete` from the rows that it stored, not from a flag of the sensor, so a transfer that spans a sensor's restart
cannot be misjudged. u33.s4 keeps 26,981 of 38,400 samples in the mission: both what it sent before its crash and what
it sampled after it.

## Defects found

| Found by | Defect | Fix |
|---|---|---|
| Failing each storage request in turn | One failed read made the other archive report the record lost for good | Three attempts, and a later rescan of the peer's index |
| Random faults | A removal that failed left a spool file behind | Removals are repeated when the disk recovers |
| A test with a 5 s clock offset | A controller added a trigger at its own wrong cycle | Controllers also relate events to triggers by step count |
| Random faults | A controller that saw the contact after a long pause added a trigger | It ignores a contact that it cannot date |
| Reading the code, then a failing test | A disk fault while a timeout was committed left the record pending for ever | A pending record always has its sensor as a source |
| Reading the code, then a failing test | A repair from an archive with a stalled disk blocked that sensor's new records | A waiting sensor record stops the repair |

After these fixes, 12,000 random schedules pass (`nodes_records_test --gtest_filter='*RandomFaults*'
--gtest_random_seed=N` for N from 0 to 119).
