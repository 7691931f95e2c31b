# Killing one station's simulator ended a running cascade without a verdict

- **Found by** the model that wrote the running cascade, as a documented limit.
- **Symptom:** all stations ended, none had a report, and the cascade had no `replay.toml`.
- **Cause:** a station waits without limit for each other's grid exchange, so the launcher ended all.
- **Fix:** the launcher marks the station as lost. The others keep its last injection and run on, as under `peerex run`. `down` judges them, gives the lost one `no_verdict`, and records it in `[station_loss_ms]`. Grid events that it had announced but not yet logged are taken from the others' logs, so the replay has the same digest.
- **Cost:** the lost station stays down until the next `up`. A supervisor no longer sees the launcher exit; `status` and the log name the station.
- **Test:** `test_other_station_outlasts_a_killed_one_and_keeps_its_verdict_and_replay`.
