# A report's tables sorted margins as text

- **Found by** a model that read reports in a browser.
- **Cause.** Only a cell that was nothing but a number counted as one.
- **Fix.** A cell sorts by the number with which it begins.
- **Cost.** None.
- **Test.** `fixed/test_ranking_sorts_margins_as_text.py`.
