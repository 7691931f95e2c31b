# `commission` passed limiters whose loops are unstable

- **Found by** a model tester (area: the core): 13 of 13 procedures passed, with a limit cycle of 6 pu in the field voltage of two limiter runs.
- **Cause.** The runs that are meant to leave the voltage band were exempt from the whole `voltage` promise. `ride_through` had the same exemption, and tested its recovery on one row.
- **Fix.** A trip, a pole slip, an overspeed or an undamped oscillation fails the limiter procedures and `ride_through`, whose recovery is tested on the whole last second. Only the comparison without the stabiliser stays exempt, because it may oscillate.
- **Cost.** None.
- **Test.** `test_limit_cycle_of_a_limiter_fails_its_procedure`.
