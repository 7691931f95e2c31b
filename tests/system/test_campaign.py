"""`peerex campaign` from outside."""

import json
import signal
import tomllib
from pathlib import Path

import pytest
from background import is_process_alive, start_peerex
from program import SOURCE_DIRECTORY, run_peerex, wait_until


def read_campaign(directory):
    return json.loads(Path(directory, "campaign.json").read_text())


def list_children(process_id):
    return Path(f"/proc/{process_id}/task/{process_id}/children").read_text().split()


def test_seeded_campaign_covers_every_event_type_and_breaches_nothing():
    result = run_peerex("campaign", "--runs", 96, "--seed", 1, "--output", "out")
    assert "\nNO FAILURE: 0 of 96 runs failed" in result.stdout
    assert {path.name for path in Path("out").iterdir()} == {"campaign.html", "campaign.json"}
    coverage = read_campaign("out")["coverage"]
    assert len(coverage["events"]) == 19 and len(coverage["variants"]) >= 30 and len(coverage["checks"]) == 8
    assert all(event_type in result.stdout for event_type in coverage["events"])
    assert min(coverage["circumstances"].values()) > 0 and min(coverage["checks"].values()) > 0
    assert [coverage["totals"][f"runs_with_healthy_plant{suffix}"] for suffix in ("", "_recovered")] == [84, 84]
    machines = coverage["machines"]
    assert machines["healthy.pass"] > 0 and machines["slipped.outside"] > 0 and machines["off_setpoint.undecided"] > 0
    assert coverage["totals"]["runs_beyond_premise"] >= 40
    assert coverage["totals"]["fault_injections"] >= 5000


def test_failures_are_shrunk_and_results_do_not_depend_on_the_job_count():
    arguments = ("campaign", "--runs", 4, "--set", "network.unit_uplink_delay_us=500", "--set", "duration_ms=400")
    reports = []
    for job_count in (1, 3):
        run_peerex(*arguments, "--jobs", job_count, "--output", "out", "--force", expected_status=1)
        reports.append(read_campaign("out") | {"throughput": None})
    assert reports[0] == reports[1]
    failure = reports[0]["failures"][0]
    assert failure["event_count"] <= 1 < failure["original_event_count"]
    run_peerex("run", Path("out", failure["scenario"]), "--output", "run", expected_status=1)


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        (("--runs", 0), "--runs"),
        (("--runs", 1, "--seed", "x"), "seed"),
        (("--runs", 1, "--set", "plant.unit_cuont=2"), "unit_count"),
        (("--runs", 1, "--set", "regulator.kp=1"), "regulator.kp"),
    ],
)
def test_bad_input_writes_nothing(arguments, expected_message):
    assert expected_message in run_peerex("campaign", "--output", "out", *arguments, expected_status=2).stderr
    assert not Path("out").exists()


def test_existing_files_are_not_overwritten():
    arguments = ("campaign", "--runs", 1, "--output")
    run_peerex(*arguments, "out")
    assert "--force" in run_peerex(*arguments, "out", expected_status=2).stderr
    Path("other/failures").mkdir(parents=True)
    assert "failures" in run_peerex(*arguments, "other", "--force", expected_status=2).stderr


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_interrupted_campaign_has_no_verdict_and_leaves_no_process(signal_number):
    arguments = ("campaign", "--runs", 2, "--jobs", 2, "--set", "duration_ms=100000", "--output", "out")
    with start_peerex(*arguments) as campaign:
        wait_until(lambda: len(list_children(campaign.pid)) == 2)
        child_ids = list_children(campaign.pid)
        campaign.send_signal(signal_number)
        wait_until(lambda: not any(map(is_process_alive, child_ids)))
    assert read_campaign("out")["verdict"] == "no_verdict"
    run_peerex("campaign", "--runs", 1, "--output", "out", "--force")


@pytest.mark.parametrize("is_positional", [True, False])
def test_failures_keep_the_plant_of_the_user(is_positional):
    plant_path = SOURCE_DIRECTORY / "scenarios/two-halls.plant.toml"
    overrides = ("--set", "switch.3.delay_us=500", "--set", "duration_ms=300")
    plant_arguments = (plant_path,) if is_positional else ("--set", f"plant_file={plant_path}")
    run_peerex("campaign", *plant_arguments, *overrides, "--runs", 3, "--jobs", 2, "--output", "out", expected_status=1)

    def read_plant(*arguments):
        scenario = tomllib.loads(run_peerex("show", *arguments).stdout)
        return {key: scenario[key] for key in scenario.keys() - {"seed", "start", "duration_ms", "operators", "event"}}

    paths = list(Path("out/failures").rglob("*.toml"))
    assert len(paths) >= 4
    assert all(read_plant(path) == read_plant(plant_path, *overrides) for path in paths)


@pytest.mark.parametrize("first_run", [0, 1, 15])
@pytest.mark.parametrize("is_stable", [False, True])
def test_single_run_finds_an_unstable_plant(first_run, is_stable):
    Path("plant.toml").write_text(f"""plant.unit_count = 1
        regulator = {{pss_enabled = {str(is_stable).lower()}, kpr = 20}}
        grid.lines = [{{r_pu = 0.02, x_pu = 0.8}}, {{r_pu = 0.02, x_pu = 0.8}}]""")
    run_peerex("campaign", "plant.toml", "--runs", 1, "--first-run", first_run, "--output", "results",
               expected_status=int(not is_stable))
    if not is_stable:
        result = run_peerex("run", f"results/failures/unstable-{first_run}.toml", "--output", "run", expected_status=3)
        assert "the final operating point is not stable" in result.stdout


def test_unstable_plant_fails():
    Path("plant.toml").write_text("""plant.unit_count = 1
        regulator = {pss_enabled = false, kpr = 20}
        grid.lines = [{r_pu = 0.02, x_pu = 0.8}, {r_pu = 0.02, x_pu = 0.8}]""")
    result = run_peerex("campaign", "plant.toml", "--runs", 8, "--max-failures", 1, "--output", "results",
                        expected_status=1)
    assert "the final operating point is not stable" in result.stdout


@pytest.mark.parametrize("edit, expected_status", [('start = "cold"', 2), ("seed = 9\nduration_ms = 50", 0)])
def test_merge_refuses_an_edit_that_the_first_schedule_hides(edit, expected_status):
    for number, settings in enumerate(["", edit], 1):
        Path(f"plant{number}.toml").write_text(f"{settings}\nplant.unit_count = 1")
        # The first schedule of seed 4 has a cold start.
        run_peerex("campaign", f"plant{number}.toml", "--runs", 2, "--seed", 4, "--shard", f"{number}/2",
                   "--output", f"shard{number}")
    result = run_peerex("merge", "shard1", "shard2", "--output", "merged", expected_status=expected_status)
    assert ("scenario checksum" in result.stderr) == bool(expected_status)


def test_campaign_tuning_of_esac8b_survives_its_largest_step():
    run_peerex("campaign", "--seed", 830000, "--first-run", 51, "--runs", 1, "--output", "out")
