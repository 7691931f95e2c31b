# Narrowing the checker's allowances

## Problem

Several exceptions in `docs/guarantees.md` were added after a failure, with a round number. Nobody had tried a smaller one.

## Trials

Each trial changed one value and ran 4,000 default schedules with a seed of its own. A failure counts only if it passes with the
old value.

| Allowance | Was | Tried | Failed runs | Now |
|---|---|---|---|---|
| A miss after the premise is restored | 2 cycles | 1 | 0 | 1, the age of a sample |
| A bridge's earliest rejoin | 2 cycles | 1; 0 | 0; 1, in the step that a wrong clock had scheduled | 0, and 1 after `clock_error`, `slow` or `babble` |
| A sensor's earliest rejoin | 2 cycles | 0 | 17. The two that were shrunk are a policed frame after `slow` | The same |
| The least base of a percentage | 0.5 pu | 0.25; 0.1 | 0; 0 | 0.1 pu |
| A displaced voltage when the twin fails too | `outside` | `fail` | 0 | `fail` |
| Time for a breach to displace the voltage | 1 s | 0.25 s | 2 | 1 s |
| Time for the bus to settle | 1 s | 0.25 s | 1 | 1 s |
| A neighbour's share of the deviation | 1 | 0.6 | 0 | 1. The share depends on the plant's reactances, and 1 is the only bound for every plant |

An observer that cannot probe had 400 cycles. It now has 52, the period of a node's unprompted frames and their transit.

The distance from the twin is relative to the twin's voltage where that exceeds a low reference. With 0.1 pu alone, 0.02% at full
voltage would become 0.2% at the instant of a de-excitation.

## Three allowances grew

In three runs (seed 1209, run 7562, was the first) a controller's `slow` or `babble` emptied its policer, and a clock step then
brought two frames together. The second was dropped just after the last fault had ended. The node cannot see that, and no finite
bucket avoids it. The controller now has the cycle after `clock_error` that sensors and bridges have, but only within 5 cycles of
its excess frames. That is inside its 10 cycles to rejoin.

A probe's round trip was 2 cycles at any timing. With `timing.cycle_us = 500` the two poll leads alone take 1.4 cycles, and 16
correct declarations counted as false. It is now computed from the timing, and is still 2 in the reference plant.

In seed 1338, run 5409, no controller ran for over 500 ms after a grid fault, and the breaker opened. The bridges held a high
command, as they must, and the protection tripped the unit on overvoltage. After 15 s the checker called the dead machine a `fail`
within the premise. Resetting a trip automatically would be unsafe, so such a trip now stays `outside`.

## An erased request id has two versions

In seed 32004, run 101, three stores were lost together while the fourth controller was paused. A retry got a second version, which
is `setpoint_erased`. The three had begun again at epoch 1, so when the fourth returned its old binding had the higher ballot, and
a later retry got the first version again. The checker compared that with an acknowledgement after the loss, and called it a `fail`.

| Option | Result |
|---|---|
| Epochs from the clock | They have 24 bits, and a cycle can be a Unix time in milliseconds |
| A large step of the epoch after a boot with a damaged store | It does nothing for old disks, nor for a second such loss |
| Ignore the binding of a peer that returns late | It still votes, and a proposer cannot tell its binding from a later choice |
| **The checker allows the two versions, and no third** | Chosen. It widens an allowance: the epoch is among what the disks lost. Each version was written before, so neither replaces anything new |

## A retry that overtakes its first attempt

In one of 202,752 runs (seed 36004, run 12815), a second disk was lost before the first had been restored, while the last holder of a request
id was down. The id was bound anew, which is the stated limit `setpoint_erased`. The checker called it `retry_changed_version`, because it took the attempt
that was sent first for the first binding. That attempt had waited in a paused gateway, and bound second. With only the order of sending swapped,
the same run was `setpoint_erased`; with either disk kept, it passed. The same test of lost disks now also applies in the order of the replies.
The run's verdict is `outside` either way.
