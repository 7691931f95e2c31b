# Defects that took about 300,000 runs to appear

Each has a scenario of the same name in `tests/campaign/regressions`.

| Scenario | Cause | Fix |
|---|---|---|
| `three_early_clocks_hide_the_drivers` | Three controllers ran 1.3 cycles early, so the bridges rejected their commands and the fourth saw a standstill. It started with a command of 0.263 against their 0.307 | A driving state from the future defers a start like a late one. Deferring only in the step that received it moved the breach by 4 cycles |
| `cached_state_counts_twice` | The cache of early states also returned a state from two cycles before, which passed as a late peer | It returns only the previous cycle's states |
| `bridge_boots_during_an_outage` | A bridge that had never fired still waited for three commands long after its boot | The wait ends with its 100 cycles to restart |
| `suspects_return_with_the_trunk` | With 40 units, observers declared nodes dead for 1 ms just after a trunk returned. Queued replies are the likely cause; that was not traced | A suspect's return restarts the probing of the others, for at most one further lease. Controllers and sensors keep their short lease |
| `wiped_controller_copies_a_losing_entry` | Overlapping attempts gave a request two versions, and one controller kept the loser. A wiped controller copied that. The two others had lost in a reboot the knowledge that theirs was confirmed, so the tie went to the higher version | An entry copied before catching up is provisional, and does not count in the first 10 cycles of a dispute |

Never counting provisional entries was rejected, because it can deadlock four restarted controllers. If a holder of the
acknowledged version stays away for those 10 cycles, the others cannot tell which of the two versions it was. The next
campaign found that case (`wiped_controller_decides_a_tie`), in which the retry replaced a newer request. The wiped
controller now sides with the lower version. At worst a retry then reports a lower version than its first reply, and changes
nothing. [Reserved versions](reserved-versions.md) corrects both rules.
