# A joiner and the peer that served it tie the vote (open)

- **Found by** a model that tested [the request to one peer](joiner-asks-one-peer.md). It is older than that change.
- **Symptom:** with amplified noise, the rejoin of a controller with one sensor moves the field voltage by up to 2 pu for a cycle. Forty rejoins a second beside a crashed sensor fail `voltage`.
- **Cause:** in the joiner's first driving cycle its peer still serves the last request, so two of four commands come from one sensor.
- **Test:** `test_frequent_joiner_with_one_sensor_does_not_swing_the_field_beside_a_crashed_sensor`, an expected failure.
