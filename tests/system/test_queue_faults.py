"""Jobs on workers, with a server, a connection or a worker that is limited or fails in an unusual way."""

import json
import os
import random
import resource
import shutil
import signal
import socket
import threading
import time
from contextlib import suppress
from pathlib import Path

import pytest
from program import run_peerex, wait_until
from test_workers import (ENDLESS_SWEEP, SHORT_SWEEP, cluster, read_document, read_results,  # noqa: F401
                          receive_result, run_manual_script, wait_for_log, wait_for_result)

LONG_SWEEP = ("sweep", "scenario.toml", "--set", "duration_ms=3e6", "--vary", "seed=1")
PROFILE_SWEEP = ("sweep", "scenario.toml", "--vary", "grid.profile_file=first.csv,second.csv", "--vary", "seed=1:12:1")


@pytest.fixture
def queue(cluster):  # noqa: F811
    return cluster


def start_server(queue, settings="", jetstream_settings=""):
    Path("server.conf").write_text(f'jetstream {{ store_dir: "jetstream"\n{jetstream_settings} }}\n{settings}\n')
    queue.server.start_process("--config", "server.conf")


def write_profiles(row_count):
    """A task with the second profile is large, because tasks are compressed against the first one."""
    generator = random.Random(1)
    for name, count in (("first", 2), ("second", row_count)):
        Path(f"{name}.csv").write_text("time_ms,voltage_pu\n" + "".join(
            f"{index / 1000},{1 + generator.random() / 500}\n" for index in range(count)))


def receive_stream_name(client):
    job = json.loads(client.receive_message("peerex.jobs")[1])
    return f"peerex-{job['id']}-{job['generation']}"


def start_interrupting_proxy(queue, closes_connection):
    """Returns its port. Its first connection gets only the server's INFO line, and later ones work."""
    listener = queue.stack.enter_context(socket.create_server(("127.0.0.1", 0)))
    queue.stack.callback(listener.shutdown, socket.SHUT_RDWR)

    def copy_bytes(source, destination):
        with suppress(OSError):
            while data := source.recv(65536):
                destination.sendall(data)

    def accept_clients():
        with suppress(OSError), listener.accept()[0] as first_client:
            with socket.create_connection(("127.0.0.1", queue.server.port)) as server:
                first_client.sendall(server.makefile("rb").readline())
            if closes_connection:
                first_client.recv(65536)
                first_client.close()
            while True:
                ends = listener.accept()[0], socket.create_connection(("127.0.0.1", queue.server.port))
                for arguments in (ends, ends[::-1]):
                    threading.Thread(target=copy_bytes, args=arguments, daemon=True).start()

    threading.Thread(target=accept_clients, daemon=True).start()
    return listener.getsockname()[1]


@pytest.mark.parametrize("scheme", ["nats", "tls"])
@pytest.mark.parametrize("closes_connection", [False, True])
def test_a_worker_connects_again_after_an_interrupted_handshake(queue, scheme, closes_connection):
    options = []
    if scheme == "tls":
        run_manual_script("umask", queue.server.port)
        options = ["--queue-ca", "queue.pem", "--queue-credentials", "queue.credentials"]
    queue.server.start_process(*(["--config", "queue.conf"] if options else []))
    url = f"{scheme}://localhost:{start_interrupting_proxy(queue, closes_connection)}"
    worker = queue.start_command("worker.log", "worker", "--queue", url, *options, "--directory", ".")
    wait_until(lambda: worker.poll() is not None or "is connected" in Path("worker.log").read_text())
    assert worker.poll() is None


def test_a_password_may_have_quotes_and_backslashes(queue):
    password = 'k7"Qz:9\\n@x'
    start_server(queue, f"authorization {{ user: peerex, password: '{password}' }}")
    Path("credentials").write_text(f"peerex:{password}\n")
    options = (*queue.queue, "--queue-credentials", "credentials")
    queue.start_command("worker.log", "worker", *options, "--jobs", 1, "--directory", ".")
    run_peerex(*SHORT_SWEEP, *options, "--output", "out")


