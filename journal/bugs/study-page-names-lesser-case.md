# A study's first page named a lesser case, and no trip

- **Found by** a model that read reports in a browser: 16,000 breaches where the worst case had 31,992 and seven cases tripped.
- **Cause.** All breached counts have the margin -100%, and the shortest name won the tie.
- **Fix.** The higher count wins, and the banner counts the trips.
- **Cost.** None.
- **Test.** `fixed/test_study_page_names_lesser_case.py`, `test_study_names_its_trips_on_the_first_page`.
