"""`peerex contingency` on small plants."""

import csv
import json
import random
import shlex
from pathlib import Path

import pytest
from browser import open_console
from program import SOURCE_DIRECTORY, run_peerex, write_scenario

PLANT = """
plant = { unit_count = 1, sensors_per_unit = 3, bridges_per_unit = 2 }
recorder = { pre_trigger_ms = 50, post_trigger_ms = 200 }
"""
# It is too weak to need more than 600 ms for its verdict.
GRID_FAULT = '[[event]]\nat_ms = 400\ntype = "grid_fault"\nduration_ms = 10\nreactance_pu = 20\n'
TRIGGER = '[[event]]\nat_ms = 400\ntype = "trigger_record"\ntarget = "u01"\n'
SLOW_BACKUP = f"""
duration_ms = 800
{PLANT}
link."u01.b2/b".delay_us = 500
failure_group = [{{ name = "<b>rack's supply", members = ["u01.c1", "?.rack1"] }},
                 {{ name = "hall duct", members = ["a.hall/up", "u01.s1"] }}]
{GRID_FAULT}{TRIGGER}"""
QUIET = f"duration_ms = 100\n{PLANT}"
SHORT_FAILURES = ("--failure-ms", 30, "--jobs", 2)


def read_study(directory):
    return json.loads(Path(directory, "contingency.json").read_text())


def read_results(directory):
    """Returns all that does not depend on the machine."""
    files = {path.relative_to(directory): path.read_text()
             for path in Path(directory).rglob("*") if path.suffix in (".toml", ".csv")}
    return read_study(directory) | {"throughput": None}, files


def repeat_run(entry, *options):
    arguments = shlex.split(entry["command"])
    run_peerex(*arguments[1:], "--jobs", 1, *options,
               expected_status={"pass": 0, "undecided": 3}.get(entry["verdict"], 1))
    report = json.loads(Path(arguments[-1], "report.json").read_text())
    assert (report["digest"], report["verdict"]) == (entry["digest"], entry["verdict"])


@pytest.fixture(scope="module")
def slow_backup_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("slow_backup")
    (directory / "scenario.toml").write_text(SLOW_BACKUP)
    run_peerex("contingency", directory / "scenario.toml", *SHORT_FAILURES, "--output", directory / "out",
               expected_status=1)
    return directory / "out"


def test_a_slow_backup_link_fails_in_exactly_the_cases_that_expose_it(slow_backup_directory):
    study = read_study(slow_backup_directory)
    assert study["verdict"] == "fail" and study["study"]["base_case"]["verdict"] == "pass"
    # 4 controllers in 3 ways; on each LAN 13 nodes, 6 uplinks and 7 switches; 2 groups.
    assert study["case_count"] == len(study["cases"]) == 3 * (12 + 2 * (13 + 6 + 7) + 2)
    # Everything on LAN A between a healthy controller and the bridge.
    exposing_targets = {"u01.b2/a", "a.u01", "a.u01/up", "a.hall", "a.hall/up", "a.room", "hall duct"}
    exposing_targets |= {name for index in range(1, 5) for name in (f"u01.c{index}/a", f"a.rack{index}",
                                                                    f"a.rack{index}/up")}
    for case in study["cases"]:
        assert case["verdict"] == ("fail" if case["target"] in exposing_targets else "pass"), case
        assert ("scenario" in case) == (case["verdict"] == "fail")
    assert {(case["moment"], case["at_ms"]) for case in study["cases"] if case["moment"] != "dump"} == {
        ("rest", 100), ("grid_fault", 405)}
    assert all(410 < case["at_ms"] < 600 for case in study["cases"] if case["moment"] == "dump")


def test_commands_and_files_repeat_cases_with_one_process_for_each_node(slow_backup_directory):
    study = read_study(slow_backup_directory)
    sampled_cases = random.Random(1).sample(study["cases"][:-6], 6)
    for entry in [study["study"]["base_case"], *sampled_cases, *study["cases"][-6::4]]:
        repeat_run(entry)
    failed = study["cases"][-1]
    run_peerex("run", slow_backup_directory / failed["scenario"], "--runtime", "inprocess", "--jobs", 1,
               "--output", "file", expected_status=1)
    assert json.loads(Path("file/report.json").read_text())["digest"] == failed["digest"]


