# A long run reported that a trip had ended

- **Found by** a model tester (area: core): the `tripped` violation ended with the first window, and `recovery` was `not_judged`.
- **Cause.** A trip in a window's first row always counted as explained.
- **Fix.** The findings carry which failures were explained.
- **Cost.** None beyond that list.
- **Test.** `CarriedEvidence.KeepsAnOldTripWithinThePremise`.
