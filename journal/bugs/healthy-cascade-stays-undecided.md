# A healthy cascade stayed `undecided` if one station alone delivered reactive power

- **Found by** the model that tested [the check of the final state](../judging-the-final-state.md), which caused it. No release has it.
- **Cause.** That equilibrium comes from a model in which all stations act alike. It suits a test of damping, but is not this station's operating point.
- **Fix.** In a cascade its error and pickups count only for a unit whose load is still changing. For any other, the last rows are the better evidence, and they are judged as before.
- **What remains.** A unit that is still reloading is judged by that model. The cascade's own load flow would be exact, and was not tried.
- **Test:** `test_cascade_passes_if_one_station_alone_delivers_reactive_power`.
