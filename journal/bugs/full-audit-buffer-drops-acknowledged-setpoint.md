# A full buffer dropped the audit entries of acknowledged setpoints

- **Found by** a model that listed the known bugs. On a full volume, 4,400 forbidden requests filled the buffer; the next setpoint was acknowledged and had no entry.
- **Cause.** Beyond 12 MiB the log dropped any line, while the requests went on.
- **Fix.** Refusals get only 8 MiB of the buffer. At 12 MiB, a setpoint, fault, cancellation, acknowledgement or return to a snapshot is refused before it has an effect. The results of accepted attempts, and changes of users, are always kept.
- **Cost.** Availability: after about 30,000 setpoints on a disk that refuses the log, the plant takes no change until the disk recovers.
- **Test.** `test_changes_are_refused_while_the_buffer_is_full`, `test_refused_requests_leave_room_for_changes_in_the_buffer`, and `AuditLogTest.FullBufferOmitsRefusalsAndThenHasNoRoomButLosesNoChange`.

**What remains,** with no test: on one machine, a power loss can lose the entry of a change that no client was told of, because the attempt does not wait for its sync. Holding each request until then was not built.
With a limit on that wait the gap stays, and without one a hung volume ends all setpoints at once, which was [an earlier bug](stalled-audit-volume-stops-plant.md).
