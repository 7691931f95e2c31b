# Losing a station without a coordinator

## Problem

A host can die after its last message has reached some peers and not others. If each survivor used what it happened to
have, they would simulate different grids, and no replay could reproduce the run.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A coordinator that collects and redistributes | Its loss stops every station |
| End the lost log at the shortest copy | A survivor may already have used a later entry |
| Majority consensus on each round | A second round trip per interval, and one of two stations could not survive the other |
| End it at the longest copy, after every survivor has excluded the host and forwarded what it holds | Chosen: it costs nothing until a failure |

Without a quorum both sides of a partition carry on. That is harmless, because stations share no stored state, and each
side's `replay.toml` reproduces its own digest. A station's result is the last entry of its log, so the survivors also
agree on whether it has a verdict.

## What testing found

- 2,000 random interleavings of five hosts, with crashes and false suspicions, end in agreement. With the forwarding
  removed, both tests fail.
- The first start-up took a peer's session as final once all peers had one. A host that was restarted just before the
  last one came up was then lost at 0 ms, because its old session had not yet timed out. Hosts now wait for a "ready"
  message on each peer's newest session.

## Cases found on paper

- A host that can send but not receive would exclude its peers one by one, and the healthy ones would follow it and
  exclude each other. It now excludes all half-expired peers at once, and a host that finds itself in an exclusion
  excludes only the sender.
- A supervisor that restarts a dead host with `--force` would have erased the lost station's acknowledged data while the
  others were still running. The directory is now cleared only after every peer has accepted the host.

## Power loss on separate machines

The mission, with five stations on five virtual machines. Each loss dropped one machine's unsynced writes. The first two,
at 4,060 and 4,100 ms, came before the archives had reported any record complete, so they did not test that a reported
record is synced. The third came at 8,020 ms; the last record is complete at 4,407 ms. All 956 record files had the
SHA-256 of a run without the loss, and no acknowledged setpoint was missing from any controller's store.

The lost station's only history segment was empty afterwards. What it had acknowledged therefore had to be read from
the deterministic run without the loss, and `peerex check` on its disk gives `no_verdict`.

## Replaced

This design kept the other stations running, but the lost one had no verdict. `recomputation.md` describes its successor.
