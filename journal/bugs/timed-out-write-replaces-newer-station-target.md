# A timed-out write replaced a newer target that was set through another unit

- **Found by** a model that tested the running plant, in a stall of one machine and at a host that was cut off. Another found that in a slow plant such a write undid a later `off` that had skipped its unit.
- **Cause.** A write superseded only the waiting writes of its own unit, although one in a station's mode also writes the target.
- **Fix.** Writes in a station's mode supersede and [overtake](../order-of-requests.md#writes-that-are-already-in-a-gateway) each other across units.
- **Cost.** In a stall, such a write is refused in favour of a later one for another unit.
- **Test.** `RequestExpiry.WriteOfTheTargetSupersedesThoseThroughOtherUnits`, and `test_write_that_waits_in_the_gateway_of_a_slow_plant_does_not_replace_a_later_one[u02-bus_voltage]`.
