# A killed worker is not a result

## Problem

`kill -9` on one worker made a campaign say FAIL with the cause `crash`. In a sweep the point stayed `no_verdict`, also after `--resume`,
because it counted as finished. A killed candidate of the shrinker counted as "the defect is gone", so the shrunk file depended on the kill.
Four of the six cases for those commands in `tests/system/test_killed_workers.py` fail with f9ad183. It already repeated a killed forked point, and the
shrinker's case happened to end with the same file.

## Options

| Design | Why not |
|---|---|
| Repeat every task once, and believe the second failure | Whatever killed one worker, such as a lack of memory, often kills the next. Two kills would again be the plant's result |
| Believe a failure only at the same plant time twice | The start and the check of a run have no plant time, and take a good part of a short run |
| Ask who ended the process | Chosen |

The kernel reports an error of the process itself by SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGSYS or SIGTRAP, and `abort()` by SIGABRT. Those, an exit status and a timeout
are findings the second time. Any other signal, and a timeout of a process that `waitid` shows as stopped, never is. The rule is in
`run_isolated_tasks`, so the shrinker and the base case of a contingency study have it too.

A task that needs more memory than the machine has would be repeated for ever. After 10 kills it stays unfinished, the other tasks go on, and the batch has no verdict.

A real hang now costs two timeouts. `Campaign.ShrinksARunThatCrashes` crashed by raising SIGKILL, and now calls `abort()`.

## Stored results

`--resume` repeats every stored crash and hang, and does not parse their messages. That needs no code for old files, and also helps after a
larger `--timeout-s`. With a build that still had the version and digests of f9ad183, a sweep and a campaign of that release, each with one killed worker, resumed to `pass`.
A later build refuses to resume them, like any batch of another program: a report must not mix two programs' verdicts.
