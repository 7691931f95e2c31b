# Overlapping retries of a request id during its eviction give `fail` (open)

- **Found by** a model that ran random retries at the eviction boundary, in 21 of 1,078 runs. Only the verdict is wrong. Release 0.2.0 passes the test's scenario.
- **Cause** (by reading). The checker assigns attempts to bindings in the order of sending. Here the attempt that was sent first gets the new version,
  and the other the old one. Likewise, a declared retry can get the new version that a later, overlapping attempt has bound.
- **Still open.** No fix was tried. It would have to order an id's bindings by version, and still reject the old version after the new one's reply.
- **Test.** `test_overlapping_retries_that_get_the_new_and_then_the_old_version_of_an_evicted_id_are_no_breach` is expected to fail. The declared retry has no test.
