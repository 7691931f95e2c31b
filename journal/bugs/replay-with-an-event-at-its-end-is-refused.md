# A run's own `replay.toml` was refused if a node was killed in its last cycle

- **Found by** the script of [the same symptom in an earlier release](kill-in-last-cycle-gives-no-verdict.md). [Refusing an event at the end](event-at-duration-is-ignored-and-passes.md) caused it, and no release has it.
- **Cause.** A run dates such a kill at `duration_ms`. Replay files of 0.4.0 can also have a scripted event there.
- **Fix.** A file of that name may have an event at its end. It has no other mark, and earlier ones must keep opening.
- **Test:** `test_replay_file_may_have_an_event_at_the_end`.
- **Cost.** None known; not timed.
