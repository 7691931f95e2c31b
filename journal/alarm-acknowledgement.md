# What an acknowledgement covers, and which rows fold

**Problem.** In an operator's trial, an alarm of 180 ms was gone before the console's next poll, and "Record lost" pushed the first cause off the screen within seconds.

## The mark

A mark is not stored. It is computed from the alarm log, which both gateways already have, and the acknowledgements in [the audit log](audit-log.md). So a gateway that was down needs no catching up of its own, and no frame was added.

| An acknowledgement is | Against it |
|---|---|
| A flag that a raise clears | Each gateway would clear it when its own copy of the raise arrives, so they disagree after one was down |
| One time for all alarms | A node that was cut off delivers its alarms later, with their earlier times, and they would count as seen |
| A time for each condition | As the single time, but only within one condition. An observer whose clock is an hour ahead would hide that condition for an hour |
| A time and a count of occurrences for each condition | Release 0.4.0. The count is that of one gateway's log, so an incomplete log [revoked earlier acknowledgements](bugs/acknowledgement-revokes-earlier-ones.md) |
| Ranges of time, each with a count | Two gateways that acknowledge overlapping ranges leave a surplus, which hides a late occurrence |
| The intervals of the reports of each occurrence | Chosen, although each file's header can have 123,000 of them. A merge patch is then a union. An interval, because two logs can have different first reports |

The oldest are removed once the alarm log must have dropped them, except each condition's last of the newest run, which can still be active.

## What an occurrence is

A rebooted gateway reports a link that is still down as a new row, which must not mark an acknowledged alarm again. But a node that loses power clears nothing, so a row can also follow an end that no row shows.

| A row continues an occurrence | |
|---|---|
| Unless every earlier observer is among its own | Release 0.4.0. It [hid a new alarm](bugs/new-alarm-is-shown-as-acknowledged.md) |
| Unless the others were declared dead or have logged another incarnation | Built first, and failed the case that had shown the bug: a restart of 13 ms left no row at all |
| If the gateways log each restart | Changes the nodes, and the log would no longer equal the history's table |
| Only on evidence | Chosen |

The evidence is that another observer has the alarm now, or has logged something later in the same incarnation. Without that, the row's observers must have had a reason to repeat a report, which is an earlier report or a death,
and the other observer must have a later end: its own repetition, a death, or the end of the run. The evidence can change later, so an acknowledgement covers all rows of its occurrence and not only the first.

## Folding

The console folded rows of one moment, from the newest 2,000 that it had fetched. That cannot bring back a cause that 2,000 later rows have displaced, so the gateway now filters and folds the whole log.
A full disk in 5 units gives 128 rows, and 8 folded ones.

Folding every kind across subjects for 10 minutes would turn five separate deaths in an exercise into one row, and lose their order. So only the alarms of low priority fold that way. Others fold if they are simultaneous, or repeat for the same subjects.
`log` keeps one row for each change by default, because clients of earlier releases read it so.

The first layout had the list and the log side by side. With priorities, times of day and buttons, a row took up to 12 lines at 1,366 pixels, so they are now one above the other.
