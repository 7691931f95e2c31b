# A link that dropped large packets hung the plant, or all its setpoints

Found by a model that tested runs on several hosts.

## Symptom

With packets of over 1,400 bytes dropped for a gateway's host, plant time stood still. For the simulator's host, every setpoint
got 504. No host counted as failed.

## Cause

A large message blocked its session. Each new connection passed its handshake, counted as a sign of life, and stalled at the
same chunk. The simulator's wait for a command had no limit.

## Fix

After two quick replacements of a session's connection, or one stalled step, later connections to that host use segments of 536
bytes, so the link works. Failing the host instead was rejected: the simulator's host would keep a majority and lose both
gateways.

For a filter that even small segments do not pass, a wait for a command ends after five quick replacements. That host then
fails, and its rejoin is delayed as in `mtu-black-hole-of-one-rack-stops-plant.md`. Such a filter on the simulator's own host
causes no takeover.

## Cost

The connections of that pair of hosts need up to three times as many packets until one of them restarts.

## Test

The first two tests of `tests/system/test_distributed_links.py`, whose proxy stalls a connection by its segment size.
