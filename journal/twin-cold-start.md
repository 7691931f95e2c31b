# When the twin starts

Run 5472 of campaign seed 406, a cold start of 40 units with a grid fault at 8.6 ms, left u08 0.41% from its twin.

Two of u08's controllers began to drive in cycle 6, before the fault. The bridges waited for a third command and first fired
the command of cycle 10. The twin created its regulator state at that first firing, from a sample inside the short circuit,
so its stabiliser and integrator began from other values than the unit's. The unit was right and the twin was not the same
regulator.

| Option | Result |
|---|---|
| Let two equal commands suffice for a first firing | Not built: it leaves the gap when one controller starts alone or one is wrong. |
| Let the controllers discard their state until the bridges fire | Not built: it matches the twin by regulating worse. |
| The twin's regulator starts with the first valid command at a bridge, and its output takes effect with the first firing | 0.0135% on the same run. Chosen. |

Run 50198 of seed 6001 later left a unit 0.47% from its twin. A controller whose clock was 392 µs early had only the previous
cycle's samples. It started alone, from before the fault, and the twin from inside it. The twin cannot know the age of a command
that no bridge has applied, so a booted controller with old samples now lets its peers start first.
