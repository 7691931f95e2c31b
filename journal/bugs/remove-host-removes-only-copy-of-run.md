# `remove-host` removed the only host that had the run

- **Found by** a model that tested the hosts: of two hosts, one was removed while the other copied a new run's initial state. The command succeeded, and the plant never served again.
- **Cause.** A host counted as able to execute once its log had caught up, and a step of a removal needed only a live majority.
- **Fix.** A leaving host hands over only to a ready replica, and each step of a change needs a majority of hosts that have the present run. See [executor-choice.md](../executor-choice.md).
- **Cost.** A removal takes as long as that copy. After 30 s the command exits with 3, and the removal completes later.
- **Test.** `test_removal_waits_until_the_remaining_host_has_the_present_run`.
