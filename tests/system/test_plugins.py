"""Regulator plug-ins: the example, bad libraries, failures while running, and who may load one."""

import csv
import json
import os
import shlex
import signal
import subprocess
from contextlib import suppress
from pathlib import Path

import program
import pytest
from background import MARKER_EVENT, is_process_alive, read_process_table, start_peerex, wait_for_exit, wait_for_marker
from host_proxy import start_proxy
from program import LIBRARY_DIRECTORY, SOURCE_DIRECTORY, wait_until, write_scenario
from running_plant import extract_group, start_plant

EXAMPLE = SOURCE_DIRECTORY / "examples/pid_regulator.c"
FAULTY = LIBRARY_DIRECTORY / "faulty_plugin.c"
PLANT = 'plant.unit_count = 2\nunit.u01.regulator.plugin = "law.so"\n'
STEP = '[[event]]\nat_ms = 100\ntype = "setpoint"\ntarget = "u01"\nvalue_pu = 1.008\n'
AFTER_STEP = "input->error_pu > 0.005"
CRASH = "*(volatile int*)0 = 0"


def build_plugin(source: Path, **macros: object) -> None:
    definitions = [f"-D{name}={value}" for name, value in macros.items()]
    options = ["-shared", "-fPIC", f"-I{SOURCE_DIRECTORY}/include", *definitions]
    subprocess.run(["cc", *options, source, "-o", "law.so", "-lm"], check=True)


def run_peerex(command: str, *arguments: object, expected_status: int = 0) -> subprocess.CompletedProcess[str]:
    consent = ["--allow-plugins"] if command in ["run", "up", "commission", "campaign", "sweep"] else []
    return program.run_peerex(command, *arguments, *consent, expected_status=expected_status)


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
        ("_exit(0)", "called exit()"),
        ("return NAN", "returned a command that is not finite: nan"),
        ("state[0] = 1e300; return 0", "set a state component that is not finite in single precision: state[0]"),
        ("state[1] = 1", "wrote beyond peerex_regulator_state_count: state[1] = 1"),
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
    assert read_report()["digest"] in run_peerex("run", "run/replay.toml", "--output", "replay").stdout


@pytest.mark.parametrize("fault, cause", [
    ("abort()", "crashed with SIGABRT"), ("overflow_stack(0)", "crashed with SIGSEGV"), ("exit(0)", "called exit()")])
def test_failure_in_a_thread_of_the_plugin_crashes_only_its_own_node(fault, cause):
    build_plugin(FAULTY, CONDITION=f'{AFTER_STEP} && is_process("peerex:u01.c2")', FAULT="run_faulty_thread()",
                 THREAD_FAULT=fault)
    run_step()
    [crash] = [event for event in read_report()["events"] if event["type"] == "crash"]
    assert crash["target"] == "u01.c2" and f"law.so {cause}" in crash["cause"]
    assert read_report()["digest"] in run_peerex("run", "run/replay.toml", "--output", "replay").stdout


def test_crash_of_a_controller_outside_its_plugin_gives_no_verdict():
    build_plugin(EXAMPLE)
    pause = '[[event]]\nat_ms = 5\ntype = "pause"\ntarget = "u01.c2"\nduration_ms = 3000\n'
    scenario = write_scenario("duration_ms = 4000\n" + PLANT + pause + MARKER_EVENT)
    with start_peerex("run", scenario, "--allow-plugins", "--output", "run", "--speed", 0.5) as launcher:
        # A paused node is between two steps.
        os.kill(wait_for_marker("run")["u01.c2"], signal.SIGSEGV)
        assert "ended with SIGSEGV" in wait_for_exit(launcher, 3)


