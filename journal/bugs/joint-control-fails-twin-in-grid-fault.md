# In joint control, a grid fault can take a faultless plant over 0.2% from its twin (open)

- **Found by** a model that ran random scenarios: 0.242% and a false `fail` after a line reclosed onto a fault, and 0.025% with the fault 5 ms later. 1 of 618 such runs failed.
- **Cause.** A defect of the control law. An order computed in a short circuit has a loading of about 1 pu. After the fault it drives the references the wrong way at their full rate, until the next order, whose time depends on the statuses' phases.
- **Attempt: commit 4146d0d8, whose hold was reverted.** The gateways and the twin's coordinator kept the loading from before the fault. On 500 random reclosings onto a fault, with two units and one or two gateways:

| Order in a fault | Runs over 0.1% | Over 0.2% | Worst |
|---|---|---|---|
| Computed as always | 48 | 11 | 0.337% |
| The last loading, while the voltage is low | 18 | 2 | 0.212% |
| The loading of at least 100 cycles earlier, until 500 cycles after | 4 | 0 | 0.154% |

  On 500 new seeds, the runs over 0.2% fell from 5 to 0.
- **Why it was reverted.** A model tester found false `fail`s that the hold caused: 0.434% instead of 0.014% when a gateway boots in a fault, and 0.226% instead of 0.088% after six faults of 37 ms.
  A new target 60 to 260 ms before one fault failed 6 of 46 runs, by up to 0.495% instead of 0.021%: some held orders had the old target. A paused or isolated gateway failed 1 of 17.
  A gateway that has just booted has no loading to hold. Whether a gateway sees a short fault, and when its hold ends, probably depend on the phases too.
  The same random runs of 6 s on both programs, with two equal units, two gateways and a reactive power target, 38 of each kind (over 0.1%, over 0.2%, worst):

| Grid faults | Without the hold | With the hold |
|---|---|---|
| One | 0, 0, 0.039% | 0, 0, 0.010% |
| One, and a gateway's crash of 250 ms near it | 0, 0, 0.050% | 6, 2, 0.305% |
| 2 to 6, of 20 to 80 ms | 1, 0, 0.129% | 6, 2, 0.247% |
| A reclosing onto a fault | 1, 0, 0.110% | 2, 1, 0.342% |

  The hold failed 5 of these 152 runs, against 0, and with more ordinary triggers than the bug's. The sample is small, and the first table shows that the hold does help in its own runs.
- **Not tried.** A lower rank for a gateway that has just booted would address only the second row. Giving the twin the gateways' phases fails when a restart changes them.
  A hold in the controllers, which measure in every cycle, would depend on no status's phase and on no gateway's boot.
- **Tests** in `tests/known_bugs`: `deterministic/test_joint_control_fails_twin_without_equipment_fault.py` is expected to fail.
  `fixed/test_gateway_boot_in_grid_fault_fails_twin.py`, `fixed/test_new_target_before_grid_fault_fails_twin.py` and `fixed/test_repeated_grid_faults_fail_twin.py` fail with the hold.
