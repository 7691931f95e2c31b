# Duplicates that overload a link

## Problem

A campaign run with 40 units failed `deadline` within the premise, with a worst latency of 586 µs. LAN B had lost a rack,
and `link_noise` on `a.rack1/up` duplicated 91% of its frames. Control frames fill 57% of that link, so the fault offered
it 109% of its rate. Duplicates join the port's own control queue and pass no meter, so the queue grew to 68 KB and held
the originals too. The first guess, that duplicates held the originals in the next switch's shaper, was wrong.

A scenario of two events with `duplicate_ratio = 1` reaches 1,409 µs.

## Options

| Option | Assessment |
|---|---|
| Let the checker treat the path as broken | It widens an allowance, and the premise says that a slow path works |
| Keep every link below half its rate | Peer states would have to shrink by a fifth, and 50 units would fail again |
| Eliminate duplicates in the switches | It protects the later links, but not the noisy one, and the nodes' own elimination would go untested |
| Bound the queue that duplicates can build | Chosen |

No plant can meet a deadline over a link that is offered more than its rate, so the fault was ill-defined there. `babble`
already has such a bound: a rate above the link's only saturates it. A port now drops a control duplicate that would wait
longer than `control_max_residence_us` behind other control frames. This changes the fault, not the plant. Runs in which
no duplicate waits that long are unchanged, and in the others the duplicates still fill the link.
