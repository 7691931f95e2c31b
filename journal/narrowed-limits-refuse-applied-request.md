# After the limits are narrowed, the retry of a request that was applied is `refused`

**Priority:** 3. **Kind:** wrong answer.
**Promise:** SET-5: `refused` means that no attempt of the request is ever applied. SET-4: a `request_id` gets one version for good.
**Trigger:** no fault. Request `shift-42` (1.06 pu) is applied. The operator follows the manual's procedure to narrow the limits: set 1.0 pu,
`down`, `up --set regulator.setpoint_max_pu=1.05`. The first client, which had lost its reply, repeats `shift-42`.
**Expected:** `acknowledged` with the old version, as without the new limit (`--control`), or `unknown`.
**Observed:** 422, `"result": "refused"`, `invalid_value`, so the client concludes that the machine never ran at 1.06 pu (every trial).
**Cause:** `FrontEnd::submit_setpoint()` (src/operator/gateway/front_end.cpp) and `GatewayNode::accept_request()` test the present limits
before they look up the id's binding. `read_stored_setpoints()` tests only the newest setpoint against the new limits.

**Found by** a model that tested the running system. **State:** open; no fix has been tried.
**Test:** `tests/known_bugs/p3/narrowed-limits-refuse-applied-request/reproduce.py`, expected to fail.
