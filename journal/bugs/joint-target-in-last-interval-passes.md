# A station's target in the last partial interval was not judged

- **Found by** a model tester (area: core): a run of 5,090 ms passed with the bus 5% off a target of 5,013 ms.
- **Cause.** The number of 100 ms means was rounded down.
- **Fix.** The last sample is the mean of the run's last 100 ms. A mean of only the remaining rows could have one row or none. A periodic
  check leaves that interval's breaches to the next.
- **Cost.** None.
- **Test.** `JointControl.JudgesATargetInTheLastPartOfAnInterval`.
