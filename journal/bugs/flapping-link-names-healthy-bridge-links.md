# A flapping uplink made `link_down` name healthy bridge links

- **Found by** a model that tested the alarms. With `a.hall/up` down for 12 ms in every 17 ms, the gateways name `u*.b[5-8]/a`, and never the trunk.
  Of 20 patterns with outages of 3 to 12 ms, 9 named 6 to 28 healthy links, which can last as long as the flapping. Release 0.2.0 does the same.
- **Cause.** A bridge sends a `witness` every 8 cycles, with a lease of 40. In the alarm export, the controllers raise `path_down` for u01.b5 at 341.5 ms:
  its five witnesses from 309 ms on fall into the outages that begin at 307, 324 and 341 ms. Each outage is shorter than the lease of 14 cycles
  of the samples and commands, so their paths stay up. `LinkMonitor::count_paths()` judges each direction of a link only by its paths with the shortest lease.
  On the trunk those are all up. From the bridge they are the witness paths, which are all down, so the bridge's own link is named.
- **Fix.** Links that fail together behind one root link wait until all their paths have been down for 500 cycles; see [the rules for ambiguous links](../ambiguous-links.md).
- **Cost.** A simultaneous failure of several bridges' outgoing ports, which raises the same alarms at first, is named that much later.
- **Test.** `test_repeated_outages_of_a_trunk_name_no_healthy_link` in `tests/system/test_liveliness.py`.
