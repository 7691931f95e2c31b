# A study stopped extending its base case before the trip

- **Found by** a model tester (area: studies): all 64 cases had the consequence `unit`, although the unit trips at 6.9 s.
- **Cause.** The extension ended as soon as the verdict got worse, and if 16 s did not decide it, the first run replaced a later trip.
- **Fix.** It goes on until the run is decided, and otherwise keeps the shortest run with the worst verdict and consequence.
- **Cost.** Such studies run longer.
- **Test.** `test_base_case_is_extended_while_it_is_outside_and_unsettled`.
