# A host that was down at its removal never exited

- **Found by** a model that checked the promises, and repeated by one that followed leads: the host waited for the others for ever, and logged that the plant stood still.
- **Cause.** Only the host with the lower id connects, and never to a removed one.
- **Fix.** The removed host [asks them to connect](returning-host-never-finds-added-hosts.md), learns of its removal, and exits with status 2, as one with a lower id always has.
- **Cost.** None beyond those requests.
- **Test.** `test_host_with_the_highest_number_exits_if_it_has_been_removed_while_it_was_down`.
