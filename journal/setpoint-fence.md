# Three votes are not enough

The starting design acknowledged a setpoint once 3 of 4 controllers had applied and synced it, and let a sole survivor
keep driving. Those two rules contradict the promise that every driving controller has an acknowledged setpoint. Cut c4
from its peers and the gateways, and cut c1 to c3 from the bridges: c4 cannot tell this from being the sole survivor, so
it drives the machine with the old setpoint while the other three acknowledge the new one. This was found by reasoning.
`BREAK_NO_WITNESS_RUN` in `spec/cycle.pml` is the starting design, and Spin refutes it in 0.01 s.

| Option | Why it lost or won |
|---|---|
| Require all four votes | One dead controller would block setpoints. |
| A controller without a peer stops | No sole survivor. |
| Wait until a majority of bridges has the version | A controller survives on 3 bridges of 8, so it would take 6 witnesses. |
| Wait for 3 consecutive witnesses | Chosen. It is the shortest set that a driving controller cannot miss. |

The fence overlaps the sync, and four votes need none. Measured at 200 requests/s: p99 is 7.7 ms with no fault, 8.1 ms
with a controller and a gateway down, and 11.0 ms with a bridge down as well, whose missing turn restarts the fence.

The fence also simplified rejoin. Every driving controller has every acknowledged version, so a joiner may drop its own
higher version on the word of one driving peer, with no expiry time and no clock.

## What the model found

| Finding | Fix |
|---|---|
| A voter restarts with an old disk and starts from a quorum of joiners, while its vote still counts. It needed the start without a standstill, which the code allowed when all four were present. | A restarted controller always waits for a standstill of at least 3 cycles. |
| A joiner that follows a peer state which is a cycle late counted it as fresh contact, and so outlived a fence by one cycle. | It follows a late peer only in cycles in which it has the witness. |
| A first attempt is refused after a concurrent retry through the other gateway was applied. | The result is `unknown` if any controller reports the request. With no answer at all no protocol can tell, so the limit is documented. |
| A vote window of 3 cycles is unsafe; 2 is safe. | None needed: the constant has no slack. |

Following a late peer was itself a fix. With a sole survivor slowed by 1,100 µs, three restarted controllers stayed
joining for ever: the witnesses showed a driver, and its states were never timely.

## Making the search finish

| Model | Result |
|---|---|
| Every rule of the code, literally, even at 2 bridges and 1-cycle limits | Stopped at 4.3 million states after 57 s |
| Exact only for the ways to drive with the old setpoint, 8 bridges | Stopped at 21 million after 99 s |
| And one shared listening counter, 4 bridges | 7.2 million, 26 s |
| And only voters wait in full | 2.1 million, 7 s; 22 million and 69 s with 8 bridges |
| And late peer states (kept) | 5.4 million, 19 s; 39 million and 171 s with 8 bridges |

Requests, retries and two gateways did not fit in the same search, so `register.pml` takes this model's result as one
atomic action. Its variant without table catch-up passed at first. With one lost disk the rule is redundant; it matters
only when disks are replaced one after another, which the model now allows.
