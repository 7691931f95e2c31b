# The first host of a grown plant served a second plant

- **Found by** a model that tested the hosts: after the loss of its disk, the only founder founded another plant. It acknowledged the other hosts' commands, and its progress stalled a follower.
- **Cause.** A host exited only for a foreign majority under its own rule, which had no other host. Reports named no plant. Commands used only the gateways' nominal hosts, here the founder for both.
- **Fix.** A host also exits when a host that its rule has never had counts it as a member, if the foreign hosts are a majority of their plant or this host is one alone. Both kinds of report name their plant, and foreign ones are ignored. An added host [asks a silent founder to connect](returning-host-never-finds-added-hosts.md), so that needs no entry in the founder's file. A command tries its own host's gateways first, so it also works while the founder is down.
- **Cost.** A plant of one host exits if an added host of an earlier plant with the same key and founder reaches it; it cannot tell which plant is meant. Until an added host does, which each tries four times a second, the founder serves its new plant to clients that use its address.
- **Test.** `test_first_host_of_a_grown_plant_exits_if_it_has_founded_another` and `GroupThatHasOutgrownAHostsRuleEndsItButAStrayHostDoesNot`.
