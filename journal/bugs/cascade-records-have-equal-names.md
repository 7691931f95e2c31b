# The stations of a cascade gave their records the same names

- **Found by** a model that downloaded the first record of each station. The `.cfg` files were identical, and the second download stopped with "File exists".
- **Cause.** A record's name has only its unit, sensor and cycle, and the station in its `.cfg` is always `peerex`.
- **Fix.** In a cascade, a gateway lists `s2_u07_s1_CYCLE`, and gives that `.cfg` the station `peerex s2`. The stored files are unchanged: their directory names the station.
- **Cost.** The listed names change. The former ones still give the stored files.
- **Test.** `test_clients_operate_both_stations_and_each_run_replays_to_its_digest`.
