# A brief fault left the mode hold unjudged in all units for 60 s

- **Found by** a model tester. After four sensors of u02 had read 0.1% high for a second, u01 passed 2% below its held voltage.
- **Cause.** Joint control took the time in which the twin is not comparable for the time in which units are displaced, and dropped the held value throughout.
- **Fix.** It uses the units' displacements and failures. The held value outlasts them, a breach meanwhile is `outside`, and only a displaced unit gets a new value afterwards.
- **A false `fail` nearby,** found by the model that fixed this: a unit that entered `hold` after a loss of orders keeps another voltage than its twin, and failed `twin_deviation` 60 s later. The twin now stays incomparable while that lasts.
- **Cost.** None.
- **Tests:** `test_brief_fault_in_another_unit_does_not_end_the_judgement_of_a_held_voltage` and `test_unit_may_hold_another_voltage_than_its_twin_after_a_loss_of_orders`.
