# Failures on a ring named healthy cables

- **Found by** a model that used a ring plant. With one cable cut, a switch's reboot also named `b.rack4/ring` and `b.u01/ring`.
- **Cause.** A ring link was named once all its paths were down. Between two cuts that holds for every cable.
- **Fix.** Only the ends of such a section are named; see [the rules for ambiguous links](../ambiguous-links.md), also for what remains.
- **Cost.** A third cut inside the section is not named.
- **Test.** `test_cuts_and_a_reboot_on_a_ring_name_only_their_own_cables`.
