# The test of an alarm poll's thread failed in about 1 of 20 runs

- **Found by** a run of the whole suite: the poll had finished although its thread should have been blocked.
- **Cause,** by reading and a trace of the threads. The test blocks the gateway's next new thread. Just after the start, that can be the one that first reads the audit log.
- **Fix,** in the test: it waits for that read. Its assertions are unchanged, and 100 runs passed on a busy machine. **Cost:** none.
