# `remove-host`, `add-host` and `drain` confirmed a change from an old state

- **Found by** a model tester (the operator's tools).
- **How it showed.** "Host d is removed" on a host that had not yet learnt of d's addition. It showed once in 46 rounds without any fault.
- **Cause.** The commands compared their goal only with the host's own copy of the agreed state.
- **Fix.** Each command first has the hosts agree on a state with a mark of its own, and checks nothing before it sees that.
- **Cost.** One more agreement, about 50 ms, for each command. Without a majority, even a wrong host name is reported only as a timeout.
- **Test.** `test_cut_off_host_confirms_no_change_from_its_old_state`.
