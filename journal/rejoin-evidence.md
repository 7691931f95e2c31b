# What `rejoin` compares, and when

## Problem

The second checker's random seed 1115 breached `rejoin`, and `src/checker` passed it. All four controllers were 4 ms slow;
one stopped and resumed from its own state, 0.0024 from its peers' integrator. The checker judged a first command only
against a peer that had had no fault for 5 cycles, although the slow peers' frames were arriving.

The history also had only the integrator and the sum of the regulator's states, in which opposite errors cancel.

## When a match is owed

A joiner cannot tell a peer of which it has received nothing from a crashed one. That is now the only waiver. One frame is
enough, at any delay and whatever other fault the peer has. Bridges witness in turn, so a peer that one bridge alone hears
counts after a whole round. Seed 1115 on the old controller now gives `state_mismatch` at 507.549 ms.

## Evidence that cannot cancel

| Option | Cost | Result |
|---|---|---|
| The whole state in every row | 112 more bytes in each row of 64 | Not built |
| Several sums with random signs | 4 bytes each | Not built: errors can still cancel |
| A snapshot when a controller joins or hears a joiner | A few rows for each join | Not built: peers that cannot hear the joiner record nothing |
| A snapshot whenever the median lacks one of the four controllers | None in a healthy unit; 128 bytes a step in a degraded one | Chosen |

A joiner published no driving state in the cycle before its first command, so the last rule covers every controller in
that cycle, with no knowledge of the join. A first command without a snapshot is a mismatch.

`ControllerWithCancellingStateErrors` adopts two components with errors of +0.01 and -0.01. Its integrator, command and sum
match, and the campaign reports the component.

The new row type changes the stream ids, and so the digest; the history's format version is 2. `check` requires the stored
`report.json` byte for byte, which no stricter checker could give for an older run. For version 1 it compares the digest and
the verdict.

## Two defects in a controller's health

| Found by | Defect |
|---|---|
| Seed 404, run 3581, and 3 of 104,000 further runs | A gap in commands was attributed only to a fault that preceded it. At the start of the run the gap begins at time 0, before a crash that precedes the first step |
| Seed 1007, run 2198 | A command counted for a whole cycle even if a clock step back brought the next, joining, step sooner. The joining controller counted as rejoined |

## A projection is no evidence

One of 202,752 campaign runs (seed 36002, run 54795) breached `state_mismatch` beyond the premise. The only driving controller was a cycle late
and had lost its last sensor. A joiner projects such a peer's state by one step with its own samples, and had compared itself with that
projection. The step overwrote what differed, so it matched its own computation, and drove with a command 0.006 from the peer's.

A match with a late peer now also needs the joiner's own result of two cycles before to match what the peer published. That is the comparison
which a timely peer always got. The joiner then waits until the peer has sensors again, 24 cycles in that run, as it does beside a timely
peer. Widening the checker was not considered: the joiner had not matched.
