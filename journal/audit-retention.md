# Which audit entries the log keeps

**Problem.** The log kept its newest 256 files, so a viewer could [erase the record of every change](bugs/refused-requests-displace-audit-entries.md) with forbidden requests.
Closed files never change: checkpoints and backups link them, and hosts compare their checksums.

Only the chosen option was built.

| Option | |
|---|---|
| A budget for refusals, beyond which they are dropped | After one flood no refusal is logged until the changes have rotated the log, which can take years. A budget that refills bounds no disk |
| A second log for refusals | An attempt is written before its result is known. Backups, checkpoints, repair and the readers would all need two streams |
| Rewrite an old file without its refusals | A closed file would change, at another time on each host, and a flood leaves thousands of small ones |
| Delete first the files that have only refusals | In a plant with traffic, each file has a few changes |
| **Copy the changes of a file that has mostly refusals into the next one** | Chosen. The text is still in memory, so each host writes the same |

A file whose changes take less than 2 MiB is *copied*: the next begins with the last line of each of them. The copies accumulate until a file has 2 MiB. The newest 256 files stay in any case, as before.
An older one stays if it was not copied, until later changes amount to 255 full files. So the log has at most 510 old and 256 new files, and without refusals exactly what it had before.

Each header lists the files that were not copied, with the size of their changes. That makes the rule a part of the replicated state, and any file that no header describes counts as full of changes.
A reader takes a file's copies for its entries only if the previous file is gone. A refusal whose attempt is in an older file that stays is copied too, or that entry would return to `unknown`.
