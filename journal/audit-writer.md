# Who writes and reads the audit log's files

**Problem.** Testers lost entries through a failed sync, a `down` on a full disk and a file that was damaged on one host, and stopped the plant and its gateways with a volume that hung.
The log holds the users and acknowledgements, but was written like a diagnostic: on the simulator's thread, and without a second look at the file.

The options were compared on paper; only the chosen ones were built.

## Writing

| Option | |
|---|---|
| Write on the simulator's thread, as before | A frozen volume stops the plant |
| One thread writes and syncs | A line waits for the previous sync. Its setpoint can reach the controllers' disks first, and a kill then loses the entry |
| Hold each request until its line is written | Changes the order and the expiry of requests |
| One thread writes and another syncs, and the simulator waits for the write at the end of its callback | Chosen. The wait is for the page cache, and ends after 250 ms; a write that is older than that is not awaited again. Hosts do not wait, because their replicated log has the request |

After a failed sync, the file is replaced and not overwritten. What a file system does with blocks whose first write failed is its own matter, whereas a new file has no such history. The same replacement repairs a file that differs from the memory.
Closed files are not in memory, so a host keeps their checksums and treats damage as that of a node's file. A single machine has nothing to repair them from.

## Reading

A gateway is another process. It used to read the files for each token, which was current only because the write preceded the reply.

| Option | |
|---|---|
| Read in a worker thread for each request | A thread for each request, and named users can do nothing while the volume hangs |
| The whole state in shared memory | Megabytes with many acknowledgements, copied on the simulator's thread |
| A host delays its synchronisation replies until it has written | A hung audit volume would end every read of that host |
| Four counters in shared memory | Chosen. A gateway reads only after a change. On a host it also sees a change that is applied but not yet written, and gives 503 until it is |

## Cost

Eight HTTP clients with a user's token wrote setpoints to 8 units for 5 s, with `--jobs 4 --speed 100`, on an idle machine with 32 AMD EPYC cores. The two builds ran alternately, four times each.

| | Setpoints a second | 99th percentile | CPU time |
|---|---|---|---|
| Before (1058755b) | 512 (489 to 558) | 20 to 27 ms | 30.6 s |
| After (f03b59da) | 555 (524 to 620) | 17 to 23 ms | 32.5 s |

The rates differ by less than their spread.
