# An answered request counted as in flight in later windows

- **Found by** a model tester (area: verdicts), and independently by the first run of `WindowedCheck`: `setpoint` was `undecided` in
  windows and `pass` as a whole, in 5 of 30 runs.
- **Cause.** After a double loss of disks, a check carries earlier attempts without their results. The next took them for unanswered.
- **Fix.** Such an attempt is marked, and the test for requests in flight skips it.
- **Cost.** None. The mark is a value of an existing field.
- **Test.** `WindowedCheck`.
