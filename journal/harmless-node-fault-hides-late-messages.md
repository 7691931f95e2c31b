# A harmless fault of a node hid its late messages

- **Found by** a model that tested the verdict. A plant that missed the deadline in every cycle passed once its controllers were cut off from one gateway.
- **Cause.** Any fault made a node unhealthy, and `deadline` and `freshness` dropped all rows of such a node.
- **Fix.** Both judge a node whose faults cannot affect its control messages. Beyond the premise, any late message is `outside`.
- **Failed attempts.** At first `slow` and `babble` still excused a late message beyond the premise, and then only their start and end. Models that tested the fixes defeated both with a `slow` of 1 µs, the second by repeating it.
- **Limit.** One node with a real fault, such as any `slow` or `babble` or a clock error above 1 µs, is still the node that the premise allows to fail, so its own links are not judged meanwhile.
- **Cost.** More runs are `fail` or `outside`.
- **Test.** `test_fault_that_delays_no_message_does_not_excuse_a_slow_link`.
