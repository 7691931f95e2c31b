# After a flapping link, a follower refused every request

- **Found by** a model tester (the record of clients' requests).
- **How it showed.** The host had caught up, but answered "the simulator is overloaded" without end.
- **Cause.** A host forgot a forwarded request only when its replica executed that one or a later one. A replica that loaded a newer checkpoint skipped 4,096 of them, and no further one was admitted.
- **Fix.** A replica that starts drops the pending requests up to its checkpoint's sequence number.
- **Cost.** None.
- **Test.** `tests/known_bugs/fixed/test_host_refuses_all_requests_after_link_flap.py`.
