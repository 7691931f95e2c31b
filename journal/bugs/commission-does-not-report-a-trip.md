# commission did not say that the unit had tripped

- **Found by** a model tester (area: user): a trip in `load_rejection` was reported only as the verdict `outside`.
- **Cause.** The finding had only the run's verdict and promise.
- **Fix.** It adds the run's first trip, pole slip, overspeed, oscillation and limit, with their times.
- **Cost.** None.
- **Test.** `test_trip_is_named_as_the_cause_of_a_failure`.
