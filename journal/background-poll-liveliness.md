# Liveliness and discovery with a longer background poll

## Problem

Three constants assumed that a frame outside the control class arrives within 2 cycles: the age up to which it renews a short
lease (3), the probes before a death (8), and discovery's round trip (4). With `timing.background_poll_us` at 2,875 it takes 4, and a round trip up to 8.

## Options

| Option | Assessment |
|---|---|
| Keep the constants | No run failed, which was not the guess. But at 2,875 most announcements count as too old, and of 8 probes only the first one or two can be answered in time, so one lost frame could cause a false death |
| Derive all three from the transit time | Chosen. At 350 and 875 nothing changes |
| Also date a renewal back by the poll | Not needed: a dead controller's last frame then delays its death by the poll, but the worst case stays below 20 cycles |
| More probes for the lease of 14 cycles too | Its node sends in every cycle and needs no probe, and it would be suspected after 2 silent cycles |

Rejoining needed no change. It uses only control frames; after a restart it waits for discovery, which adds 2 to 10 of its 100 cycles.

## Results

Each column has the mission, 1,500 campaign runs (seed 901), and 1,038 runs that end a cut, pause, crash or switch reboot at a random instant near the
end of a lease. At 350 and 875 the campaigns, and at 350 the sweep, ran before the change, which leaves those values as they were.

| `background_poll_us` | 350 | 875 | 1,875 | 2,875 |
|---|---|---|---|---|
| False deaths, and breaches of `rejoin` | 0 | 0 | 0 | 0 |
| Slowest declaration of a death, in cycles (limit 20) | 15 | 16 | 17 | 18 |
| The same with the old constants | 15 | 16 | 17 | 15, because replies were ignored |
| Slowest rejoin in the campaign, in cycles (limit 100 after a restart) | 11 | 13 | 15 | 21 |
| Rediscovery by 724 nodes after `b.room` returns, in ms | 33.5 | 35.1 | 37.1 | 39.1 |
