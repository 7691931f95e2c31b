"""Refused requests fill the buffer of an audit log whose disk is full. --control sends only a few of them."""

import http.client
import subprocess
from concurrent.futures import ThreadPoolExecutor

from harness.check import IS_CONTROL, mount_tmpfs, run_check, wait_for_value, wait_until
from harness.plant import Plant

REQUEST_COUNT = 10 if IS_CONTROL else 4000


def check_bug(root):
    plant = Plant(root / "plant")
    with mount_tmpfs(plant.directory / "operator/audit", 32) as disk:
        plant.start("--set", "plant.unit_count=1")
        token = plant.run_command("user", "add", "ann").stdout.split()[-1]
        subprocess.run(["dd", "if=/dev/zero", f"of={disk}/filler", "bs=4k"], capture_output=True)

        def send_forbidden_request(length):
            connection = http.client.HTTPConnection(plant.address, plant.http_port, timeout=120)
            connection.request("POST", "/api/v1/faults", b"\x01" * length, {"Authorization": f"Bearer {token}"})
            connection.getresponse().read()
            connection.close()

        with ThreadPoolExecutor(64) as executor:
            # The short ones fill the space that is too small for a long one.
            list(executor.map(send_forbidden_request, [1024] * REQUEST_COUNT + [1] * (REQUEST_COUNT // 10)))
        status, _ = plant.send_request("units/u01/setpoint", {"value_pu": 1.002})
        (disk / "filler").unlink()
        wait_for_value(lambda: not plant.get_json("status")["audit_error"], "the end of audit_error")
        entries = wait_until(lambda: plant.get_json("audit?action=setpoint")["entries"], 3)
        return status == 200 and not entries, f"the setpoint got {status}, and has {len(entries)} entries"


if __name__ == "__main__":
    run_check(check_bug)
