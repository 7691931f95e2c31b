# A joiner made its peers regulate on the one wrong sensor

- **Found by** a model that tested [the fix for amplified noise](ieeest-controller-cannot-rejoin.md), which had caused it.
- **Symptom:** with a noise of 0.001 pu, a controller that heard only a sensor with a gain of 1.003, and kept rejoining, moved the voltage by 0.3%.
- **Cause:** its peers left out all other sensors if that changed the voltage by less than four times the noise, which exceeded the twin's 0.2%.
- **Fix:** with fewer than three sensors left, the voltage may change by at most 0.001 pu.
- **Cost:** with much noise and a high gain, a joiner that hears fewer than three sensors needs more attempts.
- **Test:** `LostSensing.JoinerDoesNotMakeItsPeersFollowAWrongSensor`.
