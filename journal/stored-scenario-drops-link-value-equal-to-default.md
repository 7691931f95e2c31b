# `--set` on a stored scenario changed a link that had its own value

- **Found by** a model that tested the operator's tools.
- **Symptom.** A trunk fixed at 100 Mbit/s followed `network.link_rate_mbit_s` to 1,000, so a failing plant passed.
- **Cause.** The writer omitted a link's or switch's value that equalled the default. It also gave a switch the own values of its first node's link.
- **Fix.** The reader keeps the keys of those tables, as it does for units, and the writer keeps them at their level.
- **Test.** `Topology.OverrideHasTheSameEffectOnAStoredScenarioAsOnItsSource`.
