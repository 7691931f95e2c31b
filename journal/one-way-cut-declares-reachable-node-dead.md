# An observer whose probes are lost declares a node dead just after it could hear it again

- **Found by** a model that tested network faults.
- **Symptom.** Up to 23 ms after a cut of 130 ms, with the other direction still cut.
- **Cause.** The subject gets no probe, and its next status can be 50 cycles away.
- **Fix.** None; the bug is open. Until that status the observer receives the same frames as if the subject had died. A longer lease
  would pass the reproducer, but only moves the window to longer cuts. Shortening the window needs probes relayed by a third node,
  which the protocol does not have.
- **Test.** `tests/known_bugs/p3/one-way-cut-declares-reachable-node-dead/reproduce.py`, expected to fail.
