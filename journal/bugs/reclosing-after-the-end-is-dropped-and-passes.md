# A reclosing onto a fault after the end was dropped

- **Found by** a model tester (area: user): `permanent = true` with `reclose_ms = 15000` passed in 12 s, without the second fault.
- **Cause.** Only the table's `at_ms` was compared with the duration.
- **Fix.** The second fault is compared too. A line's trip is the end of its fault, and may follow the run's end like any other end.
- **Tried and undone.** Refusing repetitions beyond the end too. A large `repeat_count` is the only way to repeat an event for the whole
  run, and the event itself is then tested. The manual now says that the run's end ends them.
- **Cost.** Such scenarios are now refused; `--set duration_ms` can still cut events off.
- **Test.** `LineProtection.RefusesAFaultThatWouldReturnAfterTheEnd`. It replaces an assertion that expected the second fault to be dropped.
