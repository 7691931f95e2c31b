# With fast polls, a valid retry in a joint mode timed out

- **Found by** a model that ran random scenarios: 2 of about 300.
- **Cause.** The wait of up to 60 cycles for statuses was part of the binding, whose timeout is 40 cycles with such polls.
- **Fix.** That binding also gets what the read has left of its time. The sum, which a conditional setpoint waits out, is unchanged.
- **Cost.** None.
- **Test.** `test_station_retry_times_out_with_fast_polls.py` in `tests/known_bugs/fixed`.
