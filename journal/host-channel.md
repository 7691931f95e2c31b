# The channel between hosts

## Problem

The first channel was UDP with a hand-written handshake and sliding window ([hosts.md](hosts.md)). It had no forward
secrecy and no congestion control, and all streams shared one queue, so a small message waited for a whole transfer. TCP
had never been measured.

## Design

- **TLS 1.3 with the plant key as an external pre-shared key**, so key files stay valid and nobody manages certificates.
  The cipher is ChaCha20-Poly1305, because AES-GCM would need key updates on a plant that runs for months.
- **Heartbeats and `realtime` frames stay datagrams**, with keys exported from the connection. At 2% loss a datagram's
  round trip has a p99 of 3 ms or is lost; over TCP it is 15 to 36 ms, which is that many cycles for every frame behind it.
  Clock samples also need timestamps that no retransmission distorts.
- **A session outlives its connections.** TCP doubles its retransmission timeout, so after a partition it would stay silent
  for up to the partition's length again. A silent connection is therefore replaced, and the chunks that the peer has not
  acknowledged are sent again. Nothing is repeated within a connection.
- **Streams take turns in chunks of 16,000 bytes.** That alone left a small message behind the megabyte in the receiver's
  socket: 3.0 to 3.4 ms on loopback. A limit of 256 KiB in flight for large messages gave 2.1 to 2.4 ms (at a lower load of
  the machine), and bounds the queue at any bottleneck. It also limits a transfer to 256 KiB for each round trip.
- **Dedicated connections** are used by one thread without a hand-over. On loopback that takes a round trip from 240 to
  90 µs.

Boost Asio was planned and not used. Its TLS stream is bound to the event loop that accepted it, whereas a dedicated
connection moves to a worker after its hello, and an epoll set keeps a closed socket for as long as a forked node holds a
copy. OpenSSL runs the handshake inside its reads and writes, so one `poll` loop without states was enough. For the forked
nodes' sake a connection ends with `shutdown`, not only `close`.

One mistake cost time: `SSL_VERIFY_PEER` on the shared context, meant to stop a client from accepting a certificate in
place of the key, made every handshake fail. It belongs on the client only.

## Measurements

`link_benchmark`, and the same program without the dedicated rows on the old channel; one second for each row, old and new
alternately, three times each. Cells give the range of the three. The two machines are 4-core virtual machines with Linux
7.3, joined by software tunnels with an MTU of 1,500. The loopback machine was shared with other work.

| | Loopback | Two machines | With 2% loss each way | With 10 ms delay each way |
|---|---|---|---|---|
| Mean round trip of 100 B in ms, old | 0.19 to 0.29 | 1.6 | 1.9 to 2.3 | 23.4 to 23.5 |
| new | 0.27 to 0.38 | 1.4 to 1.7 | 2.4 to 3.7 | 22.7 to 23.2 |
| new, dedicated | 0.09 to 0.12 | 1.4 to 1.6 | 3.0 to 3.2 | 22.9 to 23.2 |
| Of 4,000 B, old | 0.23 to 0.26 | 1.5 to 1.7 | 2.9 to 3.0 | 23.2 to 23.6 |
| new | 0.22 to 0.41 | 1.3 to 1.5 | 3.8 to 4.5 | 25.3 to 25.6 |
| new, dedicated | 0.10 to 0.13 | 1.3 to 1.5 | 4.4 to 5.0 | 23.4 to 23.9 |
| Transfer in MB/s, old | 103 to 128 | 43 to 56 | 15 to 17 | 3.7 |
| new | 352 to 357 | 64 to 100 | 38 to 48 | 10.6 to 10.7 |
| Median round trip of 100 B during it, old | 8.1 to 9.8 | 17 to 21 | 56 to 64 | 212 to 263 |
| new | 2.1 to 2.4 | 2.9 to 4.3 | 5.7 to 7.1 | 22.7 to 22.8 |

TLS is kept. It loses in one case: on a lossy path a lone request takes about 1.5 times as long on average, because the old
channel repeated a packet after two round trips and TCP waits for its minimum timeout. The figures are with that minimum
lowered to 20 ms, which needs Linux 6.15; older kernels wait 200 ms, which was not measured. The old channel is in the
history up to commit 3a18870.
