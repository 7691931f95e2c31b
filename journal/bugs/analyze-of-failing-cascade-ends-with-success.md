# `analyze` of a failing cascade ended with a success message

- **Found by** a model that tested as a user.
- **Cause.** It printed each station in turn, and no summary.
- **Fix.** The last line names the stations that are not accepted.
- **Cost.** None.
- **Test.** `fixed/test_analyze_of_failing_cascade_ends_with_success.py`.
