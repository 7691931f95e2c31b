# Cache and TLB misses around a step

## Problem

On one core a unit's cycle took 156,000 instructions, about 12 µs of work, yet 30 to 70 µs. Cachegrind counted 1,184 misses
of a 1 MB cache and, with lines of 4,096 bytes as a model of a 512-entry TLB, 160 page misses. A cycle touches 3 MB, so
nothing stays cached from one cycle to the next. On the virtual machines used, a cache miss cost 200 ns and a TLB miss about
300 ns more. A test loop with 16 prefetches in a row hid all but 10 and 50 ns of them.

## Method

The machine was loaded, and equal runs differed by a factor of two. So the variants ran at the same time on one core,
where they share the noise, and their user times were compared. That resolves about 2%. Each figure is the range of four
such rounds on the mission's first 0.9 to 2 s, against the variant without the change. Memory was contended, so a quiet
machine gains less. No change altered the digest.

## Changes

| Change | Time relative to before |
|---|---|
| Keep the prefetches that GCC had deleted | 0.93 to 0.95 |
| Allocate the nodes from one pool | 0.96 (ratio of the medians) |
| Prefetch the first line of every node of a batch in one loop | 0.96 (ratio of the medians) |
| Prefetch the packet arena ahead of its writes | 0.98 (ratio of the medians) |
| One list of due frames for a unit's nodes of one role, with staged prefetches of deliveries and step inputs | 0.92 to 0.96 |
| Four history streams share a buffer, and their rows join the staged prefetches | 0.89 to 0.99 |
| Controllers and bridges state their hot size, instead of 384 bytes | 0.89 (ratio of the medians) |
| Prefetch sensors' rings, background payloads and a batch's first node | 0.92 to 0.96 |

The pool, the loop and the arena first measured 0.98 to 1.03, and were nearly dropped. The stall had only moved to the
history's stores, although those were prefetched. The disassembly showed that they were not: GCC infers that a function
with no effect but `__builtin_prefetch` is pure, and deletes its calls. `core/prefetch.h` now prevents that.

## What gained nothing

| Change | Result |
|---|---|
| Batches of 16 or 64 steps instead of 32 | 0.97 to 1.03 |
| Windows of 180, 100 and 50 µs, so that a packet is read while it is cached | 1.06, 1.10 and 1.17: each window has a fixed cost |
| Prefetching two nodes ahead, or with the non-temporal hint | No different from one node ahead |
| Huge pages for `malloc` | User time 0.62 to 0.77 on 1.2 s, which was an artefact: the first touches had moved to system time. With both, 1.01 to 1.02 on the whole mission |

Whole mission on a quiet machine, six runs each, all with the same digest:

| Build | Wall time | Median |
|---|---|---|
| GCC 12, `-O3` | 14.8 to 18.1 s | 15.3 s |
| With profile-guided and link-time optimisation, trained on the mission | 13.7 to 17.8 s | 14.6 s |
| Clang 16 with ThinLTO | 13.3 to 20.5 s | 14.4 s |

Neither was adopted. A profile doubles the build and tunes it to one scenario, and a second compiler is a large dependency,
each for about 5%.

## A second search

The same method, on 1.5 s of the mission's plant without events, in four to six rounds. The profile is flat: outside the
simulator's engine no function has more than 4%.

| Change | Result | Kept |
|---|---|---|
| The history's byte planes are split and joined in one vectorised pass | A block of 512 rows encodes in 8.7 instead of 9.7 µs, and decodes in 4.6 instead of 6.6 µs | Yes |
| A bridge stores a command from its fields, instead of copying a temporary | That stall was 30% of `BridgeNode::step`, and is gone | Yes |
| These two and the unrolled checksum | User time 0.97 to 0.99 | |
| A gateway counts each link's paths only when a node's reachability changes | 0.58% of the mission's samples before, and 0.33% after (one run each) | Yes |
| Link-time optimisation | User time 0.98 to 1.01. It found two classes named `FaultSchedule`, which broke the one-definition rule | No |
| Vector loops instead of `rep stos` and `rep movs` in the controller and the bridge (`-mmemset-strategy`, `-mmemcpy-strategy`) | CPU time 0.97 to 0.99, but clang-tidy rejects the flags | No |
| Decoding peer states in place, to avoid those instructions | 0.99 to 1.00 | No |
| `[[gnu::hot]]` on the 43 functions of an ordinary step | A controller's step touches 11 code pages instead of 20, a bridge's 7 instead of 11, and a sensor's 5 instead of 9. With 76 processes on one core, CPU time was 0.975 to 1.002 | No |