@pytest.mark.parametrize("fault", [CRASH, "for (;;)"])
def test_simulator_outlives_a_failure_of_every_controller_and_the_twin(fault):
    build_plugin(FAULTY, CONDITION="input->voltage_pu < 0.9", FAULT=fault)
    grid_fault = '[[event]]\nat_ms = 100\ntype = "grid_fault"\nreactance_pu = 0.05\nduration_ms = 50\n'
    result = run_peerex("run", write_scenario("duration_ms = 1500\n" + PLANT + grid_fault), "--output", "run",
                        expected_status=1)
    assert read_report()["plant_ms"] == 1500
    assert read_report()["units"]["u02"]["promises"]["freshness"]["verdict"] == "pass"
    assert "Failed nodes: u01.c" in result.stdout
    assert "The twin stopped, because its plug-in failed: u01" in result.stdout
    assert read_report()["promises"]["voltage"]["verdict"] == "undecided"


@pytest.mark.parametrize("runtime", ["lockstep", "inprocess"])
@pytest.mark.parametrize("fault, cause", [(CRASH, "crashed with SIGSEGV"), ("raise(SIGKILL)", "lost its process")])
def test_second_failure_in_the_twin_leaves_voltage_undecided(runtime, fault, cause):
    build_plugin(FAULTY, CONDITION=f'{AFTER_STEP} && is_process("peerex:twin")', FAULT=fault)
    result = run_step("--runtime", runtime, expected_status=3)
    voltage = read_report()["promises"]["voltage"]
    assert (voltage["verdict"], voltage["violations"]) == ("undecided", [])
    assert "a plug-in stopped the twin; not judged to the end: voltage" in result.stdout
    for text in [result.stdout, run_peerex("check", "run", expected_status=3).stdout,
                 Path("run/report.json").read_text(), Path("run/report.html").read_text()]:
        assert f"law.so {cause}" in text
    assert "run longer" not in result.stdout + Path("run/junit.xml").read_text()
    rows = list(csv.DictReader(run_peerex("export", "run", "machines", "--unit", "u02").stdout.splitlines()))
    assert rows[0]["twin_voltage_pu"] != "" and rows[-1]["twin_voltage_pu"] == ""


def test_single_failure_in_the_twin_is_repeated_and_reported():
    is_first_failure = 'fopen("failed", "wx")'
    build_plugin(FAULTY, CONDITION=f'{AFTER_STEP} && is_process("peerex:twin") && {is_first_failure}', FAULT=CRASH)
    run_step("--runtime", "inprocess")
    [note] = [note for note in read_report()["notes"] if "plug-in" in note]
    assert note.startswith("The twin repeated a step") and "law.so crashed with SIGSEGV" in note
    assert read_report()["promises"]["voltage"]["verdict"] == "pass"


def test_static_variable_is_named_by_a_run_and_by_a_campaign():
    build_plugin(FAULTY, CONDITION=1, FAULT="static double sum; sum += input->error_pu; state[0] += 1e-6 * sum")
    assert "it has memory outside `state`" in run_step("--runtime", "inprocess", expected_status=3).stdout
    result = run_peerex("campaign", "--runs", 1, "--output", "campaign", "--set", "regulator.plugin=law.so",
                        "--set", "plant.unit_count=1", expected_status=1)
    assert "twin_plugin: 1 of 1 runs" in result.stdout


def test_commissioning_has_no_verdict_after_a_failure_in_the_twin():
    build_plugin(FAULTY, CONDITION=f'{AFTER_STEP} && is_process("peerex:twin")', FAULT=CRASH)
    result = run_peerex("commission", write_scenario(PLANT), "--unit", "u01", "--procedure", "on_load_step",
                        "--output", "out", expected_status=3)
    assert "in the twin, plug-in" in result.stderr


def test_replay_of_a_commissioning_run_refuses_a_changed_plugin():
    build_plugin(EXAMPLE)
    run_peerex("commission", write_scenario(PLANT), "--unit", "u01", "--procedure", "on_load_step", "--output", "out")
    build_plugin(FAULTY, CONDITION=0, FAULT=CRASH)
    result = run_peerex("run", next(Path("out").rglob("replay.toml")), "--output", "run", expected_status=2)
    assert "the library has changed" in result.stderr


