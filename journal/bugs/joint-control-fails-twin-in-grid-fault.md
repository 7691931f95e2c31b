# In joint control, a grid fault took a faultless plant over 0.2% from its twin

- **Found by** a model that ran random scenarios: 0.242% after a line reclosed onto a fault, and 0.025% with the fault 5 ms later.
- **Cause.** A defect of the control law. An order computed in a short circuit has a loading of about 1 pu. After the fault it drove the references the wrong way at their full rate, until the next order, whose time depends on the statuses' phases.
- **Fix.** The gateways, and the twin's coordinator through the same class, keep the loading from before the fault until 500 cycles after it. The checker is unchanged.
- **Options,** on 500 random reclosings onto a fault, with two units and one or two gateways:

| Order in a fault | Runs over 0.1% | Over 0.2% | Worst |
|---|---|---|---|
| Computed as always | 48 | 11 | 0.337% |
| The last loading, while the voltage is low | 18 | 2 | 0.212% |
| The loading of at least 100 cycles earlier, until 500 cycles after | 4 | 0 | 0.154% |

  The last loading could have the fault's first statuses, and the voltage crosses the threshold again in the first swing. On 500 new seeds, the runs over 0.2% fell from 5 to 0, and the worst from 0.311% to 0.119%.
  Giving the twin the gateways' phases was not built: a restart or the loss of one gateway changes them.
- **Cost.** The sharing and a reactive power target resume 500 cycles later after a fault. Runs with joint control and such a fault have new digests.
- **Test:** `test_joint_control_fails_twin_without_equipment_fault.py` in `tests/known_bugs/fixed`.
