# A CPU without FMA gave other digests

- **Found by** a model that tested studies: 7 of 500 seeds of the reference plant differed, and one repeated task voided a study.
- **Cause.** glibc selects `atan2`, `exp`, `log` and `pow` by the CPU's features. The physics, the operators' traffic, the campaign's generator and the checker called them.
- **Fix.** They use `core/portable_math.h`. Refusing such a worker would have left shards, replays and hosts of mixed CPUs different. The angle is correctly rounded through quadruple precision: glibc's nearly always is too, so most digests stay, whereas a series in double precision would change all.
- **Cost.** About a microsecond for each unit's start. The digests of some seeds change.
- **Test.** `test_results_do_not_depend_on_the_features_of_the_cpu`.
