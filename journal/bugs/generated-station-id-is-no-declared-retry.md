# A retry with the gateway's own station id replaced a newer target

- **Found by** a model that tested joint control, with one gateway down and the other isolated.
- **Cause.** The id was `station-TOKEN`, which names no version and did not count as a declared retry.
- **Fix.** The gateway, `peerex setpoint` and the console generate `px-VERSION-…` with the highest version of the plant. That also lets the console apply a step through the other gateway after a crash.
- **Cost.** The form of the generated id changes.
- **Test.** `test_retry_of_a_generated_id_is_declared`, `test_retry_that_names_the_stations_version_is_applied_by_the_other_gateway`.
