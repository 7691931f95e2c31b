# `--resume` kept the nodes dead if SIGTERM had reached them before the launcher

- **Found by** a model that tested batch jobs.
- **Symptom:** the resumed run had every node dead to its end, and a passing scenario was `outside`.
- **Cause:** the last checkpoint was skipped only if a crash was at most 64 cycles old, and a periodic one never.
- **Fix:** the fork server notes when SIGTERM has ended a node. A run with an end saves no checkpoint for the next 100 s of wall time, which is longer than Slurm and systemd wait before their SIGKILL. Nodes that ignore SIGTERM would be simpler, but a plain `kill` of a node is a documented fault.
- **What is left:** `peerex host` logs each crash with a majority at once, so a run that is started again keeps those that preceded the hosts' own signal. Its report lists them.
- **Cost:** after a deliberate `kill` of a node, the next checkpoint is up to 100 s later. `kill -9` is as before.
- **Test:** `test_resume_omits_the_crashes_of_a_sigterm_that_reached_the_nodes_first`.
- **Open:** the case of `peerex host`, for which no fix was tried. `tests/known_bugs/timing/test_host_keeps_crashes_of_batch_sigterm.py` is expected to fail.
