# A controller that nobody hears

## Problem

The independent check's seed 1115 breached `rejoin.state_mismatch`. All four controllers' outputs were 4 ms late. c1 lost
its samples for 5 cycles and stopped. The witnesses showed no timely command, so after 6 cycles it started from its own
state, with the command −0.059, while its three peers were publishing +0.037. No bridge applied either, but had the delay
ended then, the bridges would have voted among different states.

The start rule assumed that witnesses of no command prove that nobody drives. They did not: any witness counted as contact,
so a controller kept driving for ever on witnesses which said that it was not heard.

## Options

Only the last was built. The others failed on paper.

| Option | Fault |
|---|---|
| Late frames of a driving peer prevent a start | Three useless peers keep a healthy controller from regulating. And for the first 50 ms of a 50 ms delay no frame arrives. |
| Follow a peer of any lateness, by replaying stored samples | The same gap at the onset, and a buffer as long as the longest delay. |
| An unheard controller stops | It then sees a standstill and starts again. Unheard controllers take turns, each with its own state. |
| It stops, and a start needs a probe on a new topic | A control topic raises the delay bound. A lower class is read before the latch, so it says little about a command's timeliness. |
| It stops, and a start needs a probe on the command flow | Chosen. |

## Rules

1. A driving controller stops after a standstill's length with neither a driving peer's state nor a witness of a command.
   The limit is not the 3 cycles of silence, which would stop a sole survivor that three adjacent bridges do not hear.
2. A joiner that hears no driving peer sends an empty frame on its command flow, and starts only on a witness of it. The probe
   uses the command's own shaper, policer and path, so it needs no bandwidth and adds no cycle to a start.
3. A delay can begin between a peer's last probe and its first command. So nobody starts for a round after a peer's probes end.
   The first version restarted the standstill instead. That was a livelock, found in 2 of about 250,000 campaign runs: the
   probes of a controller that reaches only some bridges end in every round, and its three peers never started.
4. It also begins again after a cycle in which the joiner received nothing. The first `spec/start.pml` failed without any one of these rules.
5. A standstill lasts a whole round of witnesses. It was 6 cycles, enough to overlap a setpoint's fence. In 1 of 48,000 campaign
   runs, a joiner then started on six deaf or lost witnesses while the other two bridges heard its peers. The cost is 2 more
   cycles to restart a unit that lacks a controller.
6. A late controller keeps driving while it hears a peer that the bridges do not hear. So peer states no longer expire, and
   the arrival of a driving one defers a start. At first a state of any age did, which failed about 70 of 365,000 campaign
   runs: after an outage, a controller that was 26 ms late delayed its three peers. Now it must date from the standstill.
7. A controller probes only when it may start in the next cycle. Needless probes that were late or partly lost had delayed
   three healthy peers beyond their 10 cycles.
8. Two controllers that are cut off from each other can start in the same cycle with different states. Joiners followed their
   mean and matched neither for 170 cycles. After a mismatch, a joiner now alternates between the mean and one of the two.
9. A controller accepts the witness of a bridge that it has not yet discovered. In 2 of 388,000 runs, a restarted controller had
   dropped the only witness of a driving peer for that reason.
10. A controller whose clock is late can receive a peer's first driving state before its own step of that cycle. It then joins
    that peer instead of starting. The campaign's case vanished after an unrelated change of timing and seemed fixed, but 9 of
    400 variants with other seeds and offsets still failed. With this rule none does.

## What remains

Two controllers that hear each other keep driving when both are cut off from every other controller and bridge; that is a
partition, and no message could tell the other side. A joiner that loses the only witness of a peer's probe can start
within a round after that peer.

Rules 3 and 7 were later replaced; see `confirmed-starts.md`.
