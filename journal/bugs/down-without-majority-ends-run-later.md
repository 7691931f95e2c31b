# `down` without a majority said that one host had stopped, and ended the run later

- **Found by** a model tester (several hosts).
- **How it showed.** Just after two hosts had frozen, `down` on the third printed "Only host a has stopped". When they resumed, they ended the run.
- **Cause.** The stop was logged while the frozen hosts still counted as live, and it waited in their sockets.
- **Fix.** A host sends a stop only once a majority has answered a probe that it sent after the request. If the majority is lost between that answer and the commit, nobody can know the result, and the message says that the run can still end.
- **Cost.** One round trip for each `down`.
- **Test.** `test_down_without_a_majority_does_not_end_the_run_later`.
