# A kill at the end of `down` lost a breach

- **Found by** a model tester (the operator's tools).
- **How it showed.** That `down` had no verdict, and the next run's said `pass`.
- **Cause.** The hosts marked the verdict as reported while the client was connected, but it got the verdict only when its host exited.
- **Fix.** The host sends the verdict to the client first, and announces the mark only if that has succeeded.
- **Cost.** None.
- **Test.** `test_down_has_the_verdict_before_any_host_marks_it_as_reported`.
