# A user's control law that cannot take the simulator down

## Problem

A plug-in runs in each controller and in the twin. A crash or hang must fail only its node, and be named. The twin is part of the simulator.

## The twin

The reference mission with the example in all 40 units, `--runtime inprocess --jobs 6`, on a machine with other load:

| Option | Wall time | Without a plug-in, just before |
|---|---|---|
| Call it in the simulator, and `siglongjmp` from a signal handler | Not built: `exit()` and stray writes still end the run | |
| One child process for each unit, and a round trip for each call | 46.3 s | 5.2 s |
| **One child for all units, and a round trip for each cycle** | 4.8 s | 4.1 s |

The first guess was 5 µs for a round trip. It was 100 µs, because each one woke another core. Both designs gave the same digest.

The child runs the whole regulator step on a copy of the job, so a failed job can be repeated. One repeat masks a failure that does not
depend on the inputs. More would multiply the time that a hang takes, for each of 40 units.

## After the twin has failed

At first the twin held its last command after a second failure, and only standard error said so. The checker then compared a healthy
plant with a twin that had no regulator, and the verdict was `fail`, with `twin_deviation`.

| Question | Options | Choice |
|---|---|---|
| How does the checker learn of it? | An event, as for a node: the physics has no path to the event log in `realtime`, and campaigns, cascades and `up` each inject differently. Five spare bits of the machine's row reach every runtime, and survive retention | The row. The library's path is in the scenario; the index and value of a bad state component stay on standard error |
| Which verdict? | `no_verdict` empties the whole result, and would hide the breach of `freshness` when the law also ends the four controllers | `undecided`, which any breach outranks |
| Which units? | Only the failed one, with its twin copied from the plant: its neighbours lose the excuse that a displaced unit gives them, and can `fail` wrongly | The whole station |
| What does the stopped twin do? | Holding the command drifts, and the twin's voltage closes the plant's breakers and feeds the other stations' twins | It copies the plant's machines in each cycle; the export and the charts leave it blank |

Trying other bad libraries found more wrong answers:

| Library | Before | Now |
|---|---|---|
| Calls `_exit(0)` or `quick_exit(0)` in `inprocess` | Nothing intercepted it, so the program would end with the status of a pass | The program defines `_exit` and `_Exit` itself; exit status 3 |
| Keeps its integrator in a static variable | All units' twins shared it | The twin computes each step twice and compares. A static that only `reset` writes is not found |
| Sets the rounding mode | It reached the physics in `inprocess` only | `fegetmode` and `fesetmode` around each call |
| Stores 1e300 | Finite as a double, infinite on the wire | The limit is that of `float` |
| Crashes a controller; then the run is replayed | The replay ran the step again and added a second crash event for each node, so the digest differed | The replay adopts its scripted crash |
| Fails in the twin during `commission` | Four more procedures failed, and the plug-in was not named | Exit status 3, with the cause |
| Is rebuilt before a replay | Another result, silently | Refused. The checksum is listed by path, so `--set regulator.plugin=OTHER` needs no second option |

## Hangs

The executor never infers a failure from a timeout, so that load changes no result. A watchdog thread in the calling process keeps
that property: it counts the caller's CPU time, and polls in which the kernel shows it asleep, but not time on a run queue. A timer
signal was rejected because it would interrupt the nodes' system calls. A call costs two stores.

## Naming

The failing process writes its cause to a shared ring and exits with a status that the fork server treats as a kill. The existing
path for `kill -9` then makes the `crash` event, and only adds the cause. Another host sends the cause with the failed step or, in `realtime`, with the process's change of state.

`atexit` was not needed: `exit()` destroys the calling thread's `thread_local` objects first, and the watchdog is one.

## Loading

The regulator only looks a path up among the loaded libraries, and only commands load them. So a new path from a stored run or a message
to a regulator is refused by default. A forked probe loads each library first, because initialisers can crash too.

## The interface

A plug-in gets the error after the modes and limiters, not the setpoint. With the setpoint, each plug-in would have to implement five modes, soft
start and four limiters before it could pass a campaign.
