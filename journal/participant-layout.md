# The memory layout of participants and transducers

On one core, publish-subscribe was 14% of the mission, and the transducers and machines 4.4%. `perf annotate` put most of each
function on one load: 58% of `receive_frames` on the neighbour, 64% of `Publisher::write` on the flow, 68% of
`process_announcement` on the record, and 78% of `Transducer::read` on two loads of its own object. Each was in a page of its
own, so the prefetches at the start of a step missed the TLB too. The lower limit is the checksums: about 160 for each unit and
cycle, at 5 to 17 ns.

Figures are shares of all `perf` samples in the first 4.2 s of the mission (`inprocess`, one job), for three alternating runs on a
loaded machine. No change altered the digest.

| Change | Functions | Before, % | After, % |
|---|---|---|---|
| Streams, control flows and lifespans inline | `Participant` | 4.3, 4.3, 4.2 | 5.8, 6.4, 6.1 |
| The host prefetches that range before the step | `Participant` | 6.2, 5.5, 6.3 | 2.9, 2.9, 2.8 |
| | The host | 4.4, 4.6, 4.4 | 5.6, 6.7, 7.1 |
| Two comparisons for a healthy lease, and a prefetch | `LivelinessMonitor` | 1.3, 1.6, 1.6 | 0.5, 0.5, 0.5 |
| A round prefetches its records; one byte a node for the missing LANs | `Discovery` | 2.4, 2.3, 2.5 | 1.5, 1.5, 1.5 |
| A transducer of 24 bytes in its node; one noiseless waveform for a unit | Waveforms | 2.4, 2.7, 2.7 | 1.2, 1.2, 1.1 |
| The checksum starts at the aligned start of a frame | ISA-L | 4.0, 4.0, 3.6 | 4.1, 4.2, 4.3 |
| Prefetch a background flow that is due or was just written | `Publisher` | 1.7, 1.8, 1.7 | 1.1, 1.0, 1.0 |
| Gateways and archives prefetch the senders of a step's frames | `Participant` | 4.0, 3.7, 3.6 | 3.6, 3.2, 3.0 |
| Prefetch the next unit's machines | Machines | 2.1, 1.9, 1.7 | 1.3, 1.2, 1.0 |

The last three rows were measured after other modules had become faster, so their shares are of a shorter run.

The inline layout by itself was a loss, because it removed the participant's own prefetches. The aligned checksum takes 5.2
instead of 7.0 ns for an 80-byte frame in cache, but the mission shows no gain: there the checksum waits for the frame.

For the whole mission, with the other modules' changes of the same day, in seconds of samples:

| | Before | After |
|---|---|---|
| Publish-subscribe without checksums | 3.7, 4.1, 3.4 | 2.0, 1.5, 1.5 |
| Checksums, those of records included | 1.6, 1.9, 1.5 | 1.8, 1.4, 1.6 |
| Waveforms and machines | 1.7, 1.9, 1.6 | 0.7, 0.5, 0.6 |
| The run | 38.1, 44.1, 35.4 | 25.5, 22.0, 19.8 |

## The checksum's entry point

`crc32_iscsi_00` is exported by ISA-L 2.30 but not declared in its header.

| Function | 76 bytes, ns | Share of the mission, % | |
|---|---|---|---|
| `crc32_iscsi_00` | 8.5 | 5.6, 5.0, 4.8 | Kept |
| `crc32_iscsi`, the declared dispatcher | 14.8 | 6.1, 6.9, 7.2 | Alignment does not help it |
| An inline loop of `crc32` instructions | 5.6 | not built | The project takes CRC32C from a library |

The undeclared kernel was once given up, because a release of ISA-L may drop a symbol that no header declares. It came back:
such a release would fail to link, not give wrong values, and the cost was higher than the table suggests. On a loaded AMD EPYC, ISA-L's
share of the one-core mission's user time was 12.0, 11.6 and 13.6% with `crc32_iscsi`, and 6.5, 6.5 and 6.2% with the kernel
(`perf record`, alternating runs). The smaller peer state is near the dispatcher's worst length. In ns:

| Bytes | 56 | 76 | 184 | 308 |
|---|---|---|---|---|
| `crc32_iscsi` | 11.9 | 13.6 | 26.7 | 20.5 |
| The same in two calls, to avoid that length | 18.1 | 20.6 | 35.5 | 46.1 |
| `crc32_iscsi_00` | 5.5 | 6.5 | 7.9 | 15.2 |
