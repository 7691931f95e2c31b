# Any fault of the gateways excused every breach in joint control

- **Found by** a model that read the checker.
- **Symptoms.** A delay of 1 µs in the only gateway turned an oscillation from `fail` into `outside`. So did the loss of all orders, for a regulator that is unstable by itself. Behind a cut, no clause judged the held voltage.
- **Cause.** Every `slow`, `babble`, pause and cut counted as an outage of the orders, and an outage displaced the units for all clauses.
- **Fix.** A delay or a single interruption of up to 10 cycles is no outage: losing one of two gateways, which the premise allows, ages the orders by 12.5. Babble counts only if it can take the orders' bandwidth. A unit without any order, also behind a total cut, must hold its voltage, and the gateways excuse none of its own breaches.
- **Cost.** None.
- **Tests:** `test_missing_orders_do_not_excuse_an_unstable_regulator`, and `test_negligible_gateway_delay_excuses_joint_oscillation.py` in `tests/known_bugs/fixed`.
