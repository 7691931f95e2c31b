# Cutting the cost of a LAN

## Problem

After the [port sweep](lan-emulation.md), the LANs were the largest cost of a one-core run, and their two threads were the
busiest of a 32-core run. Control frames make 94% of the mission's transmissions. The goal was half the cost, with the same
digest and the same network statistics.

## Changes

The counts are Cachegrind's, per unit and cycle of the steady mission on one core, for all LAN functions of both LANs.
The misses are those of a 1 MB cache. Each row includes those above it.

| Step | Instructions | Misses |
|---|---|---|
| Before | 54,300 | 411 |
| Port bundles, depth-first multicast, packet descriptors, shared stream constants | 54,500 | 371 |
| A switch's earlier arrivals forwarded on demand; 16-byte arrivals; control frames pass a port with a queue without being copied; `-march=x86-64-v2 -mprfchw` | 41,900 | 299 |
| Packets sent straight from the channels | 41,600 | 278 |

- **Port bundles.** A unit's 8 bridge ports are one virtual port while their state is the same. That leaves 129 of 157
  transmissions and 44 of 72 deliveries to compute. A property test taps every link, which disables the bundles and the
  depth-first path, and requires the same deliveries and statistics under random faults.
- **Depth-first multicast.** The first version gained nothing: 44 of 47 frames were still stored in the next switch. One
  frame left over from the previous window forced every later one into the list. Once the earlier arrivals were forwarded
  on demand, only 3 of 47 were stored.
- **Packet descriptors.** The LAN threads used to read each packet's header, and the tracker then wrote its tag into the
  same cache line. Now the header travels in the channel, and the source's worker tracks the packet.
- **Prefetching for writing.** Without `-mprfchw`, GCC compiles it as a prefetch for reading.
- **Receiving.** Deliveries for several receivers alone took `NodeTask::receive_deliveries` from 11,260 instructions to
  only 10,960, because the loops slowed the deliveries for one. A specialisation for those gave 8,690.

## Wall time

The mission ran three times with each build, alternately, on an otherwise idle 32-core AMD EPYC virtual machine. The
digest and the report's network statistics were identical.

| Runtime | Before, s | After, s |
|---|---|---|
| `inprocess --jobs 1` | 15.99, 15.15, 14.53 | 13.55, 13.76, 13.80 |
| `inprocess` | 4.68, 4.45, 4.43 | 3.80, 3.92, 3.93 |
| `lockstep --transport shm` | 19.5, 11.2, 7.3 | 10.4, 7.3, 9.2 |

The lockstep times follow the time that the virtual CPUs waited for the host, and show no gain or loss.

In the new build one LAN thread spent 647 ms on down ports, 425 ms copying deliveries into channels, 400 ms taking in
packets, 270 ms on up ports and 149 ms sorting. Prefetching each channel's free slots before the sweep then cut the
copying, relative to the down ports, from 0.55, 0.49 and 0.49 to 0.37, 0.36 and 0.35 in alternating profiles on a busy host.

## What remains

The goal was missed. A down transmission still takes about 90 instructions: 47 for the departure, the backlog and the
delay histogram, and the rest for the shaper or the delivery, and the route. Not built:

- The four racks as SIMD lanes would save an estimated quarter of the instructions, but needs a second copy of the port,
  shaper and counter logic that fits one shape of topology.
- Sweeping the up and the down ports of a LAN on separate threads adds a transfer between cores to each of about 11
  windows per cycle. It was not measured.

[A separate path](lan-fast-path.md), [two stages](lan-stages.md) and [latency records](latency-records.md) continue from here.
