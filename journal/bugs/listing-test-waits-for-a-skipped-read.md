# A test of shared listings hung once the index was cached

- **Found by** a run of the whole suite, in which one test never ended.
- **Cause.** The test blocks until the gateway reads an index a second time. The gateway now skips that read if the file is unchanged, which depended on timing.
- **Fix,** in the test: it changes the file during the first read, so the second is needed. Its assertions are unchanged. **Cost:** none.
