# The first page's raw figures left out what was excused

- **Found by** a model that tested studies: "0 missed in a row" where a bridge had missed 300.
- **Cause.** The page used the judged metric. The latency had the same mistake, for a slow node's messages.
- **Fix.** Two raw metrics.
- **Cost.** Two more metrics in each report.
- **Test.** `test_first_page.py`, `fixed/test_first_page_raw_figure_hides_missed_cycles.py`.
