"""Which alarm changes the gateways' disks have after power losses and replaced disks."""

import csv
import struct
from pathlib import Path

import pytest

from program import run_peerex, write_scenario

SLOT = struct.Struct("<qqIHxxQHBB12x")
NODE_DEAD = 0
KNOWN_BUG = [pytest.mark.known_bug, pytest.mark.xfail(strict=True, reason="journal/bugs/alarm-changes-are-lost.md")]


def is_death_stored(events):
    """Runs `events` after u01.c1 is declared dead at 314 ms. Returns whether a gateway's disk has that change."""
    scenario = write_scenario(f"""duration_ms = 1500
        plant.unit_count = 1
        event = [{{ at_ms = 300, type = "pause", target = "u01.c1", duration_ms = 30 }}, {events}]""")
    run_peerex("run", scenario, "--runtime", "inprocess", "--output", "run", expected_status=1)
    rows = csv.DictReader(run_peerex("export", "run", "alarms").stdout.splitlines())
    assert any(row["alarm"] == "node_dead" and 310_000 < float(row["time_us"]) < 316_000 for row in rows)
    slots = b"".join(path.read_bytes() for path in Path("run/nodes").glob("gateway?/alarms-*.events"))
    return any(alarm == NODE_DEAD and is_active and 310e6 < time_ns < 316e6
               for _, time_ns, _, _, _, _, alarm, is_active in SLOT.iter_unpack(slots))


@pytest.mark.parametrize("power_loss_ms", [320, pytest.param(316, marks=KNOWN_BUG)])
def test_change_survives_a_power_loss_of_all_nodes(power_loss_ms):
    assert is_death_stored(f'{{ at_ms = {power_loss_ms}, type = "crash", target = ["u01.*", "gateway?", "archive?"], '
                           'duration_ms = 50 }')


@pytest.mark.parametrize("second_replacement_ms", [1100, pytest.param(705, marks=KNOWN_BUG)])
def test_change_survives_the_replacement_of_both_disks_after_its_observers_have_restarted(second_replacement_ms):
    assert is_death_stored(f"""{{ at_ms = 500, type = "crash", target = "u01.*", duration_ms = 5 }},
        {{ at_ms = 700, type = "crash", target = "gateway1", disk = "empty", duration_ms = 5 }},
        {{ at_ms = {second_replacement_ms}, type = "crash", target = "gateway2", disk = "empty", duration_ms = 5 }}""")
