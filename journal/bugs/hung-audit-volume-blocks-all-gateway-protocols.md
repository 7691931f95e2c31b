# A hung audit volume blocked all protocols of a gateway

- **Found by** a model tester of the leads of a design review.
- **Symptom.** With the volume's FUSE server stopped, one request with a user's token ended that gateway's HTTP and Modbus replies.
- **Cause.** Each such request read the files on the event loop.
- **Fix.** `AuditReader` reads them in a worker thread, and only when a counter in shared memory shows a change. A request that needs a change which the disk withholds gets 503. The list of a download's files and the poll of the state file are in a worker thread too.
- **Test.** `test_audit_faults.py::test_plant_and_gateways_serve_while_the_volume_hangs` and `test_host_whose_volume_hangs_accepts_no_removed_token`.
- **Cost.** None; a request with a user's token no longer makes a system call for it.
