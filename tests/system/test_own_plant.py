"""A plant with mixed, rated units, governors and a recorded grid."""

import cmath
import csv
import math
import struct
from pathlib import Path

import pytest
from background import compute_inprocess_digest, read_report, wait_for_exit
from browser import open_console
from host_proxy import start_proxy
from program import SOURCE_DIRECTORY, run_peerex, write_scenario
from running_plant import start_plant

INPROCESS = ("--runtime", "inprocess", "--jobs", 1)
PROFILE = "Time (ms);Voltage (pu);Frequency (Hz)\r\n0;1,0;49,9\r\n200;1,0;49,9\r\n1200;1,005;49,89\r\n"
SCENARIO = """
duration_ms = 1500
plant.unit_count = 2
recorder = { pre_trigger_ms = 100, post_trigger_ms = 900 }
grid.profile_file = "grid.csv"
governor.enabled = true
generator = { rating_mva = 200, rated_voltage_kv = 15, parameter_spread = 0 }
unit.u02.generator = { rating_mva = 50, rated_voltage_kv = 6.3 }
"""


@pytest.fixture(autouse=True)
def write_plant_files(enter_temporary_directory):
    Path("plant_files").mkdir()
    write_scenario(SCENARIO, "plant_files/scenario.toml")
    Path("plant_files/grid.csv").write_text(PROFILE)


def export_machine(run_directory, unit):
    return list(csv.DictReader(run_peerex("export", run_directory, "machines", "--unit", unit).stdout.splitlines()))


def test_start_of_the_shipped_scenario_passes():
    scenario = SOURCE_DIRECTORY / "scenarios/wind-and-solar.toml"
    run_peerex("run", scenario, "--output", "run", "--runtime", "inprocess", "--set", "duration_ms=18000")
    report = read_report("run")
    assert len(report["units"]) == 40
    assert report["promises"]["rejoin"]["verdict"] == "pass"
    assert report["metrics"]["max_twin_deviation_pct"] < 0.05
    # The frequency has risen, so the governed units have begun to unload.
    assert report["units"]["u15"]["terminal"]["active_power_mw"]["final"] < \
        report["units"]["u15"]["terminal"]["active_power_mw"]["max"] - 1


@pytest.mark.parametrize("station_count", [1, 2])
def test_run_repeats_without_its_profile_file(station_count):
    run_peerex("run", "plant_files/scenario.toml", "--output", "run", "--jobs", 1,
               "--set", f"plant.station_count={station_count}")
    Path("plant_files/grid.csv").write_text(PROFILE.replace("49,89", "49,88"))
    assert compute_inprocess_digest("plant_files/scenario.toml") != read_report("run")["digest"]
    Path("plant_files/grid.csv").unlink()
    run_peerex("check", "run")
    assert compute_inprocess_digest("run/replay.toml") == read_report("run")["digest"]


def test_empty_profile_file_removes_a_stored_profile():
    run_peerex("run", "plant_files/scenario.toml", "--output", "run", *INPROCESS)
    for output_directory, scenario in [("original", "plant_files/scenario.toml"), ("replay", "run/replay.toml")]:
        run_peerex("run", scenario, "--output", output_directory, "--set", "grid.profile_file=", *INPROCESS)
    assert read_report("replay")["digest"] == read_report("original")["digest"] != read_report("run")["digest"]


def test_hosts_follow_the_profile_as_one_machine_does():
    write_scenario(SCENARIO.replace("grid.csv", "plant_files/grid.csv") + "plant.station_count = 2")
    with start_proxy({"upper": "stations = [1]", "lower": "stations = [2]"}) as proxy:
        with proxy.start_hosts(settings="failure_timeout_ms = 10000") as hosts:
            for host in hosts.values():
                wait_for_exit(host)
    assert read_report("upper")["digest"] == compute_inprocess_digest("scenario.toml")