def test_a_submitter_fills_an_emptied_stream_again(queue):
    """The restart of a server in a cluster has this effect."""
    queue.server.start_process()
    client = queue.start_client("peerex.jobs")
    submitter = queue.start_command("submitter.log", *SHORT_SWEEP, *queue.queue, "--output", "out")
    assert client.request_json(f"$JS.API.STREAM.PURGE.{receive_stream_name(client)}")["success"]
    queue.start_worker("worker")
    assert submitter.wait(120) == 0


def test_a_job_runs_within_a_limit_on_unacknowledged_messages(queue):
    start_server(queue, jetstream_settings="limits { max_ack_pending: 100000 }")
    queue.start_worker("worker")
    run_peerex(*SHORT_SWEEP, *queue.queue, "--output", "out", timeout_s=120)


@pytest.mark.parametrize("settings, jetstream_settings", [
    ("accounts { A { jetstream { max_mem: 1GB, max_bytes_required: true }, users: [{ user: a, password: a }] } }\n"
     "no_auth_user: a", ""),
    ("max_payload: 1KB", ""),
    ("", "max_memory_store: 1KB")], ids=["stream", "payload", "store"])
def test_a_job_that_the_server_can_never_hold_is_refused(queue, settings, jetstream_settings):
    start_server(queue, settings, jetstream_settings)
    write_profiles(2000)
    queue.start_worker("worker")
    result = run_peerex(*PROFILE_SWEEP, *queue.queue, "--output", "out", expected_status=2, timeout_s=120)
    assert "the server's limits refuse this job (cannot " in result.stderr


def test_a_job_finishes_on_a_server_that_holds_few_of_its_tasks(queue):
    start_server(queue, jetstream_settings="max_memory_store: 200KB")
    write_profiles(10_000)
    submitter = queue.start_command("submitter.log", *PROFILE_SWEEP, *queue.queue, "--output", "remote")
    wait_for_log("submitter.log", "no worker accepts the job")
    queue.start_worker("worker")
    assert submitter.wait(120) == 0
    run_peerex(*PROFILE_SWEEP, "--jobs", 2, "--output", "local")
    assert read_results("remote") == read_results("local")


def test_finished_tasks_leave_no_chunks_in_the_stream(queue):
    queue.server.start_process()
    write_profiles(90_000)
    client = queue.start_client("peerex.jobs")
    submitter = queue.start_command("submitter.log", *PROFILE_SWEEP, *queue.queue, "--output", "out")
    subject = f"$JS.API.STREAM.INFO.{receive_stream_name(client)}"

    def count_messages(name):
        counts = client.request_json(subject, b'{"subjects_filter": ">"}')["state"]["subjects"]
        return sum(count for key, count in counts.items() if key.split(".")[3] == name)

    wait_until(lambda: count_messages("tasks") == 24)
    assert count_messages("chunks") >= 12
    # Without a submitter the stream stays. A worker takes tasks while the job is announced.
    announcement = client.receive_message("peerex.jobs")[1]
    submitter.kill()
    queue.start_worker("worker", job_count=2)
    wait_until(lambda: client.send_message("peerex.jobs", announcement) or count_messages("tasks") == 0, 300)
    wait_until(lambda: count_messages("chunks") == 0)


def test_a_task_stays_unfinished_after_ten_workers_have_ended_with_it(queue):
    queue.server.start_process()
    client = queue.start_client("peerex.jobs")
    submitter = queue.start_command("submitter.log", *LONG_SWEEP, *queue.queue, "--output", "out")
    subject = f"$JS.API.CONSUMER.INFO.{receive_stream_name(client)}.tasks"
    for number in range(1, 11):
        worker = queue.start_worker(f"worker{number}")
        wait_until(lambda: client.request_json(subject)["delivered"]["consumer_seq"] >= number)
        worker.terminate()
        assert worker.wait() == 0
    queue.start_worker("last")
    assert submitter.wait(60) == 3
    assert "killed or stopped 10 times" in Path("submitter.log").read_text()


