"""Regulator plug-ins: the example, bad libraries, failures while running, and who may load one."""

import json
import subprocess
from pathlib import Path

import pytest
from program import SOURCE_DIRECTORY, run_peerex, write_scenario
from running_plant import start_plant

EXAMPLE = SOURCE_DIRECTORY / "examples/pid_regulator.c"
FAULTY = SOURCE_DIRECTORY / "tests/system/faulty_plugin.c"
PLANT = 'plant.unit_count = 2\nunit.u01.regulator.plugin = "law.so"\n'
STEP = '[[event]]\nat_ms = 100\ntype = "setpoint"\ntarget = "u01"\nvalue_pu = 1.008\n'
AFTER_STEP = "input->error_pu > 0.005"
CRASH = "*(volatile int*)0 = 0"


def build_plugin(source: Path, **macros: object) -> None:
    definitions = [f"-D{name}={value}" for name, value in macros.items()]
    options = ["-shared", "-fPIC", f"-I{SOURCE_DIRECTORY}/include", *definitions]
    subprocess.run(["cc", *options, source, "-o", "law.so"], check=True)


def run_step(*options: object, expected_status: int = 0) -> subprocess.CompletedProcess[str]:
    scenario = write_scenario("duration_ms = 1500\n" + PLANT + STEP)
    return run_peerex("run", scenario, "--output", "run", "--force", *options, expected_status=expected_status)


def read_report() -> dict:
    return json.loads(Path("run/report.json").read_text())


def test_example_rejoins_with_one_digest_in_both_runtimes():
    build_plugin(EXAMPLE)
    crash = '[[event]]\nat_ms = 120\ntype = "crash"\ntarget = "u01.c2"\nduration_ms = 20\n'
    scenario = write_scenario("duration_ms = 1500\n" + PLANT + STEP + crash)
    digests = set()
    for runtime in ["lockstep", "inprocess"]:
        run_peerex("run", scenario, "--output", "run", "--force", "--runtime", runtime)
        assert read_report()["promises"]["rejoin"]["verdict"] == "pass"
        digests.add(read_report()["digest"])
    assert len(digests) == 1


def test_badly_tuned_example_fails():
    build_plugin(EXAMPLE)
    tuning = ["--set", "regulator.plugin_p1=1", "--set", "regulator.plugin_p2=300", "--set", "duration_ms=8000"]
    run_step("--runtime", "inprocess", *tuning, expected_status=1)
    assert read_report()["units"]["u01"]["promises"]["voltage"]["verdict"] == "fail"


def test_path_is_relative_to_the_file_that_names_it():
    build_plugin(EXAMPLE)
    Path("plants").mkdir()
    Path("law.so").rename("plants/law.so")
    Path("plants/my.plant.toml").write_text(PLANT)
    run_peerex("run", write_scenario('plant_file = "plants/my.plant.toml"'), "--output", "run")
    run_peerex("run", "run/replay.toml", "--output", "replay")


@pytest.mark.parametrize(
    "macros, message",
    [
        ({"VERSION": 2}, "peerex_regulator_version is 2, but this peerex has interface version 1"),
        ({"peerex_regulator_step": "step"}, "does not export peerex_regulator_step"),
        ({"peerex_regulator_version": "version"}, "does not export peerex_regulator_version"),
        ({"STATE_COUNT": 19}, "peerex_regulator_state_count is 19; expected at most 18"),
        ({"STATE_COUNT": 7}, "unit u01: the exciter needs 7 components of the replicated state, but the stabiliser"),
        ({"ON_LOAD": CRASH}, "crashed with SIGSEGV while it was being loaded"),
        ({"ON_LOAD": "exit(0)"}, "called exit() while it was being loaded"),
        ({"ON_LOAD": "void undefined(void); undefined()"}, "undefined symbol: undefined"),
    ],
)
def test_unusable_library_is_bad_input(macros, message):
    build_plugin(FAULTY, **macros)
    assert message in run_step(expected_status=2).stderr


def test_file_that_is_no_library_is_bad_input():
    assert "law.so\": no such file" in run_step(expected_status=2).stderr
    Path("law.so").write_text(EXAMPLE.read_text())
    assert "not a loadable shared library" in run_step(expected_status=2).stderr


