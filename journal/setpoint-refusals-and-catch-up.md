# What a refusal proves, and when a controller has caught up

## A refused request was applied

The independent check isolated gateway1, sent it request `a`, and 5 ms later sent `a` to gateway2. gateway2 acknowledged
it, and gateway1 then refused it. The client had told gateway1 that this was the first attempt. That covers the past only:
a retry can overtake the first attempt.

| Option | Why it lost or won |
|---|---|
| Never refuse for lack of a quorum | Correct, but a Modbus master could not tell "nothing was written" from "may take effect". |
| Ask the other gateway to block the id | An isolated gateway cannot ask. A later retry would have to be refused, or never be acknowledged, and both break the promise. |
| The client turns the refusal into `unknown` if it has retried | Every outside client would have to know that. |
| The client declares that an attempt is the only one | Chosen. It is true by construction if the gateway generates the id, and a scenario's client knows its own script. |

The refusal of a reused id had the same hole: one controller's entry was enough, while the other gateway could read a
quorum without that controller. It now takes three synced entries that are older than the first attempt with this value.
The checker applies a refusal to every attempt of the request, earlier or later.

## One of two concurrent attempts timed out

Run 8104 of campaign seed 406: c3 heard only gateway2 and entered version 4899 for a request. The other three entered 4896
from gateway1. gateway2 followed the highest version among the answers, which only c3 would ever vote for. It now follows
the version that most answers have. An acknowledged version is in at least two of any three answers.

## Three old disks vouched for each other

A restarted controller answered once its table had equalled two peers'. Three controllers with old disks meet that at once,
while the fourth needs up to 13 cycles to send its table. A retry in that time got a new version and replaced newer setpoints.

| Option | Why it lost or won |
|---|---|
| Match all three peers | One dead controller would block setpoints after any restart. |
| Do not drive before the table has arrived | It delays regulation for the sake of setpoints, and saves no id: if the fourth fails during the transfer, the id is gone either way. |
| Also wait for the third peer while it is heard, for at most two passes of its table | Chosen. |

The limit is needed because a peer that hears nobody never gets an equal table. Such a peer saw no mismatch and sent
nothing, so it now sends its table unprompted. Joiners exchange tables too, which starts the transfer at boot.

What remains cannot be fixed while three healthy controllers must acknowledge: three that cannot hear the fourth cannot tell
several old disks from a power loss with one old disk.

## A recovered disk stayed empty

Run 2157 of campaign seed 1101: a controller with an empty disk lost power 3 ms after that disk had stopped failing. It
repeated failed writes only every 8 cycles, so it had no store, and the unit could not start. The interval is gone. With one
write in flight at a time, a failing disk gets no more writes than a healthy one under full load.

## The two checkers disagreed about progress

In 5 of 200 random runs the independent check reported `not_acknowledged` as `outside`, and `src/checker` passed. The
controllers had no fault of their own, but other nodes' faults had stopped them. `src/checker` counts such a controller as
unhealthy in order to place the premise, and used that for progress too, which hid the breach. By the promise's words it is
healthy. Progress now uses those words, and the wider notion only decides between `fail` and `outside`.

## A gateway did not know how long a request had waited

Run 11618 of campaign seed 1333: a gateway restarted during a pause, and a retry waited 355 ms for its first step. It
inferred the wait from the gap since its previous step, and had none, so it understated the retry's age and gave an evicted
request a new version. The same inference missed the part of a backlog that one step cannot take. The host now reports the
wait, as a socket's receive timestamp would. Refusing everything in the first step was simpler, but fixes only the first case.

## A slow path counted as no path

Run 251 of campaign seed 1424: with one controller paused and one LAN down, a unit accepted no setpoint. It took another
unit's controller babbling in the setpoint class and a reboot of its rack's switch, presumably because the next shaper then
keeps a backlog. The gateway kept only each controller's latest vote, so a vote that lagged by over 2 cycles never
formed a quorum. It now keeps a lifespan of votes and falls back on earlier ones. That is as safe as delaying the faster paths.
A wider vote window was no option: the model refutes 3 cycles.
