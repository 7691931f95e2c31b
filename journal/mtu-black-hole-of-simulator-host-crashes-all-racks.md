# A tunnel's MTU on the simulator's host crashed all racks at once

Found by a model that tested the fix in `mtu-black-hole-blocks-session.md`.

## Symptom

With packets of over 1,400 bytes dropped on that one link, every rack failed in the same cycle, and `down` exited with 1.

## Cause

The hosts changed to small segments only after a step had stalled, which crashes the rack's nodes.

## Fix

Connections never use packets of over 1,280 bytes, which every tunnel that can carry IPv6 passes. A link that drops smaller ones
still crashes those racks once, and the verdict then says so.

## Cost

About a fifth more packets for large messages on an MTU of 1,500. The measured times on several machines were not repeated.

## Test

`HostNetworkTest.SegmentsFitAnMtuOf1280InBothDirections`.
