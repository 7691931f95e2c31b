# `down` on a rack whose connection stalled was lost

- **Found by** a model tester.
- **How it showed.** Only that host stopped, although it had a majority.
- **Cause.** The executor ended the rack's session, which discards its messages. A host sent each request once for each epoch, and ignored a refused send.
- **Fix.** It sends its pending requests again in each new session, in order, and stops at the first that the session refuses. The replicas already ignored repetitions.
- **Cost.** None.
- **Test.** `tests/known_bugs/fixed/test_down_on_stalled_rack_is_lost.py`.
