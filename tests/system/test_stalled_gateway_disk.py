"""A gateway whose real disk does not complete a sync."""

import struct
from pathlib import Path

from program import build_library, run_peerex, wait_until
from running_plant import SMALL_PLANT, TIMEOUT_S, start_plant


def test_setpoint_does_not_wait_for_the_disk_of_either_gateway(monkeypatch):
    store_path = Path("plant/nodes/gateway1/versions.store").resolve()
    monkeypatch.setenv("LD_PRELOAD", build_library("hung_sync.c"))
    monkeypatch.setenv("HUNG_SYNC_MARKER", str(Path("hung").resolve()))
    monkeypatch.setenv("HUNG_SYNC_PATH", str(store_path))
    with start_plant(*SMALL_PLANT) as plant:
        wait_until(lambda: not plant.fetch_json("status", 1)["units"][1]["stale"], TIMEOUT_S)
        Path("hung").touch()
        try:
            # These are more writes than the gateway's storage queue holds.
            for index in range(300):
                status, reply = plant.send_request("units/u01/setpoint", {"value_pu": 1.001}, (index + 1) % 2)
                assert status == 200
        finally:
            Path("hung").unlink()
        wait_until(lambda: store_path.read_bytes().startswith(struct.pack("<Q", reply["version"])), TIMEOUT_S)
        plant.run_command("down")
    run_peerex("run", "plant/replay.toml", "--runtime", "inprocess", "--output", "replay")
    run_peerex("compare", "plant", "replay", "--exit-code")
