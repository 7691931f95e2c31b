"""On a server with limits that are ample for the job, a submitter must run it, or exit with 2.

One server limits max_ack_pending to 100,000, and one account requires a max_bytes for each stream. --control has
neither limit.
"""

import re

from harness.check import IS_CONTROL, run_check, wait_until
from harness.workers import Harness, find_free_port

EXIT_TIMEOUT_S = 12
ACCOUNT_SETTINGS = """accounts {{ study {{ jetstream {{ max_mem: 1GB, max_bytes_required: {} }}
  users: [{{ user: peerex, password: secret }}] }} }}
no_auth_user: peerex"""


def check_bug(directory):
    harness = Harness(directory)
    servers = {"max_ack_pending": ("", "" if IS_CONTROL else "limits { max_ack_pending: 100000 }"),
               "max_bytes_required": (ACCOUNT_SETTINGS.format("false" if IS_CONTROL else "true"), "")}
    submitters = {}
    for limit, settings in servers.items():
        port = find_free_port()
        harness.start_server(port, *settings)
        harness.start_worker(f"nats://127.0.0.1:{port}", name=f"{limit}-worker")
        submitters[limit] = harness.start_sweep(f"nats://127.0.0.1:{port}", name=limit)
    wait_until(lambda: all(submitter.poll() is not None for submitter in submitters.values()), EXIT_TIMEOUT_S)
    hangs = [f"{limit} {re.findall('warning: (.*)', harness.read_log(limit))[:1]}"
             for limit, submitter in submitters.items() if submitter.poll() is None]
    if hangs:
        return True, f"a sweep of 4 points neither ran nor exited within {EXIT_TIMEOUT_S} s with " + "; ".join(hangs)
    return False, f"exit statuses: { {limit: submitter.returncode for limit, submitter in submitters.items()} }"


if __name__ == "__main__":
    run_check(check_bug)