def test_report_and_csv_rank_the_failures_first_and_colour_them(slow_backup_directory):
    study = read_study(slow_backup_directory)
    rows = list(csv.DictReader((slow_backup_directory / "contingency.csv").read_text().splitlines()))
    assert [row["verdict"] for row in rows] == sorted(case["verdict"] for case in study["cases"])
    assert all(row["command"] == study["cases"][int(row["case"])]["command"] for row in rows)
    with open_console((slow_backup_directory / "contingency.html").as_uri()) as page:
        page.wait_for_text(".banner", "FAIL", "198 of 198 cases")
        text = page.driver.execute_script("return document.querySelector('main').textContent")
        colours = page.driver.execute_script("""return Object.fromEntries([...document.querySelectorAll("svg rect")]
            .map((element) => [element.textContent.split(":")[0], element.getAttribute("fill")]))""")
        assert not page.read_texts("main b")
    assert "66 of 66 single failures" in text and study["batch"]["program_checksums"][0] in text
    assert all(case["command"] in text for case in study["cases"])
    for case in study["cases"]:
        assert (colours[case["target"]] == colours["Fail"]) == (case["verdict"] == "fail"), case


def test_shards_merge_and_resume_to_the_result_of_one_machine(slow_backup_directory):
    arguments = ("contingency", slow_backup_directory.with_name("scenario.toml"), *SHORT_FAILURES)
    for number in (1, 3):
        run_peerex(*arguments, "--shard", f"{number}/3", "--output", f"shard{number}", expected_status=1)
    assert "This is only shard 1/3" in Path("shard1/contingency.html").read_text()
    result = run_peerex("merge", "shard1", "shard3", "--output", "merged", expected_status=3)
    assert "shard 2/3 is missing" in result.stderr and "132 of 198 cases" in result.stdout
    message = run_peerex(*arguments, "--extended", "--output", "merged", "--resume", expected_status=2).stderr
    assert "--extended false instead of true" in message
    run_peerex(*arguments, "--output", "merged", "--resume", expected_status=1)
    assert read_results("merged") == read_results(slow_backup_directory)


def test_an_undecided_case_runs_longer_and_its_command_says_so():
    """A sensor that is cut off delivers its record only after the first duration."""
    scenario = write_scenario(f"duration_ms = 1000\n{PLANT}{TRIGGER}")
    run_peerex("contingency", scenario, "--at-ms", 410, "--extended", "--set", "recorder.dump_rate_mbit_s=3",
               "--shard", "1/3", "--jobs", 2, "--output", "out")
    study = read_study("out")
    [moment] = study["study"]["moments"]
    extended_cases = [case for case in study["cases"] if case["duration_ms"] > moment["duration_ms"]]
    assert 0 < len(extended_cases) < len(study["cases"]) and study["extended_durations_ns"] == []
    case = extended_cases[0]
    repeat_run(case, "--runtime", "inprocess")
    run_peerex(*shlex.split(case["command"])[1:-2], "--set", f"duration_ms={moment['duration_ms']}", "--jobs", 1,
               "--runtime", "inprocess", "--output", "short", expected_status=3)


def test_the_warning_counts_the_cases_that_the_checker_finds_beyond_the_premise():
    scenario = write_scenario(QUIET + """event = [
        { at_ms = 20, type = "pause", target = "u01.c2", duration_ms = 60 },
        { at_ms = 20, type = "link_down", target = "u01.b1/b", duration_ms = 60 }]""")
    arguments = ("contingency", scenario, "--at-ms", 30, *SHORT_FAILURES)
    warning = run_peerex(*arguments, "--list").stderr
    assert run_peerex(*arguments, "--output", "out", expected_status=1).stderr.startswith(warning)
    cases = read_study("out")["cases"]
    beyond_count = sum(case["is_beyond_premise"] for case in cases)
    assert f"own faults can put {beyond_count} of {len(cases)} cases beyond the premise" in warning
    assert 0 < beyond_count < len(cases) and "fail" not in {case["verdict"] for case in cases}


def test_pairs_are_a_sample_that_is_ranked_by_consequence():
    scenario = write_scenario(QUIET)
    arguments = ("contingency", scenario, "--pairs", "--at-ms", 20, "--set", "plant.unit_count=2", *SHORT_FAILURES,
                 "--set", "network.topology=unit-cells")
    assert "This is a sample" in run_peerex(*arguments, "--output", "out", expected_status=1).stdout
    study = read_study("out")
    failure_count = study["study"]["failure_count"]
    assert sum(case["class_size"] for case in study["cases"]) == failure_count * (failure_count - 1) // 2
    consequences = {case["target"]: case["consequence"] for case in study["cases"]}
    assert consequences["u01.b1/a+u01.b1/b"] == "bridge" and consequences["u01.b1/a+u01.b2/b"] != "unit"
    assert consequences["a.u01+b.u01"] == "unit" and consequences["a.u01+b.u02"] == "none"
    order = ["trip", "station", "unit", "bridge", "none"]
    rows = csv.DictReader(Path("out/contingency.csv").read_text().splitlines())
    ranks = [order.index(row["consequence"]) for row in rows]
    assert ranks == sorted(ranks)
    repeat_run(next(case for case in study["cases"] if case["target"] == "a.u01+b.u01"), "--runtime", "inprocess")


