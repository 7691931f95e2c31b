# A backup of a running plant omitted the units that its run left out

- **Found by** a model tester of the operator's tools: the restored unit had no setpoint.
- **Cause.** It took only the checkpoint's disks, which are those of the present layout.
- **Fix.** Both kinds of backup add every other entry of `nodes/`. A host takes them from the run's initial state, which every host has.
- **Test:** `test_backup_of_a_running_plant_has_the_units_that_its_run_leaves_out` in `test_backup_content.py`.
- **Cost.** None.
