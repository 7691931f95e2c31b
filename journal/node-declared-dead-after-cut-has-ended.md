# A node was declared dead up to 6 ms after a cut had ended

- **Found by** a model that tested network faults.
- **Symptom.** After an archive's isolation, declarations followed its end by up to 5.8 ms.
- **Cause.** Only a probe makes a node answer early, and its round trip takes 6 cycles at the default `timing.background_poll_us`.
- **Fix.** A gateway or archive that has received nothing for 100 cycles announces itself in every cycle. That gives 2.9 ms, the transit of one
  frame, which no protocol in this traffic class can beat. **Still open:** a node that hears others during its cut, or a unit's node, can be declared
  dead for one round trip. The first cannot tell that it is suspected. The same announcements from every node were built and measured: 3.0 to 2.5 ms
  for a rack, no change for a trunk (4.3 ms), and 14% more announcements when the trunks of 40 units return. That part was dropped. A longer lease only
  moves the window to longer cuts.
- **Cost.** Up to 250 multicasts from a service that cannot receive.
- **Test.** `test_service_is_heard_within_one_transit_time_after_its_cut`, whose second case is expected to fail.
  `last_probe_after_a_switch_reboot.toml` expected such a declaration and now expects none; `last_probe_after_a_trunk_switch_reboot.toml` has its
  former expectation.
