"""`export` of a killed plant must not report damage because the plant was backed up before retention deleted history.

--control takes no backup.
"""

from harness.check import IS_CONTROL, run_check, wait_for_value
from harness.commands import run_program
from harness.plant import Plant


def check_bug(root):
    plant = Plant(root / "plant").start("--set", "plant.unit_count=1", "--speed", 100, "--history-mib", 1)

    def wait_for_plant_time(time_ms):
        wait_for_value(lambda: plant.get_json("status")["plant_ms"] > time_ms, f"plant time {time_ms} ms", 110)

    wait_for_plant_time(2000)
    if not IS_CONTROL:
        plant.run_command("backup", root / "plant.tar.zst")
    wait_for_plant_time(45000)
    plant.kill()
    result = run_program("export", plant.directory, "machines", expected=None)
    print(result.stderr[:1000])
    return result.returncode != 0, (f"export exits with {result.returncode}, and names "
                                    f"{result.stderr.count('Missing:')} files as damaged")


if __name__ == "__main__":
    run_check(check_bug)
