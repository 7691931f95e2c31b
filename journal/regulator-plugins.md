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

## Hangs

The executor never infers a failure from a timeout, so that load changes no result. A watchdog thread in the calling process keeps
that property: it counts the caller's CPU time, and polls in which the kernel shows it asleep, but not time on a run queue. A timer
signal was rejected because it would interrupt the nodes' system calls. A call costs two stores.

## Naming

The failing process writes its cause to a shared ring and exits with a status that the fork server treats as a kill. The existing
path for `kill -9` then makes the `crash` event, and only adds the cause.

`atexit` was not needed: `exit()` destroys the calling thread's `thread_local` objects first, and the watchdog is one.

## Loading

The regulator only looks a path up among the loaded libraries, and only commands load them. So a new path from a stored run or a message
to a regulator is refused by default. A forked probe loads each library first, because initialisers can crash too.

## The interface

A plug-in gets the error after the modes and limiters, not the setpoint. With the setpoint, each plug-in would have to implement five modes, soft
start and four limiters before it could pass a campaign.
