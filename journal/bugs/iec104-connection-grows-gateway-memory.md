# An IEC 104 connection without setpoints grew the gateway's memory

- **Found by** a model that watched a gateway with 400 masters: 1 MiB in every 15 s.
- **Cause.** `ArrivalClock` releases its samples when it dates a request, and the server dated only setpoints.
- **Fix.** It dates every frame, as the HTTP and Modbus servers do. The growth is 4 KiB.
- **Cost.** Two system calls for each frame.
- **Test.** `tests/known_bugs/fixed/test_iec104_connection_grows_gateway_memory.py`.
