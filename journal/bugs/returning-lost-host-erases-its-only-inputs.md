# A host that returned after `declare-lost` erased the only copy of its inputs

- **Found by** a model that tested the hosts: once the others had saved two checkpoints, the declared host joined without a message and overwrote its `replay.toml`.
- **Cause.** A replica that jumps to a truncated log adopts the sender's checksum, so nothing tied its own entries to the sender's branch.
- **Fix.** A log carries the index of every declaration that it descends from, and a replica adopts those only with the log. It refuses a log that has an unknown one at or below its last confirmed entry, unless checksums prove that entry common. An entry beyond the stored commit counts if it has a request other than a read, because the commit reaches the disk later than the acknowledgement. A host checks for that refusal again before it restores a checkpoint.
- **Rejected on paper.** Comparing the stored `gap_index`, which needs no new format. It holds only the newest declaration, and a second one is normal while the lost host is away. It is also merged from any message, before the logs are compared.
- **Cost.** `log-s1` has format version 2 [where version 1 cannot hold its state](refused-upgrade-leaves-hosts-unstartable.md). A declared host whose last write was never confirmed is refused too. So is, after a truncation, a host that was down while a fifth host completed a declaration late; an empty directory cures both.
- **Test.** `test_lost_host_keeps_its_inputs_although_the_others_have_deleted_that_part_of_the_log`, `TruncatedLogIsRefusedOnlyIfItHasBranchedOffBeforeAConfirmedEntry`, `PlantSimulation`, and the fixture `replication_version_1`.
