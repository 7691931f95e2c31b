# A hung node blocked its rack and `down`

**Symptom.** After "a connection to host b has stalled", every host wrote its report, but host b never exited, so `down` did not return. A loop of the system tests showed it once.

**Cause.** A rack waited for a node's process without limit, and its host joins the rack's thread when it exits. A node that hangs while it loads its state gives the same logs. That run left no stacks; its node most likely had
[inherited a locked node pool](rack-forks-with-a-locked-node-pool.md), which was not yet fixed.

**Fix.** While it waits for a node, a rack checks whether its host stops, the executor's session has ended or the epoch has risen. It then kills its nodes without a reply, and can join again. The executor ends the session
of a rack that stalls, so no new timeout is needed.

A hung node of a host's own replica, or of a plant on one machine, has [its own entry](hung-process-stops-its-plant.md).

**Test.** `test_rack_with_a_hung_node_rejoins_and_exits`, with a node that hangs before it loads its state or runs its first step. Both cases hung before.

**Cost.** A debugger can hold a node only briefly.
