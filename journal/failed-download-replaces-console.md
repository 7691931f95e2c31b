# A failed download replaced the console with raw JSON

**Found by** a model that tested the pages in a browser, and again by one that audited the fixes.

**Symptom.** With both `.dat` copies damaged and the row still Complete, "Download .dat" left the console for the API's error document.

**Cause.** The links were plain, so the browser navigated to any response that was no attachment. A `download` attribute alone is no fix,
because browsers ignore it for another origin. The link to the alarm reports therefore navigated too, after a failover.

**Fix.** `download.js` fetches the file of each download link and then saves it. A failure is shown in the header until the next download
or page.

**Cost.** The browser holds the file in memory, and shows no progress until all of it has arrived. A download fails after 10 minutes.

**Test.** `test_failed_download_shows_its_error_in_the_console` and `test_alarm_download_uses_the_other_gateway_and_reports_a_stopped_plant`
in `tests/system/test_known_console_bugs.py`.
