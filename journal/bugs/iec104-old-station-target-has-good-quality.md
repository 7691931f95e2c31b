# A cut-off gateway sent an old target with good quality

- **Found by** a model that tested IEC 104.
- **Cause.** The station's points were stale only if the gateway's own step had stopped.
- **Fix.** The target and the mode are stale while any unit is, since any unit can have changed them. `station` in the status has `stale` too.
- **Cost.** One dead unit makes both points not topical.
- **Test.** `test_only_one_of_two_iec104_executions_is_confirmed_and_a_cut_makes_the_target_stale`.
