# On several hosts, no unit could be added after `down`

- **Found by** a model tester (the operator's tools).
- **How it showed.** Each host exited with "has run with other hosts, nodes or assignments".
- **Cause.** A host's directory stored a checksum of every node's host, which only the shares of release 0.3.0 need.
- **Fix.** Any other directory compares only the founders, and which roles each has.
- **Cost.** `operator/host.json` has a further checksum. A directory of release 0.4.0 gets it at its first start, which must have the old nodes.
- **Test.** `test_unit_can_be_added_after_down`.
