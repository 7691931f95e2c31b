# A replay by another build showed other rows under the original's verdict

- **Found by** a model that tested upgrades.
- **Symptom:** the replay of a window of release 0.4.0 with a station setpoint had 3,370 other `machines` rows of 3,600. It printed the original's verdict and figures, without a warning.
- **Cause:** `replay` compared only the digest, and only for a window that reaches the run's end.
- **Fix:** the original's verdict is quoted only if the digests are equal, or if they cannot be compared and the original's `program_checksum` is this program's. Otherwise the report is `undecided` and says why, and a warning has the original's verdict. A killed run records no program, so its replay warns unless a checkpoint has proved the build.
- **Cost:** a window of another build's run is `undecided` even if its rows are equal. A refusal would have broken scripts that replay stored runs after an upgrade.
- **Test:** `test_replay_of_another_build_has_the_original_verdict_only_with_an_equal_digest`.