def test_a_worker_keeps_its_job_through_an_outage_of_over_a_minute(queue):
    queue.server.start_process()
    client = queue.start_client("peerex.job.*.results")
    queue.start_command("submitter.log", *ENDLESS_SWEEP, *queue.queue, "--output", "out")
    worker = queue.start_worker("worker")
    receive_result(client)
    # It always has one of its tasks.
    timed_worker = queue.start_worker("timed", "--idle-timeout-s", 10, job_count=2)
    wait_for_result(client, worker)
    wait_for_result(client, timed_worker)
    queue.server.kill_process()
    time.sleep(62)
    assert timed_worker.wait(120) == 0
    queue.server.start_process()
    receive_result(queue.start_client("peerex.job.*.results"))
    assert "no longer announced" not in Path("worker.log").read_text()


def test_a_worker_without_enough_memory_fails_no_run(queue):
    arguments = ("campaign", "--runs", 3, "--restore-interval", 0, "--set", "plant.unit_count=40",
                 "--set", "duration_ms=100", "--set", "start=steady")
    queue.server.start_process()
    queue.start_worker("limited", preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_AS, (10**9, 10**9)))
    submitter = queue.start_command("submitter.log", *arguments, *queue.queue, "--output", "out")
    wait_for_log("submitter.log", "refuses the job")
    queue.start_worker("healthy", job_count=2)
    assert submitter.wait(600) == 0


def test_a_worker_without_its_directory_leaves_the_tasks_to_others(queue):
    queue.server.start_process()
    broken = queue.start_worker("broken")
    wait_for_log("broken.log", "is connected")
    shutil.rmtree(next(Path("broken").iterdir()))
    submitter = queue.start_command("submitter.log", *SHORT_SWEEP, *queue.queue, "--output", "out")
    wait_until(lambda: broken.poll() is not None or "refuses the job" in Path("submitter.log").read_text())
    queue.start_worker("healthy")
    assert submitter.wait(120) == 0 and broken.poll() is None


def list_children(process):
    return [int(word) for word in Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text().split()]


def test_a_crash_counts_only_if_another_worker_repeats_it(queue):
    queue.server.start_process()
    submitter = queue.start_command("submitter.log", "sweep", "scenario.toml", "--set", "duration_ms=20000", "--vary",
                                    "seed=1:3:1", *queue.queue, "--output", "out")
    healthy = queue.start_worker("healthy")
    # It stays busy while the other worker crashes.
    [runner_id] = wait_until(lambda: list_children(healthy))
    os.kill(runner_id, signal.SIGSTOP)
    broken = queue.start_worker("broken")
    deadline = time.monotonic() + 600
    while submitter.poll() is None:
        assert time.monotonic() < deadline
        with suppress(ProcessLookupError):
            for child_id in list_children(broken):
                os.kill(child_id, signal.SIGSEGV)
            if Path("submitter.log").read_text().count("Segmentation fault") >= 2:
                os.kill(runner_id, signal.SIGCONT)
        time.sleep(0.005)
    assert submitter.returncode == 0 and read_document("out")["verdict"] == "pass"


def test_no_pull_depends_on_the_servers_count_of_messages(queue):
    """The server answers a pull without an expiry from a count that can be too low after it was frozen."""
    queue.server.start_process()
    client = queue.start_client("$JS.API.CONSUMER.MSG.NEXT.*.tasks")
    queue.start_worker("worker")
    run_peerex(*SHORT_SWEEP, *queue.queue, "--output", "out")
    assert json.loads(client.receive_message(".tasks")[1])["expires"] > 0


def test_a_submitter_prints_the_refusal_of_an_earlier_releases_worker(queue):
    queue.server.start_process()
    client = queue.start_client("peerex.jobs")
    queue.start_command("submitter.log", *SHORT_SWEEP, *queue.queue, "--output", "out")
    job = json.loads(client.receive_message("peerex.jobs")[1])
    client.send_message(f"peerex.status.{job['id']}", b'{"worker": "old", "job_count": 1, "refusal": "it is 0.4.0"}')
    wait_for_log("submitter.log", "worker old refuses the job: it is 0.4.0")
