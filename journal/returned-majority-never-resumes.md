# A majority that is back does not resume the plant, although one of its hosts never stopped

**Priority:** 3 (the plant stays stopped; a deliberate trade-off whose stated cost is too small). **Regression:** e01da04
has a run 1 s after the hosts return.
**Promise:** HOST-13, and docs/distributed-plant.md, Failures: "The run ends and the gateways stop, until a majority is
back". journal/old-disk-rolls-back-host-agreement.md gives the cost only for "after all hosts were down". The manual's
"a majority that lacks at most one host" describes a later start of the plant.
**Trigger:** the four racks lose power while `control` stays up. rack1 and rack3 return with their intact disks.
**Expected:** three of five hosts are a majority, so the next run starts; or the manual's table says that it does not.
**Observed:** no run and no gateway after 50 s, 2 of 2. If three racks return (`--control`), a run starts within 1 s.
**Cause:** `Agreement::is_catch_up_complete` (src/cluster/agreement/agreement.cpp) with `trusts_booted_quorum = false`. Each
returned host has only `control` in `caught_up_hosts_`, which with itself is 2 of 5, and has 3 responders instead of 4.
They wait for each other without a time limit.

**Found by** a model that tested the running system. **State:** open; no fix has been tried.
**Test:** `tests/known_bugs/p3/returned-majority-never-resumes/reproduce.py`, expected to fail.
