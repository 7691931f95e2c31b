# A merged campaign's report omitted the plant

- **Found by** a model that tested studies.
- **Cause.** `campaign.json` did not have the plant.
- **Fix.** It has, and every report is made from it.
- **Cost.** One more member.
- **Test.** `fixed/test_merged_campaign_report_omits_the_plant.py`.
