# A healthy cascade stayed `undecided` if one station alone delivered reactive power

- **Found by** the model that tested [the check of the final state](../judging-the-final-state.md), which caused it. No release has it.
- **Cause.** That equilibrium comes from a model in which all stations act alike. It suits a test of damping, but is not this station's operating point.
- **Fix.** In a cascade its error counts only for a unit whose load is still changing. The first version skipped the pickups too, which [let a run pass before a trip](cascade-passes-before-overvoltage-trip.md). A second model, with the measured voltage of the common bus, now judges the error of every unit.
- **Test:** `test_cascade_passes_if_one_station_alone_delivers_reactive_power`.
- **Cost.** A cascade's stability test runs twice.
