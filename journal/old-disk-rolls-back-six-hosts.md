# With six hosts, one old disk still rolls the agreement back, outside the admitted limit

**Priority:** 2 (confirmed data lost, after several faults). **Previous release:** has it too; 9b2b7f2 is incomplete.
**Promise:** HOST-14, "A confirmed trigger is never forgotten". journal/old-disk-rolls-back-host-agreement.md and the Limits
of docs/distributed-plant.md admit the loss only if the other hosts "were cut off rather than down", or with "at most four
hosts". The manual also says that a later start "needs a majority that lacks at most one host".
**Trigger:** six hosts, none ever cut off. rack2, rack3 and store are down while control, rack1 and rack4 (a majority by
the tie rule) confirm a trigger. All lose power. control boots from a backup, with rack2, rack3 and store.
**Expected:** the four wait, because two hosts are absent.
**Observed:** they start a run. With all hosts back, none of the trigger's 6 records is listed, not even as lost. 4 of 4.
If control keeps its directory (`--control`), all 6 are listed.
**Cause:** `Agreement::is_catch_up_complete` (src/cluster/agreement/agreement.cpp). The journal's argument omits that the
first rule counts the old disks of *other* hosts. rack2 hears control (old), rack3 and store. The remainder, itself with
rack1 and rack4, is a half without the station's host and no quorum, so rack2 has caught up at once; likewise rack3 and
store. After the timeout control counts them as "already voting", although they have only just booted, and adds its own
disk. By reading, this holds for every even number of hosts.
**Also, by reading:** with five hosts, an empty replacement counts for "all hosts but one". One old disk and one empty
replacement then lose a decision that the absent host has intact.

**Found by** a model that tested the running system. **State:** open; no fix has been tried.
**Test:** `tests/known_bugs/p2/old-disk-rolls-back-six-hosts/reproduce.py`, expected to fail.
