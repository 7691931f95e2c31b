# One damaged byte restored a removed user's token

- **Found by** a model tester of clients.
- **Symptom.** A bit flipped in the newline between the two lines of a `user_remove`. After `up`, the token wrote a setpoint.
- **Cause.** The parser split only at newlines, so both copies were one damaged line. They also shared a sector, and damage was read as no change.
- **Fix.** The parser finds the intact lines beside a damaged newline. A removal has eight lines over 8 KiB. Damage that can hold a whole removal removes the users that precede it. See [the design](../audit-damage.md).
- **Test.** `AuditDamageTest` gives each byte of a small log five values, and zeroes sectors and blocks at many offsets, in the new layout and in that of 0.4.0.
- **Cost.** 9 KiB for each removal. Large damage can remove users, who must be added again. A user has the new member `is_removal_padded`; `format_version` stays 1.
