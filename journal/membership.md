# Adding and removing a host while the plant runs

## Problem

A host's id was its index among the placement's sorted names, and was part of every handshake and quorum. A machine could be replaced under its name, but a plant could not
grow from three hosts to five, or forget one for good, without `down`, a backup and a restore.

## Who votes

The voters are a part of the agreed state. Each version of the register is its own Paxos instance, so the voters of version n decide version n + 1. The log takes its rule from the state
that has given it the epoch, and each change of the rule is a new epoch of the same executor. Only the chosen option was built.

| Option | Result |
|---|---|
| One voter more or less in one step, as in Raft's single-server change | Unsafe here. With an even number, half of the hosts with the tie-breaker are a quorum, so {b, c} of three and {a, d} of four are disjoint. `membership_test` shows it |
| The same, without the tie-breaker | A plant of two hosts would stop with either, which the manual has never allowed |
| Stop the log, copy it to the new set and start again | Simple, but the plant stands still for a checkpoint's transfer |
| **A learner, then a joint rule, then the new rule** | Chosen |

1. `add-host` makes the host a *learner*. It gets the log and a checkpoint like any host with an empty disk, and is in no quorum. So one that never starts costs nothing.
2. Once it reports both, the executor proposes the *joint* rule, in which a quorum is one of the old voters and one of the new, together with a new epoch.
3. Once the executor has committed the whole log in that epoch, it proposes the new rule with another epoch.

A removal drains the host, and then takes steps 2 and 3. Any successor continues a change from the state, and no step is proposed unless the hosts that [have the run](executor-choice.md) are a quorum under it.

The joint step also keeps the [catch-up](catch-up.md) of a host that has lost its disk sound. My first design changed the register's voters in one step, since its instances are independent. But a host
that has forgotten its vote on version n + 2 can read a quorum of version n in which nobody has learnt n + 1. With successive rules that intersect, that quorum has a host that voted on n + 2. For the same
reason, each promise in the log has the number of its rule, and a booted log that sees a later one than it knows does not vote yet.

This argument has no Spin model. The tests check that the quorums of 20,000 random successive states intersect, and replace two of three hosts under the audit's clients.
A one-off run of 12 additions and 12 removals, with a host killed at a random moment of each and half of those disks deleted, broke no promise and ended with the replay's digest.

## Who has which id

| Option | Result |
|---|---|
| Names instead of ids in all messages and sets | It touches every protocol |
| The new host asks a member for its id before it starts | Needs a second kind of connection, before the host has an identity |
| **Founders keep their ids, and `add-host` gives out the next, which the user copies into the new host's file** | Chosen. The fingerprint covers only the founders, so no running host needs a new file |

The price is that a removed founder's entry stays in every file. No host dials a removed one unless that [asks for it](bugs/removed-host-never-exits.md). It cannot form a
quorum with other removed hosts, because each old quorum has a host that has accepted the change.