def test_rounding_mode_of_a_plugin_does_not_reach_the_simulator():
    digests = set()
    for fault in ["return state[0]", "fesetround(FE_UPWARD); return state[0]"]:
        build_plugin(FAULTY, CONDITION=1, FAULT=fault)
        run_peerex("run", write_scenario("duration_ms = 300\n" + PLANT), "--output", "run", "--force",
                   "--runtime", "inprocess")
        digests.add(read_report()["digest"])
    assert len(digests) == 1


@pytest.mark.parametrize(
    "fault, cause", [(CRASH, "crashed with SIGSEGV"), ("_Exit(0)", "called exit()"), ("quick_exit(0)", "called exit()")]
)
def test_failure_has_the_same_report_in_both_runtimes(fault, cause):
    build_plugin(FAULTY, CONDITION=AFTER_STEP, FAULT=fault)
    digests = set()
    for runtime in ["inprocess", "lockstep"]:
        run_step("--runtime", runtime, expected_status=1)
        causes = [event["cause"] for event in read_report()["events"] if event["type"] == "crash"]
        assert len(causes) == 4 and all(f"law.so {cause}" in text for text in causes)
        digests.add(read_report()["digest"])
    assert len(digests) == 1


def test_replay_refuses_a_changed_library():
    build_plugin(EXAMPLE)
    run_step("--runtime", "inprocess")
    replay = ["run", "run/replay.toml", "--output", "replay", "--force", "--runtime", "inprocess"]
    assert read_report()["digest"] in run_peerex(*replay).stdout

    build_plugin(FAULTY)
    assert "the library has changed" in run_peerex(*replay, expected_status=2).stderr
    assert "expected \"any\"" in run_peerex(*replay, "--set", "plugin_checksums=all", expected_status=2).stderr
    run_peerex("check", "run")
    assert read_report()["digest"] not in run_peerex(*replay, "--set", "plugin_checksums=any").stdout
    run_peerex("run", "replay/replay.toml", "--output", "second_replay", "--runtime", "inprocess")


@pytest.mark.parametrize(
    "options", [[], pytest.param(["--runtime", "realtime", "--speed", 0.05], marks=pytest.mark.exclusive)]
)
def test_failure_on_another_host_is_in_the_report(options):
    build_plugin(FAULTY, CONDITION=f'{AFTER_STEP} && is_process("peerex:u01.c2")', FAULT=CRASH)
    write_scenario("duration_ms = 400\n" + PLANT + STEP)
    with start_proxy({"control": "stations = [1]", "rack": "racks = [2]"}) as proxy:
        with proxy.start_hosts(*options, "--allow-plugins", settings="failure_timeout_ms = 30000") as hosts:
            for host in hosts.values():
                host.communicate(timeout=600)
    report = json.loads(Path("control/report.json").read_text())
    [crash] = [event for event in report["events"] if event["type"] == "crash"]
    assert crash["target"] == "u01.c2" and crash["cause"].endswith("law.so crashed with SIGSEGV")
    assert "law.so crashed with SIGSEGV" in Path("control/report.html").read_text()


def test_only_a_scenario_on_the_command_line_loads_a_library():
    build_plugin(FAULTY, ON_LOAD='fclose(fopen("loaded", "w"))')
    run_step("--runtime", "inprocess")
    with start_plant("scenario.toml", "--allow-plugins"):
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


@pytest.mark.parametrize("command", [
    ["run", "--output", "out"], ["host", "--local", 2, "--output", "out"], ["up", "--directory", "out"],
    ["commission", "--output", "out"], ["campaign", "--runs", 1, "--output", "out"],
    ["sweep", "--vary", "seed=1,2", "--output", "out"],
    ["run", "--output", "out", "--set", "regulator.plugin=other.so"],
])
def test_a_scenario_file_alone_loads_no_library(command):
    build_plugin(FAULTY, ON_LOAD='fclose(fopen("loaded", "w"))')
    result = program.run_peerex(command[0], write_scenario(PLANT), *command[1:], expected_status=2)
    assert "law.so" in result.stderr and "--allow-plugins" in result.stderr
    assert not Path("loaded").exists()


