"""Backs up a stopped founder while two added hosts run the plant. --control adds their entries to its placement."""

from harness.check import IS_CONTROL, run_check, wait_for_value
from harness.commands import run_program
from harness.plant import Plant

OPTIONS = ("--set", "plant.unit_count=1")
ENTRIES = {
    "a": '{ name = "a", address = "127.0.0.11", port = 7450, stations = [1] }',
    "b": '{ name = "b", address = "127.0.0.12", port = 7451, number = 2 }',
    "c": '{ name = "c", address = "127.0.0.13", port = 7452, number = 3 }',
}


def write_placement(path, names):
    path.write_text("failure_timeout_ms = 2000\nhost = [\n" + ",\n".join(ENTRIES[name] for name in names) + "\n]\n")


def launch_host(root, host):
    name = host.directory.name
    host.launch(*OPTIONS, "--placement", root / f"{name}.toml", "--name", name)


def check_bug(root):
    run_program("keygen", root / "plant.key")
    hosts = [Plant(root / name, f"127.0.0.{11 + index}") for index, name in enumerate("abc")]
    founder, added_hosts = hosts[0], hosts[1:]
    write_placement(root / "a.toml", "a")
    launch_host(root, founder)
    founder.wait_until_ready()
    for index, host in enumerate(added_hosts, 1):
        name = host.directory.name
        wait_for_value(lambda: founder.run_command("add-host", name, host.address, "--port", 7450 + index), "add-host")
        write_placement(root / f"{name}.toml", "abc"[:index + 1])
        launch_host(root, host)
        host.wait_until_ready()
    founder.set_setpoint("u01", 1.01)
    founder.stop()
    for host in added_hosts:
        host.process.wait(60)
        write_placement(root / f"{host.directory.name}.toml", "abc")
    if IS_CONTROL:
        write_placement(root / "a.toml", "abc")
    for host in added_hosts:
        launch_host(root, host)
    for host in added_hosts:
        host.wait_until_ready()
    added_hosts[0].set_setpoint("u01", 1.02)
    result = founder.run_command("backup", "plant.tar.zst", expected=None)
    if result.returncode != 0:
        return False, f"the backup is refused: {result.stderr}"
    for host in added_hosts:
        host.kill()
    copy = Plant(root / "copy", http_port=8480)
    copy.run_command("restore", "plant.tar.zst")
    value_pu = copy.start().read_setpoint("u01")
    return abs(value_pu - 1.02) > 1e-6, f"{result.stdout}{result.stderr}1.02 is acknowledged; the backup has {value_pu}"


if __name__ == "__main__":
    run_check(check_bug)
