# A window waived the twin after a harmless double fault

- **Found by** a model tester (area: core): a run that fails `twin_deviation` passed in windows, if two controllers had paused 41 s earlier.
- **Cause.** A window has no earlier controller rows, so every earlier breach of the premise counted as one in which nobody drove.
- **Fix.** The findings carry the control losses, those without a driving controller, the displacements and the start of unequal heat ([the
  design](../continuing-the-voltage-check.md)).
- **Cost.** `findings.cbor` has more lists.
- **Test.** `CarriedEvidence.ComparesWithTheTwinAfterAnOldDoubleFaultWithoutAnEffect`, and `WindowedCheck`.
