# A joiner that heard no gateway got `fail` while the setpoint changed in every cycle

- **Found by** a model that tested the verdicts.
- **Symptom:** at 3,000 requests a second for one unit, `slow_rejoin` failed for a controller that was cut off from the gateways.
- **Cause:** a match requires the peers' setpoint in the same cycle. Such a joiner learns each version from its peers, one cycle later.
- **Fix:** the verdict is `outside`, for runs of at least five consecutive cycles with a new setpoint. The joiner still waits: no frame can bring it the version in time,
  so driving would breach the safety clause `state_mismatch`.
- **Rejected:** matching by recomputation alone. The history has no evidence of it, so that safety clause would be weaker.
- **Cost:** none.
- **Test:** `test_joiner_that_hears_no_gateway_needs_a_cycle_without_a_new_setpoint`.