def test_overwriting_a_loaded_library_does_not_change_the_running_law():
    build_plugin(FAULTY, CONDITION=1, FAULT=CRASH)
    other_library = Path("law.so").read_bytes()
    build_plugin(EXAMPLE)
    library = Path("law.so").read_bytes()
    with start_plant(write_scenario(PLANT), "--allow-plugins", "--jobs", 1) as plant:
        Path("law.so").write_bytes(other_library)
        plant.wait_for_time(plant.read_status()["plant_ms"] + 100)
        plant.run_command("down")
    Path("law.so").write_bytes(library)
    digest = json.loads(Path("plant/report.json").read_text())["digest"]
    assert digest in run_peerex("run", "plant/replay.toml", "--output", "replay").stdout


def test_bisection_notices_an_edit_of_its_scenario():
    build_plugin(FAULTY, CONDITION=AFTER_STEP, FAULT='rename("edited.toml", "scenario.toml")')
    text = "duration_ms = 1000\n" + PLANT + STEP.replace("100", "900")
    write_scenario("timing.stack_delay_us = 60\n" + text, "edited.toml")
    result = run_peerex("sweep", write_scenario(text), "--bisect", "timing.deadline_us=10:330", "--jobs", 16,
                        "--output", "out", expected_status=2)
    assert "changed during the sweep" in result.stderr


def test_a_library_that_the_command_line_names_needs_no_other_consent():
    build_plugin(EXAMPLE)
    scenario = write_scenario("duration_ms = 200\nplant.unit_count = 1")
    program.run_peerex("run", scenario, "--output", "run", "--set", "regulator.plugin=law.so")
    program.run_peerex("sweep", scenario, "--output", "sweep", "--vary", "regulator.plugin=law.so,./law.so")


def test_library_finds_its_dependency_through_origin():
    Path("lib").mkdir()
    helper = write_scenario("void call_helper(void) {}", "helper.c")
    subprocess.run(["cc", "-shared", "-fPIC", helper, "-o", "lib/libhelper.so"], check=True)
    subprocess.run(["cc", "-shared", "-fPIC", f"-I{SOURCE_DIRECTORY}/include", EXAMPLE, "-o", "law.so", "-lm", "-Llib",
                    "-Wl,--no-as-needed,-rpath,$ORIGIN/lib", "-lhelper"], check=True)
    with start_plant(write_scenario(PLANT), "--allow-plugins", "--jobs", 1) as plant:
        Path("law.so").write_bytes(b"")
        plant.wait_for_time(plant.read_status()["plant_ms"] + 100)
        plant.run_command("down")
    assert not list(Path().glob(".peerex*"))


def test_command_of_a_sweep_point_loads_the_plugin_of_the_scenario():
    build_plugin(EXAMPLE)
    run_peerex("sweep", write_scenario("duration_ms = 200\n" + PLANT), "--vary", "seed=1,2", "--output", "sweep")
    run_peerex("merge", "sweep", "--output", "merged")
    for directory in ["sweep", "merged"]:
        point = json.loads(Path(directory, "sweep.json").read_text())["points"][0]
        assert point["digest"] in program.run_peerex(*shlex.split(point["command"])[1:], "--force").stdout


def test_command_of_a_contingency_case_loads_the_plugin_of_the_scenario():
    build_plugin(EXAMPLE)
    run_peerex("contingency", write_scenario("duration_ms = 200\n" + PLANT), "--shard", "1/30", "--jobs", 2,
               "--allow-plugins", "--output", "out")
    case = json.loads(Path("out/contingency.json").read_text())["cases"][1]
    assert case["digest"] in program.run_peerex(*shlex.split(case["command"])[1:]).stdout


def find_twin_process(parent_id: int) -> int | None:
    for path in Path(f"/proc/{parent_id}/task").iterdir():
        with suppress(FileNotFoundError, ProcessLookupError):
            for child in (path / "children").read_text().split():
                if Path(f"/proc/{child}/comm").read_text() == "peerex:twin\n":
                    return int(child)
    return None


