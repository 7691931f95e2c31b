# Takeover of a running plant

## Problem

`up` had no placement, so a plant with real clients could not span machines. `host` could, but the loss of the simulator's
machine ended the run. A running plant cannot be recomputed, because clients have seen its past. Only its disks count.

## Options

None of the rejected options was built; the reasons are from reading the code.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Agreement | The hosts' compare-and-swap register, with the whole state as its value | A grant protocol of its own: a second copy of the rules for empty disks. A log: a lease every 5 s grows without bound |
| Processes | One process and one port for all runs. The main thread alternates between serving and simulating | A supervisor with a child for each run, fenced by SIGKILL: it needs a second port, and a channel for leases and triggers |
| Who starts a run | A candidate, once a majority reports the owner lost; candidates take turns half a timeout apart | Whoever misses the owner: two hosts that cannot hear each other replace each other for ever. The simulation's test with a cut minority fails without the rule |
| Empty disks | A process acts only on a state that holds its own random boot id | Trusting a stored run number, which an empty disk has lost |
| Records for a gateway or the checker | Copied on demand to the same local paths, so neither reader changed | A mirror on every host: four more copies of every record, and a new gateway would list too little until it had caught up |
| Sensors and bridges | Go with the simulator | Staying: the next run would have no samples |
| Confirmed triggers | In the agreed state | In the owner's file: lost with its machine, and with them the knowledge that six records are due |
| Unsafe placement | Runs, with one candidate and a warning | Refusal: two or three machines are still useful |

## Seeded simulation

`tests/cluster/takeover` runs the real `Agreement` and `Takeover` on 4 to 6 hosts, with up to 25% of the messages lost, late by
up to 3 s or repeated, and 60 random kills, boots, empty disks, freezes, partitions (one-way too) and stops for each seed. 300
seeds found nothing. So that the test is known to be able to fail, five rules were removed in turn:

| Removed | Result |
|---|---|
| The wait for the cycle limit | Seed 1: two runs share a cycle |
| The inheritance of triggers | Seed 1: a confirmed trigger is lost |
| The first run's wait for every host's initial files | Seed 153: a new plant's files after a run |
| A majority's report before a takeover | The owner that only a minority cannot hear is replaced |
| The comparison of boot ids | No progress from seed 2 on. That hides whether the safety check would have fired |

## What the system tests found

- **A false `fail`.** A request was bound to its version, its run ended before the write, and the retry in the next run got that
  version, as it must. The checker excused only versions up to the stored one. It now excuses a retriable request whose version
  is from a cycle before the run. A restart on one machine had the same defect.
- **A false `outside`.** A simulator that is cut off or thawed finds all racks crashed, and its bridges hold until it learns of
  the takeover. In all three trials below, `down` exited with 1 for that alone. The first fix left the last 100 cycles
  unjudged, on the guess that learning takes a few. A thawed host needed 185, because it must first reconnect. The judged
  interval now ends with the last cycle in which a majority took part, and the rest is `no_verdict`. The trials predate this fix.
- **A copy on one disk.** Sensors spool on the simulator's host. If that also has an archive, a record can be complete there a
  write-back interval before the other archive has it. Hosts with an archive are therefore the last candidates.

## Runs

Loopback, 2 units, through a Python proxy: four of five new runs left a gap of 1.5 to 2.6 s between acknowledgements,
and the fifth less than 1 s. Loopback, 40 units, five hosts on six shared cores: 3.0 s.

Five virtual machines with 8 cores and a sixth for the clients, 40 units, 20 clients at 200 requests per plant second. The
placement was a simulator-only host, two racks with a gateway and two with an archive. These are all trials that were run.

| Trial | Faults, each of 3 to 10 s | Wall, plant time | Attempts: acknowledged, refused, unknown, no reply | Quorum reads | Wait p50, p99, longest | Gaps over 1 s |
|---|---|---|---|---|---|---|
| 1 | Drawn at random: 4 power losses (1 with an empty disk), 3 partitions (1 of the simulator), 1 freeze | 125, 5.7 s | 1,177, 86, 1, 63 | 2,162 | 0.217, 0.752, 3.149 s | 1.24, **6.30**, 1.32, 1.06 |
| 2 | Drawn, weighted towards the two first candidates: 4 power losses (3 with an empty disk), 2 partitions, 1 freeze | 125, 7.5 s | 1,502, 71, 10, 226 | 2,445 | 0.158, 0.683, 5.478 s | **4.06, 3.78, 5.24, 5.44** |
| 3 | Chosen: simulator and gateway1 against the rest; empty disks of archive2, the simulator and archive1; a simulator that hears nothing; power loss of all | 140, 8.6 s | 1,634, 135, 5, 140 | 2,991 | 0.150, 1.062, 5.715 s | **4.18, 4.66, 5.71**, 1.00, **4.40** |

Bold gaps are new runs, matched to the faults by their order. The clients send 5% invalid values and some conflicting ids on
purpose, which are refused. No trial had a violation. Of 46 confirmed triggers, 227 records completed and 49 were
reported lost as `source_restarted`.

The logs show the next run agreed about 1 s after the fault, which is the failure timeout. The other 3 to 5 s were not measured
separately. They include the start of 724 processes and the warm-up of 128 cycles, which takes over 2 s at a speed of 0.056. So the
takeover gets faster with the plant, and would exceed 10 s on a network about three times as slow.
