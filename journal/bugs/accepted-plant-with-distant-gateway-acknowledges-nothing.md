# A plant with a distant gateway acknowledged no setpoint

- **Found by** a model that tested `analyze`, with 500 µs cycles and 3.9 ms to the gateway.
- **Cause.** A write's timeout was its lifespan of 50 cycles, whatever the links' delay. The write arrived in time, but its acknowledgement did not.
- **Fix.** The timeout includes that delay both ways. The lifespan is unchanged. Refusing the plant in `analyze` was the other option, but the plant works.
- **Cost.** In such a plant, an `unknown` result and a conditional setpoint take that much longer.
- **Test.** `test_accepted_plant_with_distant_gateway_acknowledges_nothing.py` in `tests/known_bugs/fixed`.
