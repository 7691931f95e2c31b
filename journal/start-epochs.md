# Start rules: the model's drift, and epochs

## Drift

`spec/start.pml` and `Replica` differed in two ways.

| Rule | Code | Model |
|---|---|---|
| With two bridges, or late outputs, a start has more than one cycle to be heard | Yes | Only for the peer. The joiner's start always failed in the next cycle |
| With old samples and no state, a start waits a second round | Yes | No |

The second was harmless. The first hid a defect: the code counted a failure only in the cycle after the start, so a slower one
cleared the count, and with all four present the controller started again at once, for ever. Its trace with two bridges was
`..DD.DD.DD.DD.`, where `D` is a driving cycle. Each start that a peer sees restarts that peer's round, so this is the livelock that the retry
limit exists to prevent. It needs commands to be lost while probes arrive, and no campaign had reported it.

With the rule added, the model violates "after two failures it leaves a whole round" after 7,255 states with two bridges, and after 20,378 with four
(late outputs). That variant is now `BREAK_SLOW_FAILURE_RETRIES_FOREVER`. A slow failure now always requires a new round: `..DD...DD...DD`.
It gets no immediate retry, because the controller did not watch for late states while it drove.

| Search | States | Time |
|---|---|---|
| 4 bridges | 23,801 | 6 s |
| 2 bridges, old samples | 12,579 | 5 s |
| 4 bridges, old samples | 83,553 | 38 s, so it is not in the tests |

## Would epochs remove the rules for late and early states?

The idea: each start takes a number above every one that it has seen, bridges obey the highest, and a controller that sees a higher
one stops. Two lineages of state would then never meet in one vote, so a start beside a late peer would seem harmless.

The trial removed the four rules (late, old, future and replaced states) from the model, and stopped the peer as soon as it got the starter's state.
It had 4 bridges, and checked one property at a time.

| Property | Today's rules | Epochs |
|---|---|---|
| No start beside a driving peer whose state has just arrived | Holds | Violated after 417 states |
| Any other overlap has one of the three stated causes | Holds | Violated after 420 |
| No start beside a peer whose command a bridge reported in the last round | Holds | Violated after 455 |

Epochs decide who wins after two have started. The promise is about something else: a controller does not drive until it has matched
its peers' state. Under epochs the winner is the newcomer, whose state is the older one, so the kick that the promise forbids would be
certain instead of outvoted. `three_early_clocks_hide_the_drivers` is an example of what the removed rules stop. Epochs would also add a field to three control frames, and bridges that
restart would have to learn the highest. Not adopted.
