# A cascade with a grid event at 0 ms got a random verdict

- **Found by** a model tester (area: core): three stations with a fault at 0 ms failed `out_of_band` in varying stations, with one digest.
- **Cause.** The checker gave the cascade's load flow only its own station's setpoints, and the load flow read beyond that vector.
- **Fix.** It passes the other stations' default setpoints too, and `select_station_setpoints` throws for a wrong count. If the load flow
  has no solution, the allowance of 1 pu now makes `voltage` undecided.
- **Cost.** A running cascade on used disks can have other setpoints in the other stations, which shifts the measured size of a switching at
  0 ms by their effect on the bus.
- **Test.** `MemoryRun.MeasuresASwitchingAtTimeZeroInEveryStationOfACascade`.
