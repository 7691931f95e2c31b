# One hung process stopped its plant, its host and `down`

- **Found by** a model that held a controller with a debugger.
- **Symptom:** a run, a plant on one machine or a run of `peerex host` waited without limit. Under `up --placement` another host took over, but the first ignored `down` and SIGTERM. A held or stopped twin, and a held simulator of a station, had the same effect.
- **Cause:** a failure was taken only from `waitpid()`, which tells the parent nothing of a tracing stop or a deadlock. A kill would have hung too, because a traced zombie cannot be reaped before its tracer has seen it.
- **Fix:** `HangDetector` samples `/proc/PID/status` while a reply is late. A process that has neither woken nor been runnable for 8 s is killed: a node gets a `crash` event with that cause, a twin repeats its step, and a simulator is recomputed. Waiting for a core or for the disk does not count, and a plain wall-clock timeout was rejected for that reason. A step that computes for 300 s is a defect, and ends the run. `reap_killed_child` leaves a traced zombie.
- **What is left:** a debugger that holds a fork server, or a simulator of `peerex up`, still stops that plant or host.
- **Cost:** a debugger can hold a node for only 8 s. The plant stands still for that long, for each hung node in turn. The twin has one more `poll()` in each step.
- **Test:** `test_hung_processes.py`.
- **Open:** a traced fork server stops the plant at a node's next restart. One that is only stopped by SIGSTOP is resumed. `tests/known_bugs/timing/test_traced_fork_server_stops_plant.py` is expected to fail.
