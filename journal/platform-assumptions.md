# Platform assumptions

The code's use of the kernel was read against the Linux manual pages (6.03), and its use of Beast 1.81 and libmodbus
3.1.6 was tested with raw sockets. Then an ordinary user followed docs/operating.md on a plant of two units. The tests
are in `tests/system/test_platform.py`, `test_gateway_protocols.py` and `test_plant_lifecycle.py`. Eight of them were
run on the earlier program, and failed; the UDP hangs and the early `down` were reproduced separately.

## Mismatches

| Assumption | What holds | Effect | Change |
|---|---|---|---|
| A failed `sendto` is a lost datagram | With `IP_PMTUDISC_DO`, every datagram above the MTU fails (ip(7)) | With a loopback MTU of 1,500, or with the interface down, a UDP run retransmitted until it was killed | `EMSGSIZE` enables fragmentation; other permanent errors end the run |
| Request ids need no sync | The controllers sync the setpoint, so it can outlive its id | After a power loss, a retry could be refused, or replace newer setpoints | One `fdatasync` for each cycle that has requests, before the next step |
| A rename or a `mkdir` is durable | Only once its directory is synced (fsync(2)) | The id file, or a new plant's whole directory, could vanish | Both are synced |
| What a node reads at boot is on the disk | After SIGKILL it can be in the page cache only | The next run could confirm unsynced data | `up` calls `syncfs` after a run without a verdict |
| `open` applies its mode | Only to a file that it creates | A leftover `token.tmp` made the token world-readable | The temporary file is removed, and created with `O_EXCL` |
| `waitpid` gives a status | Not if the caller ignored SIGCHLD (wait(2)) | `up` exited with 0 after a failed start | `main` restores the default |
| Descriptors 0 to 2 are open, and no others | The caller decides | With standard input closed, detaching closed the plant's lock, so no command found the plant | `main` opens `/dev/null` on closed ones; `up` closes the others |
| A dead gateway's port stays free | Any user can bind it | That listener would receive the token from the console and the CLI | The launcher holds the port with `SO_REUSEPORT`, without listening |
| Beast handles `Expect: 100-continue` and the response's version | Both are left to the application | No interim response; no `Connection: keep-alive` for HTTP/1.0 | Both are sent |
| `modbus_reply_exception` sets bit 7 | It adds 128, so function 131 is answered as function 3 | A refusal looked like data | Such a frame closes the connection |

The sync tests read the order of system calls from `strace`. No real power loss was tested, and the wall time that the
added sync costs was not measured; it takes no plant time.

For the ports, the other option was a listener that the launcher owns. Clients would then wait for their timeout on a
dead gateway, where now they are refused at once and fail over.

## Found by operating the plant

- **`down` before a scheduled event gave no verdict.** `replay.toml` dropped scripted events after the end, which
  shifted the indices by which the history names the others, and it kept injected ones, which the loader refused.
  Dropping both kinds would shift the indices too, so the file keeps all of them, under `stopped_early`.
- `down` exited with 0 for a plant that had been killed, and the next `up` erased the log with the cause. It now exits
  with 3, and each run moves the log to `operator/previous`, so the log no longer grows from run to run.
- Nothing ended a fault without a duration, or restarted a killed node. `peerex clear` writes the duration into the
  event's own entry in `replay.toml`, so the replay and the checker need no new event type.

## Read and left unchanged

- **Failed syncs.** The archive never repeats a failed sync; it fetches the rows again. `sync_file_range` only starts
  write-back, and nothing counts on it for durability.
- **Signals.** `PR_SET_PDEATHSIG` follows the parent *thread*, which the supervisor's contract states, and each child
  checks `getppid` afterwards. Nodes are forked by single-threaded servers. Sends on connected sockets use
  `MSG_NOSIGNAL`. A receive with `SO_RCVTIMEO` is not restarted after a signal, and its loop uses the clock. `down`
  uses a socket and a lock, never a stored process id.
- **`sendmmsg`** can send part of a batch; the loop continues after the last datagram that was sent.
- **libmodbus** sleeps before it refuses an invalid count, so counts are validated before `modbus_reply`.
- **COMTRADE.** The date order, time code, quality code, leap second code, line ends and integer limits agree with the
  source of the python-comtrade reader. That reader was not run, and the standard's full text was not read.
- A restart with fewer units, and then with the earlier number, kept the absent unit's setpoint and records.
