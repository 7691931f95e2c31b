# A cascade's study never failed one group

- **Found by** a model tester (area: studies): with a group named `s2.feeder` in s1, the case of s2's group `feeder` failed s1's.
- **Cause.** A literal name took precedence over a station's prefix.
- **Fix.** In a cascade the prefix wins if that station has the rest of the name. Refusing such names would have refused stored runs.
- **Cost.** An event's `s2.feeder` changes its meaning if both groups exist.
- **Test.** `HiddenInput.EachFailureGroupOfACascadeHasATargetOfItsOwn`.
