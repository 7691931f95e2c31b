# Other distributions, CPUs and limits

## Problem

The package list named `libboost1.81-dev`. It conflicts with Debian 12's `libboost-dev`, which is 1.74, and Debian 13 does not
have it. The program had only ever been built on one machine.

## Boost

| Option | Result |
|---|---|
| Let apt remove `libboost-dev` | Removes a user's package, and whatever depends on it |
| Unpack 1.81 into the build directory | A second installer, for one distribution |
| A URI library in place of Boost.URL | One more run-time dependency, for a path and a query |
| **Compile with 1.74 too** | Three changes, below |

- Boost.URL parsed request targets. 35 lines with `boost::split` and `unhex` replace it, under the existing raw-socket tests.
- `awaitable_operators` raced a descriptor against a timer. The timer's handler now closes the descriptor.
- Beast 1.74 needs `BOOST_BEAST_USE_STD_STRING_VIEW`, on which 1.81 prints a deprecation note, so CMake sets it by version. It
  also forces `<utility>`, which `asio/awaitable.hpp` of 1.74 does not include.

A line of a package list can name a glob of substitutes, so a machine that has 1.81 keeps it.

## What was run

Each root was made with `debootstrap --variant=minbase`, and had a fresh clone.

| System | Run | Result |
|---|---|---|
| Debian 12 with `libboost-dev` | `make run` | Eight passes |
| Debian 13, GCC 14.2 | `make run`; 1,225 CTest tests | Eight passes, with Debian 12's digest; no failure |
| A second Debian 13 root, with only the package | The mission | Eight passes |
| arm64, cross-compiled with GCC 12, under qemu-user 7.2 | `starter.toml` in `inprocess`, and in `lockstep` with `unix` and `shm` | The digest of x86-64 in all three; 9, 37 and 36 s |

Two guesses were wrong. GCC 14 needed no change; the missing include that had stopped it was gone. And neither another C library
nor another architecture changed a digest. qemu on x86-64 does not reorder memory accesses as an arm64 CPU does, so the lock-free
queues are untested there.

The tests of the whole program needed changes on Debian 13: pymodbus 3.8 takes `port` and `count` only as keywords, and Wireshark
4.4 silently ignores Lua scripts for root, so the tests run `tshark` as an ordinary user. The dissector itself works under Lua 5.4.
Then 518 passed, 11 that need namespaces were skipped in the chroot, and the `exclusive` ones were not run. One more timed out because
the background shell ignored SIGINT, and passed in the foreground. `slurmd` 24.11 outlived SIGTERM and hung the session, so the tests kill it.

## The process limit

The first change was only a message for `EAGAIN`, and it passed tests at limits of 1 and 25. Running every limit from 1 up to
success, as an ordinary user in a user namespace, showed that the limits just below success behaved otherwise:

| Where the thread was refused | Before | Now |
|---|---|---|
| The second or a later worker | The run hung: the constructor threw, and its members joined workers that nobody had told to end | The message, and status 3 |
| A disk thread that starts another | `std::terminate` | The existing threads do the work |
| A write-back thread | By reading: it would count as an error of the node's disk | The file's sync does the work |

In `realtime`, a few limits just below success print the message and still give a verdict. That was left.

## The CPU

The check is a constructor of priority 101 in a file that is compiled for plain x86-64, because other static initialisers run
before `main`. qemu's model Penryn is refused, and Nehalem gives the native digest although it has no `PREFETCHW`.

## The manual of f4528c2

Its commands were run with the new program, on scenarios and directories that the released program had written: a mission,
`realtime` and cold runs, a cascade, a campaign, commissioning, and a plant directory both stopped and copied while it ran.
Exit statuses, options, all eleven tables cell by cell, the keys of every JSON file and HTTP response, and the metric names were
compared with the released program's. No stored run lost a row or changed its verdict. What differed is in the changelog.
