# Joint control reported a voltage error of 0.00%

- **Found by** a model tester (area: user): the first page had 0.00% and no exception for a dip of 11.6%.
- **Cause.** In these modes the envelope's target is the voltage itself, and the figure was taken from it.
- **Fix.** The figure and the excursions measure the bus against its target, or else the terminal voltage against `reference_pu`. Both are
  columns of `export machines`. Messages call the end of the range the nearest valid setpoint.
- **Cost.** Reports of such runs have other figures, and list excursions.
- **Test.** `JointControl.ReportsTheErrorOfTheBusAndListsItsExcuse`.
