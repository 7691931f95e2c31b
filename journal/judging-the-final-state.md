# Judging the state that a plant approaches

A model tester found four runs that passed, and then tripped or slipped poles with no further event. In each, the last second was within every
band, but a slow state had not settled: a reloading turbine, a governor, a free rotor or a relay's timer.

| Option | For | Against |
|---|---|---|
| An open question while any slow state moves | Simple | A reload takes 90 s, and a governor under a frequency profile never rests, so healthy runs would be `undecided` |
| Continue the twin without events | Exact | Minutes of plant time for every run, and `peerex check` has only the history |
| Judge the equilibrium that the plant approaches | The stability test already solves it | Says nothing about the way there |

The third was chosen; the others were rejected by reasoning and not built. The equilibrium has the load that each turbine approaches, and the
exciters' biases of the initial operating point. It must be stable, also with the limiters that act in it, within the regulated quantity's band, and
clear of both protections.

Two hazards lie on the way there, so the last rows decide them: a protection that has picked up, and an unloaded rotor that accelerates at a constant
field current. These questions and those about the equilibrium's band and protections are not permanent, so a study extends its base case to find the breach.

The model still turns at rated speed, and a stable thermal overload still passes.
