"""A record file that a check cannot open."""

import subprocess
from pathlib import Path

from background import read_report
from program import run_peerex, write_scenario
from running_plant import SHORT_RECORDS, SMALL_PLANT, start_plant

TRIGGER = 'event = [{at_ms = 100, type = "trigger_record", target = "u01"}]'


def preload_failing_open(patch, *options):
    subprocess.run(["cc", "-shared", "-fPIC", f'-DARMED_PATH="{Path("armed").resolve()}"', *options,
                    Path(__file__).with_name("failing_record_open.c"), "-o", "open.so"], check=True)
    Path("armed").touch()
    patch.setenv("LD_PRELOAD", str(Path("open.so").resolve()))


def test_file_that_is_deleted_while_it_is_opened_is_missing(monkeypatch):
    run_peerex("run", write_scenario("duration_ms = 1000\n" + TRIGGER), *SMALL_PLANT, *SHORT_RECORDS,
               "--runtime", "inprocess", "--output", "run")
    preload_failing_open(monkeypatch, "-DDELETES_FILE")
    assert "the .cfg file is missing" in run_peerex("check", "run", expected_status=1).stdout


def test_running_plant_repeats_a_check_that_a_read_error_ended(monkeypatch):
    preload_failing_open(monkeypatch)
    with start_plant(write_scenario(TRIGGER), *SMALL_PLANT, *SHORT_RECORDS, "--history-mib", 1,
                     "--speed", 1000) as plant:
        plant.wait_for_time(45_000)
        plant.run_command("down")
    assert "a check of the history failed, and will be repeated" in Path("plant/operator/log").read_text()
    assert read_report("plant")["metrics"]["records_complete"] == 6
