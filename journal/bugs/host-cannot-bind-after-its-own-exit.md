# `peerex host` could not bind its port right after it had exited

- **Found by** a model that restarted hosts.
- **Symptom:** exit status 2 and "cannot bind UDP port", in 2 of 6 restarts after SIGTERM.
- **Cause:** the host's children inherit its sockets, and get their SIGKILL only when it has ended.
- **Fix:** `bind()` is repeated for up to 3 s while the address is in use. That covers a SIGKILL too, after which the host cannot wait for its children.
- **Cost:** a real conflict is reported 3 s later.
- **Test:** `test_host_waits_for_the_port_that_a_process_of_its_last_start_still_has`.
