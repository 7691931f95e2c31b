"""Exit statuses, shared options and the commands that only read or write scenario files."""

import subprocess
from pathlib import Path

import pytest
from program import MISSION, PROGRAM, run_peerex, write_scenario


def test_version_names_the_program():
    assert run_peerex("--version").stdout.startswith("peerex 0.")


@pytest.mark.parametrize("arguments, expected_message", [
    ([], "a subcommand is required"),
    (["shwo"], "shwo"),
    (["show"], "SCENARIO is required"),
    (["show", "absent.toml"], "cannot read absent.toml: No such file"),
    (["show", "."], "Is a directory"),
    (["show", "/dev/null"], "the scenario is empty"),
    (["show", MISSION, "--set", "plant_file=/dev/null"], "the file is empty"),
    (["show", "/dev/zero"], "exceeds the limit of 128 MiB"),
    (["show", MISSION, "--set", "plant_file=/dev/zero"], "exceeds the limit of 32 MiB"),
    (["show", MISSION, "--seed", "-1"], "expected an integer from 0"),
    (["show", MISSION, "--set", "network.shaping"], "expected section.key=value"),
    (["show", MISSION, "--set", "network.shapng=false"], 'did you mean "shaping"?'),
])
def test_bad_input_gives_status_2(arguments, expected_message):
    assert expected_message in run_peerex(*arguments, expected_status=2).stderr


def test_options_may_precede_the_scenario():
    output = run_peerex("show", "--seed", 7, "--set", "duration_ms=20", MISSION).stdout
    assert output.startswith("duration_ms = 20\nseed = 7\n")


def test_plant_file_is_relative_to_the_scenario_and_is_overridden_by_it():
    Path("study").mkdir()
    write_scenario("[plant]\nunit_count = 3\nfrequency_hz = 60\n", "study/own.plant.toml")
    scenario = write_scenario('plant_file = "own.plant.toml"\nplant.unit_count = 2\n', "study/scenario.toml")
    assert "unit_count = 2\nfrequency_hz = 60\n" in run_peerex("show", scenario).stdout


@pytest.mark.parametrize("options, expected_path", [([], "inputs/disks"), (["--set", "initial_state=other"], "other")])
def test_show_prints_the_absolute_path_of_the_initial_state(options, expected_path):
    Path("inputs").mkdir()
    Path("inputs/scenario.toml").write_text('initial_state = "disks"')
    output = run_peerex("show", "inputs/scenario.toml", *options).stdout
    assert f'initial_state = "{Path.cwd() / expected_path}"\n' in output


def test_error_in_the_plant_file_names_that_file():
    write_scenario("[plant]\nunit_count = 0\n", "own.plant.toml")
    result = run_peerex("show", MISSION, "--set", "plant_file=own.plant.toml", expected_status=2)
    assert "own.plant.toml:2: plant.unit_count = 0: out of range" in result.stderr


def test_init_writes_a_valid_scenario():
    run_peerex("init")
    assert "[[event]]" in run_peerex("show", "scenario.toml").stdout


def test_failed_write_leaves_no_truncated_file():
    script = 'trap "" XFSZ; ulimit -f 0; exec "$0" init'
    result = subprocess.run(["sh", "-c", script, PROGRAM], capture_output=True, text=True)
    assert result.returncode == 2 and not Path("scenario.toml").exists()
    assert "cannot write scenario.toml" in result.stderr
    run_peerex("init")


def test_init_does_not_overwrite():
    path = write_scenario("seed = 9\n")
    assert "File exists" in run_peerex("init", path, expected_status=2).stderr
    assert path.read_text() == "seed = 9\n"
