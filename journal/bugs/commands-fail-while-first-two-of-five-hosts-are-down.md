# With the first two of five hosts down, the commands failed on every other host

- **Found by** a model tester that checked clients' records.
- **Cause.** The commands knew only the addresses of the two gateways' own hosts.
- **Fix.** They try the gateways of their own host first, since [a founder could serve a second plant](first-host-of-grown-plant-serves-second-plant.md).
- **Test:** `test_commands_work_while_the_first_two_of_five_hosts_are_down`.
- **Cost.** None known; not timed.
