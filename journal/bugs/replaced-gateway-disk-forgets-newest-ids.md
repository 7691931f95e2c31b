# After the replacement of its disk, a gateway forgot the newest ids first

- **Found by** a model tester of the limits: a retry after 15 minutes replaced 17,900 newer setpoints.
- **Cause.** The copy begins with the peer's newest records, and new ids arrive during it. The ring evicted by position, not by age.
- **Fix.** A full log replaces only a record of its oldest eighth by sequence, or an outdated one. Any other keeps its slot and gets that slot's next position. So the file's format is unchanged, and a log that 0.4.0 left out of order is safe from now on.
- **Not chosen.** Copying the oldest first leaves the ids that arrive during the nine minutes out of order.
- **Test:** `RequestIdLog.FullLogKeepsTheNewestIdsInWhateverOrderItCopiedThem`.
- **Cost.** One selection among 2,097,152 sequences, in 16 MiB, for at least 131,072 new records. The guarantee is the newest 1,835,008 records, which still exceeds 24 hours at 20 a second.
