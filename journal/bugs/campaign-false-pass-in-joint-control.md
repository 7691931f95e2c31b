# A campaign reported `false_pass` for a healthy plant in joint control

- **Found by** a model that ran campaigns on its own plants, in 1 of 1,200 runs.
- **Cause.** The campaign's second test compared the unit with its twin, which follows another ramp after faults beyond the premise.
- **Fix.** It compares the bus voltage or the station's reactive power with the newest target that a bridge has applied, within the same bands as for one unit.
- **Cost.** None.
- **Test:** `test_campaign_reports_false_pass_in_joint_control.py` in `tests/known_bugs/fixed`.
