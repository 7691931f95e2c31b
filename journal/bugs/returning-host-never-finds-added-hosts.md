# A host that was down while all others were replaced never rejoined

- **Found by** a model that tested the hosts: it waited for the removed hosts for ever, although two added ones knew its address.
- **Cause.** Only the host with the lower id connects, added hosts have the higher ids, and a hello from an unknown id was dropped.
- **Fix.** A host of a running plant asks each silent host with a lower id to connect. An added host includes its address, which the other uses only until the agreement tells it.
- **Rejected on paper.** Sessions in both directions, which need a rule for two simultaneous ones and still an address for the datagrams.
- **Cost.** Four connection attempts a second to each failed host. The address is the one in the added host's own file, so behind address translation the returning host still needs the entry.
- **Test.** `test_host_that_was_down_while_all_others_were_replaced_finds_the_new_ones`.
