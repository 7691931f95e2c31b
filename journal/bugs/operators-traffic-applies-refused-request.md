# Generated traffic applied a refused request

- **Found by** a model that tested two features together: with `[operators]`, a reused id got 409, and its value still became the station's target.
- **Cause.** The generated clients followed each injected request before its result was known, and then sent that value themselves.
- **Fix.** They follow a request once its reply has a version that is newer than the last one followed, 4 cycles after that reply, which keeps runs deterministic. Until then they omit the requests that could undo it. A scenario's own single step in the unit's present mode is still followed at once, so that the mission's traffic is unchanged.
- **Cost.** With `[operators]`, the simulator runs segments of one cycle while another client's request is unanswered.
- **Test.** `OperatorTraffic.FollowsOnlyRequestsThatTakeEffect`.