@pytest.mark.parametrize(
    "fault, cause",
    [
        (CRASH, "crashed with SIGSEGV"),
        ("abort()", "crashed with SIGABRT"),
        ("overflow_stack(0)", "crashed with SIGSEGV"),
        ("exit(0)", "called exit()"),
        ("for (;;)", "hung: one call computed"),
        ("for (;;) pause()", "hung: one call was blocked"),
        ("return NAN", "returned the command nan"),
        ("state[0] = INFINITY; return 0", "set state[0] to inf"),
        ("state[1] = 1", "wrote state[1], but peerex_regulator_state_count is 1"),
    ],
)
def test_failure_crashes_only_its_own_node(fault, cause):
    build_plugin(FAULTY, CONDITION=f'{AFTER_STEP} && is_process("peerex:u01.c2")', FAULT=fault)
    result = run_step()
    [crash] = [event for event in read_report()["events"] if event["type"] == "crash"]
    assert crash["target"] == "u01.c2"
    assert f"law.so {cause}" in crash["cause"]
    assert "Failed nodes: u01.c2" in result.stdout
    assert crash["cause"] in run_peerex("check", "run").stdout


@pytest.mark.parametrize("fault", [CRASH, "for (;;)"])
def test_simulator_outlives_a_failure_of_every_controller_and_the_twin(fault):
    build_plugin(FAULTY, CONDITION=AFTER_STEP, FAULT=fault)
    result = run_step(expected_status=1)
    assert read_report()["plant_ms"] == 1500
    assert read_report()["units"]["u02"]["promises"]["freshness"]["verdict"] == "pass"
    assert "Failed nodes: u01.c" in result.stdout


def test_twin_holds_its_command_after_a_second_failure():
    build_plugin(FAULTY, CONDITION=f'{AFTER_STEP} && is_process("peerex:twin")', FAULT=CRASH)
    result = run_step(expected_status=1)
    assert result.stderr.count("the twin of u01: plug-in") == 2
    assert "the last command is held" in result.stderr


def test_failure_in_one_process_gives_no_verdict():
    build_plugin(FAULTY, CONDITION=AFTER_STEP, FAULT=CRASH)
    assert "law.so crashed with SIGSEGV" in run_step("--runtime", "inprocess", expected_status=3).stderr


def test_only_a_scenario_on_the_command_line_loads_a_library():
    build_plugin(FAULTY, ON_LOAD='fclose(fopen("loaded", "w"))')
    run_step("--runtime", "inprocess")
    with start_plant("scenario.toml"):
        run_peerex("down", "--directory", "plant")
    settings = ["--set", "regulator.plugin=law.so", "--set", "plant.unit_count=1"]
    run_peerex("campaign", "--runs", 2, "--output", "campaign", *settings)
    run_peerex("sweep", "scenario.toml", "--vary", "regulator.plugin_p1=1,2", "--output", "sweep")
    Path("loaded").unlink()

    for directory in ["campaign", "sweep"]:
        run_peerex("merge", directory, "--output", f"merged_{directory}")
    run_peerex("check", "run")
    run_peerex("export", "run", "machines")
    run_peerex("compare", "run", "run")
    run_peerex("analyze", "scenario.toml")
    result = run_peerex("up", "--directory", "plant", expected_status=2)
    assert "only a scenario on the command line may load a plug-in" in result.stderr
    assert not Path("loaded").exists()


def test_a_sweep_loads_the_plugin_of_each_point_and_survives_its_crash():
    build_plugin(FAULTY, CONDITION=AFTER_STEP, FAULT=CRASH)
    Path("law.so").rename("faulty.so")
    build_plugin(EXAMPLE)
    scenario = write_scenario("duration_ms = 1500\n" + PLANT + STEP)
    run_peerex("sweep", scenario, "--vary", "unit.u01.regulator.plugin=law.so,faulty.so,./law.so", "--jobs", 2,
               "--vary", "event.1.at_ms=100,101", "--output", "out", expected_status=3)
    points = json.loads(Path("out/sweep.json").read_text())["points"]
    assert [point["verdict"] for point in points] == 2 * ["pass"] + 2 * ["no_verdict"] + 2 * ["pass"]
    assert all("crashed" in point["findings"][0] for point in points[2:4])
    run_step("--runtime", "inprocess", "--set", "event.1.at_ms=101")
    assert read_report()["digest"] == points[1]["digest"]
