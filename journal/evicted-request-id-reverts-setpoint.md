# A retry after 16,384 other ids replaced a newer setpoint

**Found by** a model that tested the setpoint promises under load.

**Symptom.** A client retried an id that the gateway had generated, after 16,500 other ids for the unit. The retry got a new,
highest version.

**Cause.** An evicted binding leaves no trace, and the id said nothing about its age, so the gateway took it for new.

**Fix.** The ids of the gateway and of `peerex setpoint` name the unit's version when they were generated. Each controller reports
the lowest version of its full table. If no vote shows a binding and that version has reached the id's, the result is
`request_id_expired`. Both versions travel in 32 bits that were padding. The checker no longer treats such an id as new after its
eviction. An id of any other form still counts as new: a bounded store cannot tell all the arbitrary strings that it has seen from
those that it has not, so it would have to refuse new ids or grow without limit. A client can use the generated form for its own
ids.

**Rejected.** A time in the id: versions can run ahead of every clock, so a time cannot be compared with them.

**Cost.** Generated ids have another form. No frame or stored format changes its size.

**Test.** `tests/control_protocol/request_id_test.cpp` and `tests/system/test_expired_request_ids.py`.