def test_killing_the_twin_changes_neither_verdict_nor_digest():
    build_plugin(EXAMPLE)
    with start_plant(write_scenario(PLANT), "--allow-plugins", "--jobs", 1, directory="run") as plant:
        for _ in range(3):
            plant.wait_for_time(plant.read_status()["plant_ms"] + 100)
            process_id = program.wait_until(lambda: find_twin_process(plant.process_id))
            os.kill(process_id, signal.SIGKILL)
            program.wait_until(lambda: not Path(f"/proc/{process_id}").exists())
        plant.run_command("down")
    assert read_report()["digest"] in run_peerex("run", "run/replay.toml", "--output", "replay").stdout


def test_stopped_twin_ends_with_the_launcher():
    build_plugin(EXAMPLE)
    command = [program.PROGRAM, "run", write_scenario("duration_ms = 600000\n" + PLANT + MARKER_EVENT),
               "--allow-plugins", "--output", "run", "--speed", "0.2"]
    # In a process group of its own, the orphaned twin would get SIGCONT from the kernel.
    with subprocess.Popen(command) as launcher:
        try:
            wait_for_marker("run")
            process_id = program.wait_until(lambda: find_twin_process(launcher.pid))
            os.kill(process_id, signal.SIGSTOP)
        finally:
            launcher.kill()
    try:
        program.wait_until(lambda: not is_process_alive(process_id), 30)
    except AssertionError:
        os.kill(process_id, signal.SIGKILL)
        raise


def test_station_is_recomputed_after_a_plugin_has_crashed_in_a_controller():
    build_plugin(FAULTY, CONDITION="input->voltage_pu < 0.5", FAULT="abort()")
    scenario = write_scenario("duration_ms = 3000\n" + PLANT + """event = [
      { at_ms = 200, type = "sensor_fault", target = "u01.s1", mode = "gain", gain = 0, duration_ms = 100 },
      { at_ms = 200, type = "isolate", target = "u01.c4", from = "u01.s[2-6]", duration_ms = 100 },
      { at_ms = 1000, type = "crash", target = "u02.b8" }]""")
    with start_peerex("host", scenario, "--local", 3, "--output", "hosts", "--jobs", 1, "--speed", 0.5,
                      "--allow-plugins") as launcher:
        line = next(line for line in launcher.stdout if "host host1 is process" in line)
        wait_for_marker("hosts/host1")
        os.kill(int(extract_group(r"is process (\d+)", line)), signal.SIGKILL)
        launcher.communicate(timeout=600)
    [report] = [json.loads(path.read_text()) for path in Path("hosts").glob("*/report.json")]
    assert report["verdict"] == "pass" and "recomputation" in report


def test_recomputation_is_repeated_if_one_of_its_nodes_is_killed():
    build_plugin(EXAMPLE)
    scenario = write_scenario("""duration_ms = 4000
        plant = {unit_count = 1, station_count = 2}
        regulator.plugin = "law.so"
        event = [{at_ms = 3000, type = "crash", target = "s1.u01.b8"}]""")

    def read_nodes():
        return read_process_table("run/stations/s1")

    with start_peerex("run", scenario, "--output", "run", "--jobs", 1, "--speed", 1, "--allow-plugins") as launcher:
        wait_until(lambda: "u01.s5" in read_nodes() and "u01.b8" not in read_nodes(), timeout_s=300)
        os.kill(read_process_table("run")["s1"], signal.SIGKILL)
        wait_until(lambda: "u01.b8" in read_nodes())
        os.kill(read_nodes()["u01.s5"], signal.SIGKILL)
        summary = wait_for_exit(launcher)
    assert "; recomputed" in summary and json.loads(Path("run/report.json").read_text())["runtime"] == "lockstep"


@pytest.mark.parametrize("assignment", ["regulator.plugin=law.so", 'regulator={plugin="law.so"}'])
def test_plant_starts_again_with_a_plugin_that_only_an_override_names(assignment):
    build_plugin(EXAMPLE)
    for _ in range(2):
        with start_plant("--set", "plant.unit_count=1", "--set", assignment) as plant:
            assert "acknowledged" in plant.run_command("setpoint", "u01", 1.001).stdout
