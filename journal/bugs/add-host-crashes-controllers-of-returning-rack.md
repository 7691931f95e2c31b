# `add-host` of a removed rack crashed its controllers

- **Found by** a model tester (several hosts).
- **How it showed.** The rack's nodes moved to a host that had not been started. `drain --undo` of a stopped rack did the same.
- **Cause.** The executor took the last report of the host's former process for that of a rack in use which has failed.
- **Fix.** An unused rack gets its nodes only while it votes, is live and has a replica of the run. A new executor takes the set of unused racks from the report of the previous one.
- **Cost.** None.
- **Test.** `test_stopped_rack_that_is_taken_back_gets_no_nodes_until_it_runs`.
