# A late reply stayed unknown in a long run

- **Found by** a model tester's lead (area: verdicts), and then repeated: after a pause of both gateways for 45 s, a run in windows counted 54
  unknown requests, and the whole check none.
- **Cause.** The lead-in did not count an old unanswered request, so its reply added a result without removing the unknown one. A request
  without an id that preceded the highest acknowledgement was not carried at all, so its reply was never judged.
- **Fix.** The newest 1,024 unanswered requests of each unit are carried, and count as unknown in both checks until they are answered.
- **Cost.** Up to 80 KiB more findings for each unit.
- **Test.** `Accumulation.CountsRepliesThatAreLaterThanTheLeadIn`.
