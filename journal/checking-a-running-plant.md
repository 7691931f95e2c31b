# Checking a running plant, and what the host's disk does to it

## Problem

`up` judged only the history that retention had left: 36 s at 40 units. A plant whose four controllers crashed at 0.5 s
printed `pass` and exited with 0 half a minute later. A `trigger_record` whose reports had been deleted gave a false
`records fail`. At `--max-events` the plant restarted, which lost records in progress and split the verdict in two.

## Options for the verdict

| Option | Why not, or why |
|---|---|
| Rewrite every checker to consume rows as they come | Exact, but the checkers work on sets of intervals over the whole run. It is a second checker, in effect |
| Check disjoint windows and merge | Each window starts blind: a decaying allowance, a rejoin or a record that crosses the boundary is misjudged or skipped |
| Overlap the windows, and give each checker the time from which to count | Needs a filter at every count and every breach, and each new clause can forget it |
| **Overlap, check the lead-in alone as well, and subtract** | Chosen. The checkers stay as they are. What they conclude wrongly at a window's start is in both results and cancels. A request that was `unknown` at the boundary moves to `acknowledged` by itself, as a difference of -1 and +1 |

The price is that the 20 s lead-in is read twice more. The lead-in is longer than the longest fixed excuse, 15 s, and
grows to include a pending record. A check runs only when retention wants to delete, so a run that fits its limit gets
exactly the report of `peerex run`.

Four things did not follow from subtraction:

- **A cause that has left the window.** A unit that tripped beyond the premise stays tripped, and a later window sees no
  reason for it. If the lead-in says `fail` for a clause and unit where the earlier checks said only `outside`, the cause
  must be older than the window, and the clause stays `outside`.
- **The window's end.** A fault also drops frames that were published just before it, so the last two cycles' lost
  messages are left to the next window.
- **A trip explains the 5 s before it.** A window that ends in the sag before a trip would keep a `fail` that the whole
  run does not have. Such a result is discarded, and the check is repeated 5 s later.
- **Record files** are read later than the rows. An archive that is wiped in between looks like a false `complete`. The
  first idea, to repeat such a check with the plant stopped, does not work, because the window ends 200 ms before the
  present. A defect now counts when two successive checks find it.

## Evidence older than the lead-in

The first version missed every breach that needs an older row: a second version for a request id of a minute ago, a
revert after all four controllers had been down for longer than the lead-in, a death alarm that never clears, a hold that
changes its value across a long pause, and a record that a returned archive never copies. A rule that took "the version
that a quorum drove at the window's start" for acknowledged covered one of the five, and only while a quorum drove.

A longer lead-in only moves the limit. Each check now selects the few rows that stay relevant (`CarriedEvidence`), and the
next one reads them as if they were in its window, so the clauses themselves stay as they are. Request ids dominate the size:
80 bytes each, at most 52 MB for 40 units. What lost disks may have erased is dropped at once, because the later check no
longer has the fault that excuses it.

Against false failures: a running plant of one unit passed 154 s with 23,272 setpoints, a retry after 65 s, a wiped archive,
and an archive, a controller, a bridge and a gateway each out for over 40 s. Its first 128 s had been deleted.

## Format

The findings are CBOR, because JSON turns an infinite maximum into null.

## Event logs

A plant's state cannot be saved, so no file can replay the middle of a run. `replay.toml` therefore keeps the start and
ends at the limit; later events go to logs that only the checker and `export` read. Faults are injected four cycles
before their start, not when they are requested. That made cancelling trivial, and keeps an absurd start time out of the
files.

## Real disk errors

A node meets a real error when its request completes, whereas a scripted `disk_fault` acts when a request is submitted.
By the time the simulator knows, the start of an equivalent scripted fault is in the past, and the history's event rows
must be in time order. Failing the node's step, as for a kill, would have changed every executor's protocol. Instead the
event starts afterwards and lists the requests that had failed; the disk service fails exactly those in a replay. The
event lasts a second, so a full disk costs one event per node and second instead of one per write.

## A full disk

Reserving space does not keep the plant running: whatever is freed, the archives' retries take. Each file of the simulator
instead survives a failed write. History segments move to memory, where retention still bounds them and the checks still
read them. `plant.json` and `triggers.bin` have a fixed size and are overwritten in place.

## Another `cycle_us`

A record's date is its cycle number times the cycle length, and cycle numbers must never go back. Doubling `cycle_us` on a
used directory therefore doubled the Unix time. An epoch for each run would date new records correctly, but the archives'
indices hold only cycle numbers, so the old records' dates would be wrong instead. `up` refuses the change.
