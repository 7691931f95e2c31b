# Damage that may hide a user's removal

**Problem.** A removal was two adjacent lines. One damaged newline, or one sector, took both, and the token was valid again.

| Option | |
|---|---|
| Only find lines beside a damaged newline | Needed, but a sector still takes both |
| Any damaged line removes all earlier users | Safe, but one bit in any entry of the newest file would lock out every user |
| A second file with the users | Backups, restores, checkpoints and the start of a run would each have to carry it and keep it consistent |
| Copies that no block covers, and removal of the earlier users only if the damage can cover them all | Chosen. It stays within format version 1, because JSON allows trailing spaces |

Damage is harmless if the next intact line has the next id, if it is one line, or if it is shorter than a removal. For a user of 0.4.0, whose removal can be short, the last does not apply.
One line is recognised by its tabs and by the absence of control characters, so a sector of foreign text with 17 to 19 tabs would pass for one. That matters only for those users.

**What failed.** The first layout had three lines, with 8 KiB of padding in the middle one. A block that touched that line made all 8 KiB count as damage, and the test that zeroes a block at each offset found the other users removed. Eight lines of 1 KiB bound the damage of a block to 6.3 KiB.

Truncation or deletion of the newest file of a stopped plant leaves no damage to see. [A mark for each revoked token](bugs/shortened-audit-file-revives-removed-user.md) covers that.
