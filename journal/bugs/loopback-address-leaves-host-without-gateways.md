# With `--address 127.0.0.1` on three machines, a host served no gateway

- **Found by** a model tester (several hosts).
- **How it showed.** The commands failed on that host.
- **Cause.** Equal addresses counted as one socket, although each machine has its own loopback.
- **Fix.** A loopback address is shared only with a host whose own address belongs to this machine.
- **Cost.** None.
- **Test.** `tests/known_bugs/fixed/test_loopback_address_leaves_host_without_gateways.py`.
