# A failed `remove-host` took effect when its host returned, and undid later commands

- **Found by** a model tester (the operator's tools).
- **How it showed.** A host that had been removed and added again meanwhile was removed.
- **Cause.** The host kept the change, and applied it to whatever state it learnt later.
- **Fix.** A change applies only to the state that its command has checked, and for one second. The command repeats the check and the request every 50 ms. Any later command changes the state, even if it has nothing to do.
- **Cost.** None.
- **Test.** `test_change_that_a_cut_off_host_could_not_complete_undoes_no_later_one`.
