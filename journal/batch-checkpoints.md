# Shards, resuming and merging

## Problem

A campaign on several machines was divided by hand with `--first-run`, and its parts were added up by a script. An interrupted
campaign kept nothing. Sweeps need the same, and a merge must never pass without all of its parts.

## One document as report, checkpoint and input of the merge

| Option | Why not, or why |
|---|---|
| A log with one checksummed line for each run | An outcome has about 2.5 kB, so 200,000 runs leave 500 MB. It needs a rule for a torn last line, and is a second format beside the report |
| A file for each run | The same size, and a sync for each run |
| **Replace `campaign.json` or `sweep.json` every 2 s** | The size does not grow with a campaign. A synced file and a rename have no torn state |

That needs sums that do not depend on order, because runs end in any order and a checkpoint cannot wait for a slow one. Counts add up;
a tie between maxima goes to the lowest run; and the listed failures are the lowest runs of each cause. The same function then adds one run,
or a whole shard. A merge that lacks shards is by construction a checkpoint, so `--resume` completes it without further code.

Scenario files are synced before the document that names them. A failure that a lower run displaces is deleted only after the next save.
A failure that has not been shrunk keeps its unit and time in the document, since the shrinker starts from them.

## What makes a shard foreign

Comparing the options is not enough: the scenario's file, a plug-in or the program can differ between machines. A hash of the executable
would refuse two builds of one source, and the version alone would accept two different commits. The definition therefore has the digest of a
60 ms run, and a checksum of the first schedule or of the first and last point. That catches another C library, generator or regulator.
It misses a change that only a longer run shows, and one in the checker alone.

## Consecutive ranges

Dealing runs in turn looked more even. But even runs stay within the premise, and the last two of every 16 are up to 12 s longer, so with 16 shards two
would get all the long runs. Consecutive ranges also keep the points that share a beginning together.

## Sixteen machines

A default campaign of 32,000 runs with seed 1901 ran in 16 shards on 2-core virtual machines, and whole on an 8-core one. Shard 7 lost power after about
78 s, which dropped its unsynced writes. Its directory then held a valid document of 77.4 s and 712 runs, and it resumed 7.8 s after that save. The merged
`campaign.json` had the checksum of the single machine's.

| Unit-seconds a second | |
|---|---|
| Sum of the machines' rates in a campaign of 398 runs just before | 739 |
| Sum of the shards' rates, the outage included | 833 |
| The whole campaign, over the time of its slowest shard | 605 |

The shards share nothing, so dividing costs no rate. But they took 148 to 337 s, although their work differed by only 5% from the mean: the machines
were that unequal. The whole thus ran at 82% of the first sum and 73% of the second, and the target of 90% is missed on such machines. Equal shards cannot do
better. A batch system that hands out more shards than machines can, so the manual's example does that; I did not measure it.
