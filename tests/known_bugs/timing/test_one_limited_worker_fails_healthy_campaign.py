"""One of two workers has `ulimit -v 1000000`. The campaign's result must equal that of one machine."""

import json
import resource
import socket
import subprocess
import time

from harness.check import IS_CONTROL, PROGRAM, run_check

ADDRESS_SPACE_BYTES = 1_000_000 * 1024
SHRINK_TIMEOUT_S = 2
CAMPAIGN = [PROGRAM, "campaign", "--runs", "16", "--max-failures", "1", "--restore-interval", "0",
            "--set", "plant.unit_count=40", "--set", "duration_ms=100", "--set", "start=steady"]


def limit_address_space():
    resource.setrlimit(resource.RLIMIT_AS, (ADDRESS_SPACE_BYTES, ADDRESS_SPACE_BYTES))


def run_campaign(output_directory, *options):
    """Interrupts the campaign if it still shrinks a failure SHRINK_TIMEOUT_S after its last run."""
    document_path = output_directory / "campaign.json"
    process = subprocess.Popen([*CAMPAIGN, "--output", output_directory, *options], stdout=subprocess.DEVNULL,
                               stderr=subprocess.DEVNULL)
    end_time = time.monotonic() + 200
    while process.poll() is None and time.monotonic() < end_time:
        time.sleep(0.2)
        document = json.loads(document_path.read_text()) if document_path.exists() else {}
        if document.get("failures") and document["batch"]["finished_tasks"] == [[0, 15]]:
            end_time = min(end_time, time.monotonic() + SHRINK_TIMEOUT_S)
    process.terminate()
    process.wait()
    document = json.loads(document_path.read_text())
    assert document["batch"]["finished_tasks"] == [[0, 15]], "the campaign has unfinished runs"
    return process.returncode, document["verdict"], document["failure_counts"]


def check_bug(directory):
    expected = (0, "pass", {})
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        port = probe.getsockname()[1]
    url = f"nats://127.0.0.1:{port}"
    processes = []

    def start_process(arguments, **options):
        processes.append(subprocess.Popen(arguments, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL,
                                          start_new_session=True, **options))

    start_process(["nats-server", "--jetstream", "--addr", "127.0.0.1", "-p", str(port), "-sd", directory / "js"])
    worker = [PROGRAM, "worker", "--queue", url, "--directory", directory, "--jobs"]
    start_process([*worker, "2"])
    start_process([*worker, "1"], preexec_fn=None if IS_CONTROL else limit_address_space)
    time.sleep(3)
    observed = run_campaign(directory / "queue", "--queue", url)
    if observed == expected:
        return False, f"--queue and one machine agree: {observed}"
    return True, f"(exit status, verdict, failure_counts): one machine {expected}; with --queue {observed}"


if __name__ == "__main__":
    run_check(check_bug)
