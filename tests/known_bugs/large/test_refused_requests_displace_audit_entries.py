"""A viewer sends forbidden requests until the log has written 1.2 GiB. --control sends a thousandth of them."""

import http.client
from concurrent.futures import ThreadPoolExecutor

from harness.check import IS_CONTROL, TIMEOUT_S, run_check
from harness.plant import Plant

CLIENT_COUNT = 32
REQUESTS_PER_CLIENT = 7 if IS_CONTROL else 7000


def check_bug(root):
    plant = Plant(root / "plant").start("--set", "plant.unit_count=1")
    plant.set_setpoint("u01", 1.002)
    token = plant.run_command("user", "add", "ann").stdout.split()[-1]

    def send_forbidden_requests(_):
        connection = http.client.HTTPConnection(plant.address, plant.http_port, timeout=120)
        for _ in range(REQUESTS_PER_CLIENT):
            connection.request("POST", "/api/v1/faults", b"\x01" * 1024, {"Authorization": f"Bearer {token}"})
            connection.getresponse().read()

    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        list(executor.map(send_forbidden_requests, range(CLIENT_COUNT)))
    entries = plant.get_json("audit?action=setpoint", timeout_s=TIMEOUT_S)["entries"]
    return not entries, f"the earlier setpoint has {len(entries)} entries"


if __name__ == "__main__":
    run_check(check_bug)
