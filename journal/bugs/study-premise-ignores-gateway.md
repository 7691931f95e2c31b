# A study's case was `outside`, but not marked as beyond the premise

- **Found by** a model that tested the core, in joint control with one gateway.
- **Cause.** The mark came from each unit's premise, which does not include joint control's need for a gateway.
- **Fix.** A voltage breach that the checker puts beyond the premise sets it too. The forecast before the cases still does not know that need, so it gives no warning.
- **Cost.** None.
- **Test.** `fixed/test_study_premise_ignores_joint_gateway.py`.
