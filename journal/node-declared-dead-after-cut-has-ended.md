# A node is declared dead up to 5 ms after a cut has ended

- **Found by** a model that tested network faults.
- **Symptom.** After some cuts of 135 ms, declarations followed their end by up to 5.1 ms.
- **Cause.** A probe's round trip takes 6 cycles at the default `timing.background_poll_us`.
- **Fix.** None; the bug is open. For one round trip after the cut, the observer can receive the same frames as if it had not ended.
  Waiting for the last probes' replies, or a longer lease, moves that window to longer cuts. Only a shorter `background_poll_us`
  narrows it.
- **Test.** `tests/known_bugs/p3/node-declared-dead-after-cut-has-ended/reproduce.py`, expected to fail.
