# A faulted line opened one cycle before its injected fault ended

- **Found by** a model that tested grid faults in a running plant.
- **Symptom:** with `duration_ms=80 line=1`, the line opened after 79 ms. The first interval of `repeat_count` was short too, and so was the breaker time after `after_acknowledgement`.
- **Cause:** each event was postponed by itself to the earliest possible time, so only the first moved.
- **Fix:** one delay postpones all events of a request, as in a cascade, and all grid events of one acknowledgement, also in `realtime`.
- **Cost:** the later ones of such grid events start up to one cycle later, so such a scenario has another digest.
- **Test:** `test_line_opens_at_the_end_of_an_injected_fault` and `test_line_opens_at_the_end_of_a_fault_after_an_acknowledgement`.
