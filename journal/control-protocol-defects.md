# Defects that random fault schedules found in the control protocol

Each has a regression test in `tests/control_protocol` or a scenario in `tests/campaign/regressions`.
Those that the model found are in `setpoint-fence.md`.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A joiner's first command was 0.005 from its peers', after a shadow cycle that was 0.048 off. | So that writes would not restart the count, each shadow cycle was recomputed with the peers' setpoint. A joiner that did not hear the gateway then matched while always one version behind. The first guess, that the checker was too strict, was wrong. | The last shadow cycle must have had the peers' version. The shadow also uses a gateway's write, so a busy unit still rejoins in time. | `WaitsForACycleInWhichItHadThePeersVersion` |
| A healthy bridge held for 100 cycles with `out_of_order`. | It had booted with a clock 1,000 s fast, and its lower bound on command cycles came from that clock. | Until its first command, a backward step renews the bound. | `BridgeThatBootedWithAFastClockFiresOnceItIsCorrected` |
| A controller whose clock was 1.1 ms early alternated between driving and joining. | To it, every peer looked one cycle late, so it followed them, and then lost contact. | Following a late peer requires a timely witness. | `ControllerThatIsACycleEarlyStaysJoining` |
| A controller that heard only a frozen sensor rejoined during a grid fault, with filter states 0.4 off. | Command and integrator were compared, and at the ceiling both are clamped. | Every component of the state must match. | Campaign scenario |
| A retry 165 requests later waited 50 cycles for `unknown`. | Only a peer that had just rejoined still had the request, so the gateway wrote a version that the others had evicted. | It answers `request_id_expired` once a vote shows the eviction. | Campaign scenario |
| A late retry got another version than the acknowledged one. | A concurrent attempt's higher version had reached one unheard controller, and table repair kept the higher. | An entry seen in a quorum's tables wins. | `VersionOfAConcurrentAttemptOnOneControllerDoesNotReplaceTheAcknowledgedOne` |
| Found by reasoning about the previous row: an unacknowledged write could surface after any time. | A controller that is cut off outbound keeps driving, and only joiners dropped versions. | It rejoins after 50 cycles of being ahead of all that it hears. | `UnacknowledgedVersionOfAnUnheardControllerNeverSurfaces` |
| A restarted bridge fired a wrong controller's command. | It had discovered that controller two cycles before the others. | For 10 cycles the first firing needs three commands. | `AfterBootFiresOnOneControllerOnlyOnceDiscoveryIsOver`, in `tests/nodes/bridge` |
| A bridge paused between choosing and firing later held the command that it had never fired. | The node could not know that its firing was cancelled. | The step input carries the gate timer's status, and the bridge withdraws that selection. | `HoldAfterAPauseRepeatsTheLastCommandThatWasFired` |
| A controller that no observer had heard since its own boot was declared dead after 1,000 cycles. | Undiscovered nodes had a separate, long lease. | One lease, from the observer's boot. That alone made a mute observer declare the sensors whose frames it could not match, so those frames now renew it. | `NodeThatNeverAnnouncedIsDeclaredDead` |
| Requests a and b were acknowledged as versions 192 and 194, and a then replaced b as 225. | See `concurrent-attempts.md`. | A contended write takes effect only from three tables. | `ConcurrentAttemptOnAnUnheardControllerGetsNoSecondVersion` |
| A controller drove after a pause of two cycles that a clock step hid. | The test for a backlog needed three queued cycles. | Two suffice. | `clock_step_hides_a_short_pause` |
| In power-factor mode, the voltage was 14% low 15 s after a restart. | The initial voltage reference came from a sample inside a grid fault. | It is 1 pu in a fault, and otherwise within the setpoint's limits. | `power_factor_restart_in_a_grid_fault` |

## Findings that were not defects of the protocol

- **A retry got a new version after two old disks.** The request was synced on c1, c2 and c4. c1 and c4 lost it and c2
  was paused, so the three that had to answer held no trace of it. The checker now reports `setpoint_erased`.
- **0.063% from the twin, and 0.057% in another run.** Both were de-excitations, in which the command is at its limit and
  nothing corrects an error. The first guess, sensor noise, was wrong: without it the figures are 0.065% and 0.054%.
  Without the bridge faults they are 0.0014% and 0.0042%. The remaining bridges carry more current each, which changes
  the field voltage at the same command, and the difference accumulates. See `de-excitation.md` for the later fix.
- **A unit 1.00% from its reference and 0.001% from its twin.** Its neighbours had stepped by up to 9%. Without the
  equipment faults the run passes. With them, the unit's own reference stayed at 1.0, so nothing excused the excursion.
  The twin breaches the promise too, and the verdict remains `fail`; `step-limiter.md` has the later fix.
