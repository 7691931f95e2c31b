# The mode hold was not judged while the source varied, and `off` never

- **Found by** a model tester. Under a source that drifts by 0.0026 pu/s, a unit of low gain ended over 2% below its held voltage, and passed.
- **Cause.** The held value was taken only from an undisturbed interval, and nothing was judged until then. With the breaker closed, `off` had no held value at all.
- **Fix.** Both take the first value, with that interval's allowance as its uncertainty. A later undisturbed value replaces it only if it is itself no breach.
- **Option.** The reference alone would fail an exciter whose steady offset joint control had compensated, and there is none to trust without orders.
- **Cost.** The findings keep the uncertainty in what was padding.
- **Test:** `test_held_voltage_is_judged_while_the_source_drifts`.