def test_a_breach_without_any_failure_decides_the_study_although_no_case_runs_that_long():
    scenario = write_scenario(f"duration_ms = 600\n{PLANT}" + """event = [
        { at_ms = 400, type = "link_down", target = "u01.b1/?", duration_ms = 10 }]""")
    result = run_peerex("contingency", scenario, *SHORT_FAILURES, "--shard", "1/16", "--output", "out",
                        expected_status=1)
    assert read_study("out")["verdict_counts"] == {"pass": 4}
    assert "The base case, without a failure, is outside" in result.stdout
    page = Path("out/contingency.html").read_text()
    assert "Base case: outside. 4 pass" in page and "4 of 64 cases were run" in page
    assert "no grid_fault" in result.stderr and "triggers no record" in result.stderr


def test_the_shipped_study_lists_2110_failures_at_three_moments():
    result = run_peerex("contingency", SOURCE_DIRECTORY / "scenarios/contingency.toml", "--list", "--jobs", 2)
    rows = list(csv.DictReader(result.stdout.splitlines()))
    assert len({(row["type"], row["target"], row["moment"]) for row in rows}) == len(rows) == 3 * 2110
    assert result.stderr == ""


@pytest.mark.parametrize("options, message", [
    (("--at-ms", "10,x"), '"x" is not a time'),
    (("--at-ms", "10,10"), "given twice"),
    (("--at-ms", "100"), "before the end of the run"),
    (("--at-ms", ",".join(map(str, range(99))), "--set", "plant.unit_count=40", "--extended"), "limit of 100000"),
    (("--set", "plant.station_count=2", "--set", "station_loss_ms.s2=1"), "a lost station"),
])
def test_bad_input_is_refused_before_anything_is_written(options, message):
    result = run_peerex("contingency", write_scenario(QUIET), *options, "--output", "out", expected_status=2)
    assert message in result.stderr and not Path("out").exists()


def test_force_replaces_a_study_and_keeps_the_files_of_the_user():
    arguments = ("contingency", write_scenario(QUIET), *SHORT_FAILURES, "--shard", "1/32", "--output", "out")
    Path("out").mkdir()
    Path("out/contingency.csv").write_text("mine")
    assert "contingency.csv" in run_peerex(*arguments, "--force", expected_status=2).stderr
    Path("out/contingency.csv").rename("out/mine.csv")
    run_peerex(*arguments, "--keep-all")
    Path("out/cases/0.toml").rename("out/cases/mine.toml")
    run_peerex(*arguments, "--force")
    assert [path.name for path in Path("out/cases").iterdir()] == ["mine.toml"]


def test_base_case_is_extended_while_it_is_outside_and_unsettled():
    # The run is `undecided` at 3 s, and `outside` but unsettled at 4 s. The unit trips at 6.9 s.
    rising_grid = 'event = [{ at_ms = 100, type = "grid_voltage", value_pu = 1.5, ramp_ms = 6000 }]'
    scenario = write_scenario(f"duration_ms = 3000\n{PLANT}{rising_grid}")
    run_peerex("contingency", scenario, "--at-ms", 500, "--shard", "1/16", "--jobs", 2, "--output", "study",
               expected_status=1)
    study = read_study("study")
    assert study["study"]["base_case"]["consequence"] == "trip"
    assert {case["consequence"] for case in study["cases"]} == {"trip"}


def test_dump_moment_is_in_the_burst_of_records():
    # Only the burst overloads the trunk of LAN B, and it lasts for less than a tenth of the records' transfer.
    scenario = write_scenario("""
        duration_ms = 3500
        plant.unit_count = 2
        network.priority_queues = false
        link."b.hall/up".rate_mbit_s = 250
        event = [{ at_ms = 1000, type = "trigger_record", target = "u*" }]""")
    run_peerex("contingency", scenario, "--output", "out", "--jobs", 2, expected_status=1)
    cases = json.loads(Path("out/contingency.json").read_text())["cases"]
    assert ("dump", "a.hall/up") in {(case["moment"], case["target"]) for case in cases if case["verdict"] == "fail"}
