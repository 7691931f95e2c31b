# A restart changed the voltage of a unit in the mode hold

- **Found by** a model that listed the manual's limits. A unit held 1.033 pu, and had 1.000 pu after `down` and `up`, or after its controllers had restarted in a grid fault.
- **Cause.** A setpoint in the mode `hold` has no value. The voltage was only the reference in the regulator's state.
- **Fix.** Each controller stores that reference in the same write as the setpoint, and again when it moves by 0.0002 pu, as it does with the breaker open. A booted controller publishes it
  in its otherwise empty regulator state. A start takes the median of those that have the setpoint, also over a survivor's older state. The load flow of `up` starts the machine there.
- **Rejected.** A gateway could write the voltage as the setpoint's value. It knows only a status that is up to 50 cycles old, and not the reference, so entering `hold` would be a step.
- **Left.** A controller that missed the setpoint, and starts before any other has booted, keeps its own reference. Only the bridges tell it the setpoint, and they have no reference.
- **Cost.** The store's header grows by 24 bytes, with a checksum of their own. Release 0.4.0 ignores them, and its stores open unchanged. The frames keep their format.
- **Test:** `tests/system/test_held_voltage.py`, with stores that release 0.4.0 wrote.
