# The first page listed a trip's collapse as an exception

- **Found by** a model that read reports in a browser: 93.7% beside "0 excused".
- **Cause.** The exception showed the largest voltage error, excused or not.
- **Fix.** It shows the largest excused excursion.
- **Cost.** One more metric.
- **Test.** `fixed/test_first_page_lists_trip_as_exception.py`.
