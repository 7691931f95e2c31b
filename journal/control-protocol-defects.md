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
