# A console at a second address of its host cannot fail over

- **Found by** a model that tested the console and the alarms.
- **Symptom.** With `--placement` and `--address 0.0.0.0`, the other gateway refuses the origin of such a page.
- **Cause.** A gateway knows one address of the other's host.
- **Fix.** None; the bug is open, and no code was tried. Accepting any IP address on the other gateway's port would let a foreign page read the
  plant. The hosts would have to exchange all their addresses.