def test_record_has_primary_values_and_the_grids_frequency():
    Path("plant_files/grid.csv").write_text("time_ms,frequency_hz\n0,49.5\n")
    write_scenario(SCENARIO + 'event = [{ at_ms = 200, type = "trigger_record", target = "u02" }]',
                   "plant_files/scenario.toml")
    run_peerex("run", "plant_files/scenario.toml", "--output", "run", *INPROCESS, "--set", "grid.fluctuation_pu=0")
    [path] = Path("run/nodes/archive1/records").glob("u02_s1_*.cfg")
    channels = [line.split(",") for line in path.read_text().splitlines()[2:10]]
    assert [channel[4] for channel in channels] == ["kV"] * 3 + ["kA"] * 3 + ["pu"] * 2
    rows = [[count * float(channel[5]) for count, channel in zip(row[2:], channels)]
            for row in struct.iter_unpack("<II8h", path.with_suffix(".dat").read_bytes())]
    assert sum(row[0] * row[3] + row[1] * row[4] + row[2] * row[5] for row in rows) / len(rows) == \
        pytest.approx(0.8 * 50, rel=1e-3)
    phasor_kv = sum(row[0] * cmath.exp(-2j * math.pi * 49.5 * index / 12800) for index, row in enumerate(rows))
    assert abs(phasor_kv) / len(rows) * math.sqrt(6) == pytest.approx(6.3, rel=5e-3)

    terminal = read_report("run")["units"]["u02"]["terminal"]
    assert terminal["stator_current_ka"]["base"] == pytest.approx(50 / 6.3 / math.sqrt(3))
    assert terminal["voltage_kv"]["min"] == pytest.approx(6.3, rel=1e-3)
    row = export_machine("run", "u02")[-1]
    assert (float(row["active_power_mw"]), row["grid_frequency_hz"]) == (pytest.approx(40, rel=1e-3), "49.5")
    with open_console(Path("run/report.html").resolve().as_uri()) as page:
        page.wait_for_text("tr", "u02", "HYGOV", "50 MVA, 6.3 kV", "MW", "kA")
        page.wait_for_text("figcaption", "Grid frequency")


def test_every_unit_exports_the_same_bus_voltage_whatever_its_breaker():
    run_peerex("run", "plant_files/scenario.toml", "--output", "run", *INPROCESS, "--set", "timing.stagger=false",
               "--set", "unit.u02.generator.breaker_closed=false")
    voltages_pu = [[float(row["bus_voltage_pu"]) for row in export_machine("run", unit)] for unit in ("u01", "u02")]
    assert voltages_pu[0] == pytest.approx(voltages_pu[1], abs=1e-6)

    run_peerex("run", "plant_files/scenario.toml", "--output", "idle", *INPROCESS, "--set", "timing.stagger=false",
               "--set", "generator.breaker_closed=false")
    rows = export_machine("idle", "u01")
    assert [float(rows[time_ms]["bus_voltage_pu"]) for time_ms in (0, 700, 1499)] == pytest.approx([1, 1.0025, 1.005])


def test_running_plant_shows_its_ratings_and_restarts_without_the_profile_file():
    with start_plant("plant_files/scenario.toml", "--jobs", 1) as plant:
        plant.inject_fault("trigger_record", "u02")
        record = plant.wait_for_records("u02", 1)[0]
        measurement = plant.fetch_json("units/u02")["measurement"]
        assert measurement["active_power_mw"] == pytest.approx(50 * measurement["active_power_pu"])
        assert " kV " in plant.run_command("status").stdout
        with open_console(plant.console_url) as console:
            console.wait_for_text(".unit", "u02", "kV", "MW")
            console.open_page("unit/u02")
            console.wait_for_text("#readings", "kV", "MW", "Mvar", "kA")
            console.open_page(f"waveform/{record['name']}")
            console.wait_for_text("h2", "Stator current (kA)")
        plant.run_command("down")
    Path("plant_files/grid.csv").unlink()
    with start_plant("--jobs", 1) as plant:
        plant.wait_for_time(100)
        plant.run_command("down")
        assert plant.export_table("machines", "--to-ms", 1)[0]["grid_frequency_hz"] == "49.9"
