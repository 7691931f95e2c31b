# Thousands of overlapping events on one target take quadratic time

Open.

- **Found by** a model that tested scenarios at their limits.
- **Symptom:** 5,000 overlapping `link_noise` events took 2.6 s of CPU time, and 20,000 took 40 s. For `slow`, 6,000 took 1.5 s and 25,000 took 18 s. The results were right.
- **Cause:** each start or end makes the LANs, their forecasts, the node's condition and the disturbance tracker derive their state again from all active events, and so does each segment.
- **Why it is open:** no fix was tried. About ten readers of the active events would each need incremental state, which checkpoints must restore. Each frame also draws once for every active `link_noise` event, and one combined draw would change the digests of stored runs.
- **Test:** `tests/known_bugs/timing/test_overlapping_events_take_quadratic_time.py`, expected to fail.
