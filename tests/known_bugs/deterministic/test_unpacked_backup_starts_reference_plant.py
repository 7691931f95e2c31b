"""Unpacks a backup with tar into an empty directory, and starts it. --control uses `peerex restore`."""

from harness.check import IS_CONTROL, TIMEOUT_S, run_check, run_shell, wait_for_value
from harness.plant import Plant


def check_bug(root):
    plant, copy = Plant(root / "plant"), Plant(root / "copy")
    plant.start("--set", "plant.unit_count=2", "--set", "generator.h=3.125")
    plant.run_command("backup", "plant.tar.zst")
    plant.stop()
    if IS_CONTROL:
        copy.run_command("restore", "plant.tar.zst")
    else:
        run_shell("mkdir copy && tar --zstd -xf plant.tar.zst -C copy")
    scenario_path = copy.directory / "operator/scenario.toml"
    assert "3.125" in scenario_path.read_text()
    copy.launch()
    wait_for_value(lambda: copy.process.poll() is not None or copy.get_json("status"), "the copy's start", TIMEOUT_S)
    if copy.process.poll() == 2:
        return False, f"up refused the directory: {copy.read_output()}"
    unit_count, has_setting = len(copy.get_json("status")["units"]), "3.125" in scenario_path.read_text()
    return unit_count != 2 or not has_setting, f"the copy has {unit_count} of 2 units; generator.h kept: {has_setting}"


if __name__ == "__main__":
    run_check(check_bug)
