# Followers showed an old setpoint as current while the executor's gateway was stopped

- **Found by** a model tester (the record of clients' requests).
- **How it showed.** After SIGSTOP to the executor's gateway1, a follower's gateway1 answered with the replaced setpoint and `"stale": false` for 3 s.
- **Cause.** Every replica pauses that node, but only the executor's process is stopped. The others' front ends went on serving their last view.
- **Fix.** A read names its gateway in its log entry. The replica refuses it while that node has a logged failure, and for 8 cycles after its end.
- **Cost.** Such a gateway answers 503 on all hosts; clients use the other.
- **Test.** `test_follower_shows_no_old_setpoint_while_the_executors_gateway_is_stopped`.
