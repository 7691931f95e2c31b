# Journal

Each entry records one design decision: the problem, the options with their numbers, the choice, and what failed. An entry describes
the product when it was written; [the manual](../docs/README.md) describes it today. [bugs/](bugs) has one entry for each single bug,
named after its symptom. An entry that another names without a directory is in one of the two.

## Control protocol

- [Versions, retries and the store](setpoint-versions.md)
- [One version for each request](setpoint-bindings.md)
- [Three votes are not enough](setpoint-fence.md)
- [Five ways for a second version to replace the acknowledged one](reserved-versions.md)
- [Versions follow a free-running counter](version-time-base.md)
- [The outcome of every lead and admitted limit](leads-and-admitted-limits.md)
- [The gateways' log of request ids](request-id-log.md)
- [One request, two acknowledged versions](request-table-disputes.md)
- [One request through both gateways](concurrent-attempts.md)
- [What a refusal proves, and when a controller has caught up](setpoint-refusals-and-catch-up.md)
- [Who waits when a start may have been unheard](confirmed-starts.md)
- [Start rules: the model's drift, and epochs](start-epochs.md)
- [A restart whose effect appeared after a second](stateless-restart.md)
- [A peer state that fits a link twice](compact-peer-state.md)
- [A noisy joiner recomputes its peer's step](rejoin-by-recomputation.md)
- [What `rejoin` compares, and when](rejoin-evidence.md)
- [A regulator whose state can be voted](regulator-state.md)
- [One observer with an explicit uncertainty judges the sensors](one-voltage-observer.md)
- [Lost voltage sensing](lost-voltage-sensing.md)
- [An observer whose steps are not a cycle apart](step-interval.md)
- [A controller that nobody hears](unheard-controllers.md)
- [Defects that random fault schedules found in the control protocol](control-protocol-defects.md)
- [Defects that took about 300,000 runs to appear](rare-protocol-defects.md)
- [What restarted controllers do with readings that their observer cannot confirm](unconfirmed-readings.md)
- [Joint voltage control](joint-control.md)
- [The station's target has a version of its own](station-target.md)

## Machines and regulators

- [GENROU, HYGOV and ratings](machine-models.md)
- [Making the models match the protocol](model-coverage.md)
- [Exciters with a finite gain in a state of fixed size](regulator-models.md)
- [A user's control law that cannot take the simulator down](regulator-plugins.md)
- [Tuning the stabiliser](stabiliser-tuning.md)
- [A valid setpoint that breached the neighbour's promise](step-limiter.md)
- [Transfers between modes start from the machine, and their ramp depends only on the requests](transfers-between-modes.md)
- [De-excitation with a bridge out](de-excitation.md)
- [Eight bridges on one field](bridge-current-sharing.md)
- [A grid with a recorded voltage and frequency](grid-profiles.md)
- [When the twin starts](twin-cold-start.md)
- [The distance from the twin within the premise](twin-deviation.md)
- [Coupling stations through the grid](cascade-coupling.md)
- [A station's twin has the same grid as its plant](cascade-twin-shares-the-grid.md)
- [Unbalanced faults and reclosing](unbalanced-faults.md)
- [GENSAE, GENROE, the rotating exciters and IEEEG3](rotating-exciters.md)
- [Stations with their own designs](different-stations.md)
- [Loss of the time source](holdover.md)

## Network and publish-subscribe

- [Which network mechanisms are on by default](network-mechanisms.md)
- [Emulating a LAN: event heap or port sweep](lan-emulation.md)
- [How to bound control latency](delay-bounds.md)
- [Analysing the classes below control](background-analysis.md)
- [Duplicates that overload a link](duplicate-overload.md)
- [Discovery and liveliness](discovery-and-liveliness.md)
- [Liveliness and discovery with a longer background poll](background-poll-liveliness.md)
- [The default of `timing.background_poll_us`](background-poll-choice.md)
- [Latency records, and a third round on the cost of a LAN](latency-records.md)
- [Tracing late control messages](control-traces.md)
- [An HSR ring](hsr-ring.md)

## Records and disks

- [Record protocol](record-protocol.md)
- [Records without a working archive](records-without-archives.md)
- [One table for all triggers](trigger-table.md)
- [Switchings in the records](switching-in-records.md)
- [COMTRADE and third-party readers](comtrade-readers.md)
- [Real syncs with a deterministic crash](disk-model.md)

## The checker

- [Reading the promises](checker-readings.md)
- [Narrowing the checker's allowances](checker-allowances.md)
- [Judging voltage by an envelope](voltage-envelope.md)
- [Every miss is counted, and two cycles without control are never `pass`](counting-every-miss.md)
- [A fault excuses no latency that the path can have without it](late-links-behind-faults.md)
- [Which limit holds a unit](limits-are-recorded.md)
- [The end of a run, `check` and `export`](end-of-run.md)
- [Checking a running plant, and what the host's disk does to it](checking-a-running-plant.md)
- [What one window of a check passes to the next](continuing-the-voltage-check.md)
- [Judging the state that a plant approaches](judging-the-final-state.md)

## Runs, history and checkpoints

- [Reading scenario, plant and .dyr files](scenario-input.md)
- [History encoding](history-encoding.md)
- [The history of a killed run](killed-run-history.md)
- [Bounding a plant that keeps running](bounded-operation.md)
- [Long runs: checking, keeping, resuming and replaying](long-runs.md)
- [Saving and restoring a whole plant](checkpoints.md)
- [The state of nodes in a checkpoint](node-state.md)
- [Memory that grew with records](memory-growth.md)

## Campaigns, sweeps and studies

- [Whether failures of 300 ms stand for lasting ones](lasting-failures.md)
- [Design of the campaign](campaign-design.md)
- [What the campaigns found](campaign-defects.md)
- [Campaign throughput on 32 cores](campaign-scaling.md)
- [Why a campaign's gain depends on the machine](campaign-machines.md)
- [Campaigns after the new setpoint protocol, envelope and sensing checks](campaigns-after-the-rewrite.md)
- [Campaign and sweep runs in memory](runs-in-memory.md)
- [Forked points, bisection and margins](sweep-scheduling.md)
- [Shards, resuming and merging](batch-checkpoints.md)
- [A killed worker is not a result](killed-workers.md)
- [What a contingency case is](contingency-design.md)
- [Where a contingency case's time goes](contingency-cost.md)
- [Workers on a NATS work queue](workers.md)

## A running plant

- [A SCADA protocol without request ids](iec104.md)
- [How outside requests enter a deterministic plant](outside-requests.md)
- [Gaining a cycle for outside requests, and replaying later runs](outside-request-timing.md)
- [200 clients](many-clients.md)
- [What 200 consoles cost the plant](console-load.md)
- [The alarm log](alarm-log.md)
- [Links that the path alarms cannot tell apart](ambiguous-links.md)
- [One log for users, audit entries and acknowledgements](audit-log.md)
- [What an acknowledgement covers, and which rows fold](alarm-acknowledgement.md)
- [Where the console's trends are kept](console-trends.md)
- [An independent trial of the console, the interfaces and the reports](operator-trial.md)
- [Backups and snapshots are checkpoints with two different promises](backups-and-snapshots.md)
- [A running cascade](running-cascade.md)
- [When a waiting request is too late](order-of-requests.md)
- [Who writes the audit log](audit-writer.md)
- [Which audit entries the log keeps](audit-retention.md)
- [Damage to the audit log](audit-damage.md)
- [One commit point for a change of a directory](directory-changes.md)
- [The commit point of a return to a snapshot](snapshot-return-commit.md)

## Several machines

- [Three separate machines under load](hosts-under-load.md)
- [Lockstep across machines](hosts.md)
- [The channel between hosts](host-channel.md)
- [What the hosts agree on, and how](host-agreement.md)
- [Racks on their own machines](remote-racks.md)
- [Recomputing a lost station](recomputation.md)
- [Takeover of a running plant](takeover.md)
- [Losing a station without a coordinator](cascade-station-loss.md)
- [The speed of a cascade on several machines](cascade-speed.md)
- [Keeping a 1 ms cycle on a general-purpose host](realtime-scheduling.md)
- [The replicated log, and the handover of a station](replicated-log.md)
- [Failover of a running plant](failover.md)
- [When a restarted host may vote](catch-up.md)
- [Adding and removing a host while the plant runs](membership.md)
- [The speed of a replicated plant](replicated-speed.md)
- [A replica's own files are an input](replica-files.md)
- [The clients of a follower that lags](lagging-follower.md)
- [Failover is judged from its clients' record](host-fault-audit.md)
- [Choosing the executor](executor-choice.md)

## Speed

- [Where the time goes](where-the-time-goes.md)
- [Baseline](baseline.md)
- [Speed measurements](speed-measurements.md)
- [What the fixes of 0.3.0 cost the mission](cost-of-the-fixes.md)
- [How the simulator divides its work](simulator-scheduling.md)
- [Scheduling whole units ahead of the LANs](unit-scheduling.md)
- [Dividing units between workers](divided-units.md)
- [Making lockstep cheaper](lockstep-speed.md)
- [Waking 724 processes each millisecond](process-transports.md)
- [Sharing a machine with other programs](busy-machines.md)
- [Why a paced mission fell behind the wall clock](paced-lag.md)
- [The fixed costs of a run](fixed-costs.md)
- [Cutting the cost of a LAN](lan-speed.md)
- [A fast path for ordinary control frames](lan-fast-path.md)
- [Replaying the periodic schedule of a LAN](periodic-schedule.md)
- [Keeping more control frames in the periodic schedule](replay-coverage.md)
- [Predicting control frames beside a disturbance](local-disturbances.md)
- [Two threads for each LAN, and the critical path of one process](lan-stages.md)
- [The cost of a frame](frame-cost.md)
- [The memory layout of participants and transducers](participant-layout.md)
- [The controller's memory layout](controller-layout.md)
- [The cost of a controller's and a bridge's step](control-step-cost.md)
- [The cost of a controller step](controller-step-cost.md)
- [Cache and TLB misses around a step](step-memory.md)
- [Stalls in the nodes' steps](step-stalls.md)
- [The tail of a controller's step time in lockstep](step-time-tail.md)
- [One physics step for staggered units](physics-step.md)
- [Cost of the dump](dump-cost.md)
- [Cost of records](record-cost.md)
- [One copy of each sample, and huge pages](huge-pages.md)
- [The cost of a run on one core](one-core-cost.md)
- [The cost of a unit's cycle](unit-cycle-cost.md)
- [Letting sensors run ahead of the physics](extrapolated-readings.md)
- [One datagram for all nodes of a role](group-sockets.md)
- [The cost of a wake-up](wake-up-cost.md)
- [Deferring the steps of bridges](deferred-bridges.md)

## Building and testing

- [Suspected losses and wrong answers of release 0.4.0](suspected-bugs.md)
- [The stated limits, run just below and above their values](stated-limits.md)
- [Module boundaries and the node interface](module-boundaries.md)
- [Platform assumptions](platform-assumptions.md)
- [Other distributions, CPUs and limits](portability.md)
- [The first runs under ThreadSanitizer](thread-sanitizer.md)
- [The independent check](independent-check.md)
- [Why the control law and the checker have grown](line-count.md)
- [A second reading of changed tests and allowances](second-reading-of-tests.md)
- [What testers found beside the request id log, the voltage observer and the transfers](open-bugs-of-the-new-designs.md)
- [The time of `.ci/run`](ci-time.md)
