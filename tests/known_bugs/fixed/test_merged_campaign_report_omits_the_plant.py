"""A merged campaign.html must state the plant's settings, as that of one machine does."""

from harness.check import IS_CONTROL, run_check
from harness.commands import run_program

SETTING = "h = 3.5"


def check_bug(directory):
    plant_path = directory / "my.plant.toml"
    plant_path.write_text(f"[plant]\nunit_count = 1\n[generator]\n{SETTING}\n")
    campaign = ["campaign", plant_path, "--runs", "4", "--jobs", "2"]
    run_program(*campaign, "--output", directory / "whole")
    assert SETTING in (directory / "whole/campaign.html").read_text()
    if IS_CONTROL:
        run_program(*campaign, "--output", directory / "result")
    else:
        for number in (1, 2):
            run_program(*campaign, "--shard", f"{number}/2", "--output", directory / f"shard{number}")
        run_program("merge", directory / "shard1", directory / "shard2", "--output", directory / "result")
    has_setting = SETTING in (directory / "result/campaign.html").read_text()
    return not has_setting, f'the report {"has" if has_setting else "lacks"} the plant\'s settings ("{SETTING}")'


if __name__ == "__main__":
    run_check(check_bug)
