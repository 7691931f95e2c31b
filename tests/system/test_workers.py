"""`peerex worker` and `--queue`, with a real nats-server."""

import json
import os
import random
import re
import shutil
import signal
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

import pytest
from background import start_peerex, wait_for_exit
from nats_server import NatsClient, NatsServer, start_cutting_proxy
from program import LIBRARY_DIRECTORY, PROGRAM, SOURCE_DIRECTORY, run_peerex, wait_until, write_scenario
from slurm_cluster import start_slurm

SCENARIO = """
duration_ms = 300
plant = { unit_count = 1, sensors_per_unit = 3, bridges_per_unit = 2 }
event = [{ at_ms = 100, type = "pause", target = "u01.c2", duration_ms = 30 }]
"""
SHORT_SWEEP = ("sweep", "scenario.toml", "--vary", "seed=1,2,3")
# It does not end within a test.
ENDLESS_SWEEP = ("sweep", "scenario.toml", "--set", "duration_ms=2000", "--vary", "seed=1:5000:1")
MANUAL = (SOURCE_DIRECTORY / "docs/workers.md").read_text()


class Cluster:
    def __init__(self, stack):
        self.stack = stack
        self.server = NatsServer()
        stack.callback(self.server.kill_process)
        self.queue = ("--queue", self.server.url)

    def start_command(self, log_name, *arguments, command=(PROGRAM,), **options):
        """The process leads its own process group."""
        with open(log_name, "w") as log:
            process = subprocess.Popen([*command, *map(str, arguments)], stdout=log, stderr=log,
                                       start_new_session=True, **options)
        self.stack.enter_context(process)
        self.stack.callback(process.kill)
        return process

    def start_worker(self, name, *arguments, url=None, job_count=1, **options):
        Path(name).mkdir()
        return self.start_command(f"{name}.log", "worker", "--queue", url or self.server.url, "--jobs", job_count,
                                  "--directory", ".", *arguments, cwd=name, **options)

    def start_client(self, subject):
        client = NatsClient(self.server.port)
        client.subscribe_to(subject)
        return client


@pytest.fixture
def cluster():
    """Its server has not started."""
    write_scenario(SCENARIO)
    with ExitStack() as stack:
        yield Cluster(stack)


def read_document(directory):
    return json.loads(next(Path(directory).glob("*.json")).read_text())


def read_results(directory):
    """Returns all that does not depend on the machine."""
    files = {path.relative_to(directory): path.read_text()
             for path in Path(directory).rglob("*") if path.suffix in (".toml", ".csv")}
    return read_document(directory) | {"throughput": None}, files


def wait_for_log(name, text):
    wait_until(lambda: text in Path(name).read_text())


def receive_result(client):
    """Returns the subject, the header and the body."""
    subject, data = client.receive_message(".results")
    header, _, body = data.split(b"\n", 2)
    return subject, json.loads(header), body


def wait_for_result(client, worker):
    while not receive_result(client)[1]["worker"].endswith(f"/{worker.pid}"):
        pass


@pytest.mark.parametrize("arguments, expected_status", [
    (("contingency", "scenario.toml", "--set", 'link."u01.b2/b".delay_us=500', "--at-ms", "150,200",
      "--failure-ms", 30), 1),
    (("sweep", "scenario.toml", "--vary", "event.1.at_ms=0:120:20", "--vary", "network.unit_uplink_delay_us=1,500"), 1),
    (("sweep", "scenario.toml", "--bisect", "network.unit_uplink_delay_us=1:500"), 1),
    (("campaign", "--runs", 6, "--restore-interval", 3, "--set", "plant.unit_count=1"), 0),
    (("campaign", "--runs", 3, "--set", "plant.unit_count=1", "--set", "plant.station_count=2",
      "--set", "duration_ms=300"), 0),
    (("campaign", "scenario.toml", "--runs", 4, "--max-failures", 2, "--set", "network.unit_uplink_delay_us=500",
      "--set", "duration_ms=300"), 1),
])
def test_workers_give_the_result_of_one_machine(cluster, arguments, expected_status):
    workers = [cluster.start_worker("first"), cluster.start_worker("second", job_count=2)]
    cluster.server.start_process()
    run_peerex(*arguments, "--jobs", 2, "--output", "local", expected_status=expected_status)
    result = run_peerex(*arguments, *cluster.queue, "--output", "remote", expected_status=expected_status)
    assert read_results("remote") == read_results("local") and "without a result" not in result.stderr
    assert not NatsClient(cluster.server.port).request_json("$JS.API.STREAM.NAMES")["streams"]
    for worker in workers:
        worker.terminate()
        assert worker.wait() == 0
    assert not [*Path("first").iterdir(), *Path("second").iterdir()]


def test_a_worker_runs_a_shared_beginning_once(cluster):
    """Only successful calls count: the kernel restarts a clone() that meets the SIGCHLD of an earlier task."""
    cluster.server.start_process()
    cluster.start_worker("worker", "--idle-timeout-s", 600, job_count=2, command=(
        "strace", "--follow-forks", "--seccomp-bpf", "--trace=execve,clone", "--successful-only", "--output=../calls",
        "setpriv", "--pdeathsig=KILL", PROGRAM))
    run_peerex("sweep", "scenario.toml", "--vary", "event.1.at_ms=100:190:10", *cluster.queue, "--output", "out")
    calls = Path("calls").read_text()
    [runner_id] = re.findall(r"(\d+) +execve\(.*worker-runner", calls)
    assert len(re.findall(rf"(?m)^{runner_id} +clone\(", calls)) == 10


def test_inputs_travel_and_a_worker_touches_only_its_own_directory(cluster):
    """The profile exceeds the server's largest message, and one point has another."""
    generator = random.Random(1)
    Path("inputs").mkdir()
    for name in ("first", "second"):
        Path(f"inputs/{name}.csv").write_text("time_ms,voltage_pu\n" + "".join(
            f"{time_ms},{1 + generator.random() / 1e5}\n" for time_ms in range(60_000)))
    write_scenario("plant.unit_count = 1", "inputs/plant.toml")
    write_scenario('duration_ms = 100\nplant_file = "plant.toml"', "inputs/scenario.toml")
    subprocess.run(["cc", "-shared", "-fPIC", f"-I{SOURCE_DIRECTORY}/include", "-o", "inputs/law.so",
                    SOURCE_DIRECTORY / "examples/pid_regulator.c", "-lm"], check=True)
    arguments = ("sweep", "inputs/scenario.toml", "--set", "regulator.plugin=inputs/law.so",
                 "--vary", "grid.profile_file=inputs/first.csv,inputs/second.csv")
    cluster.server.start_process()
    cluster.start_worker("cautious")
    submitter = cluster.start_command("submitter.log", *arguments, *cluster.queue, "--output", "remote")
    wait_for_log("submitter.log", "refuses the job: the job has a plug-in, and the worker was started without --allow")
    worker = cluster.start_worker("trusting", "--allow-plugins", "--idle-timeout-s", 10, command=(
        "strace", "--follow-forks", "--seccomp-bpf", "--trace=%file", "--output=../calls", PROGRAM),
        env=os.environ | {"ASAN_OPTIONS": "detect_leaks=0"})
    assert submitter.wait(600) == worker.wait(600) == 0
    run_peerex(*arguments, "--jobs", 2, "--output", "local")
    assert read_results("remote") == read_results("local")
    calls = Path("calls").read_text()
    assert "inputs/" not in calls and "tasks finished here: 0" in Path("cautious.log").read_text()
    written_paths = re.findall(r'(?m)^\d+ +(?=mkdir|rename|.*O_(?:WRONLY|RDWR|CREAT))[^"]*"([^"]*)"', calls)
    assert written_paths and all(path.startswith("./peerex-") for path in written_paths)


def test_a_worker_refuses_the_job_of_another_program(cluster):
    cluster.server.start_process()
    with open(shutil.copy(PROGRAM, "other_peerex"), "ab") as program:
        program.write(b"\0")
    cluster.start_worker("other", command=[Path("other_peerex").resolve()])
    submitter = cluster.start_command("submitter.log", *SHORT_SWEEP, *cluster.queue, "--output", "out")
    wait_for_log("submitter.log", "refuses the job: the job is for peerex")
    wait_for_log("submitter.log", "no worker accepts the job")
    cluster.start_worker("same")
    assert submitter.wait(600) == 0
    wait_for_log("other.log", "tasks finished here: 0")


def test_a_worker_that_cannot_load_a_plugin_leaves_the_tasks_to_others(cluster):
    subprocess.run(["cc", "-shared", "-fPIC", f"-I{SOURCE_DIRECTORY}/include", "-o", "law.so",
                    '-DON_LOAD=if (getenv("BROKEN")) abort()', LIBRARY_DIRECTORY / "faulty_plugin.c",
                    "-lm"], check=True)
    cluster.server.start_process()
    cluster.start_worker("broken", "--allow-plugins", env=os.environ | {"BROKEN": "1"})
    submitter = cluster.start_command("submitter.log", *SHORT_SWEEP, "--set", "regulator.plugin=law.so",
                                      *cluster.queue, "--output", "out")
    wait_for_log("submitter.log", "crashed with SIGABRT while it was being loaded")
    cluster.start_worker("whole", "--allow-plugins")
    assert submitter.wait(600) == 0


def test_a_worker_refuses_runs_that_exceed_its_memory(cluster):
    cluster.server.start_process()
    cluster.start_worker("worker")
    cluster.start_command("submitter.log", *SHORT_SWEEP, "--set", "duration_ms=8e7", "--set", "plant.unit_count=40",
                          "--set", "plant.bridges_per_unit=8", *cluster.queue, "--output", "out")
    wait_for_log("submitter.log", "refuses the job: a run needs about")


def test_a_submitter_deletes_abandoned_streams_and_no_others(cluster):
    cluster.server.start_process()
    cluster.start_worker("worker")
    client = NatsClient(cluster.server.port)
    queue = {"retention": "workqueue", "storage": "memory"}
    other_streams = {"orders": {}, "peerex-1-1": queue, "peerex-2-1": {"subjects": ["peerex.job.2.>"]},
                     "peerex-reports": {"subjects": ["reports.>"]}}
    for name, settings in {"peerex-0-1": {**queue, "subjects": ["peerex.job.0.>"]}, **other_streams}.items():
        request = json.dumps({"name": name, **settings}).encode()
        assert "error" not in client.request_json(f"$JS.API.STREAM.CREATE.{name}", request)
    run_peerex(*SHORT_SWEEP, *cluster.queue, "--output", "out")
    assert client.request_json("$JS.API.STREAM.NAMES")["streams"] == list(other_streams)


def test_a_submitter_queries_the_consumer_of_its_tasks_and_replaces_a_lost_one(cluster):
    cluster.server.start_process()
    client = cluster.start_client("peerex.jobs")
    submitter = cluster.start_command("submitter.log", *SHORT_SWEEP, *cluster.queue, "--output", "out")
    client.receive_message("peerex.jobs")
    [stream] = client.request_json("$JS.API.STREAM.NAMES")["streams"]
    assert client.request_json(f"$JS.API.CONSUMER.DELETE.{stream}.tasks")["success"]
    cluster.start_worker("worker")
    assert submitter.wait(timeout=300) == 0


def encode_cbor(value):
    """Supports what a task needs."""
    if isinstance(value, bool):
        return b"\xf5" if value else b"\xf4"
    if isinstance(value, int):
        return b"\x1a" + value.to_bytes(4, "big")
    if isinstance(value, str):
        return b"\x7a" + len(value).to_bytes(4, "big") + value.encode()
    if isinstance(value, list):
        return b"\x9f" + b"".join(map(encode_cbor, value)) + b"\xff"
    return b"\xbf" + b"".join(encode_cbor(key) + encode_cbor(member) for key, member in value.items()) + b"\xff"


def test_a_worker_reports_bad_tasks_and_carries_on(cluster):
    cluster.server.start_process()
    client = cluster.start_client("peerex.job.*.results")
    worker = cluster.start_worker("worker")
    cluster.start_command("submitter.log", *ENDLESS_SWEEP, *cluster.queue, "--output", "out")
    subject = receive_result(client)[0].replace("results", "tasks")
    task = encode_cbor({"type": "sweep", "scenario": 'plant_file = "../../scenario.toml"', "checksum": "",
                        "divergence_ns": 0, "is_event_postponed": [], "is_single": True})
    # A Zstandard frame with one uncompressed block.
    frame = b"\x28\xb5\x2f\xfd\x20" + bytes([len(task)]) + (8 * len(task) + 1).to_bytes(3, "little") + task
    client.send_message("peerex.jobs", b'{"id": "../"}')
    for data in (task, frame):
        client.send_message(subject, b'{"index":-1,"attempt":0,"group":-1,"divergence_ns":0}\n\n' + data)
    for message in (b"damaged task", b"a task may name no file"):
        while (result := receive_result(client))[1]["index"] >= 0:
            pass
        assert message in result[2]
    wait_for_result(client, worker)


def test_two_different_results_of_one_task_end_the_batch_for_good(cluster):
    cluster.server.start_process()
    cluster.start_worker("worker")
    client = cluster.start_client("peerex.job.*.results")
    with start_peerex(*ENDLESS_SWEEP, *cluster.queue, "--output", "out") as submitter:
        subject, header, body = receive_result(client)
        for worker, text in [("honest", body), ("faulty", re.sub(b'"digest":".', b'"digest":"x', body))]:
            client.send_message(subject, json.dumps(header | {"worker": worker}).encode() + b"\n\n" + text)
        assert f"workers {header['worker']} and faulty gave different results" in wait_for_exit(submitter, 3)
    assert read_document("out")["verdict"] == "no_verdict"
    assert "cannot be trusted" in run_peerex(*ENDLESS_SWEEP, "--output", "out", "--resume", expected_status=2).stderr


def test_jobs_get_equal_time_whatever_their_start_and_the_length_of_their_tasks(cluster):
    cluster.server.start_process()
    cluster.start_worker("worker")
    client = cluster.start_client("peerex.job.*.results")
    cluster.start_command("short.log", *ENDLESS_SWEEP, *cluster.queue, "--output", "short")
    short_subject = [receive_result(client)[0] for _ in range(40)][0]
    cluster.start_command("long.log", "sweep", "scenario.toml", "--set", "duration_ms=10000", "--vary", "seed=1:99:1",
                          *cluster.queue, "--output", "long")
    while receive_result(client)[0] == short_subject:
        pass
    short_count = long_count = 0
    while long_count < 8:
        is_short = receive_result(client)[0] == short_subject
        short_count, long_count = short_count + is_short, long_count + (not is_short)
    # Equal times give about 5 short tasks for a long one, equal counts 1, and a newcomer's priority 0.
    assert 2 * long_count <= short_count <= 12 * long_count


def test_lost_workers_and_restarts_of_the_server_and_the_submitter_change_no_result(cluster):
    arguments = ("sweep", "scenario.toml", "--set", "duration_ms=3000", "--vary", "event.1.at_ms=100:159:1")
    cluster.server.start_process()
    proxy_url, is_connected = cluster.stack.enter_context(start_cutting_proxy(cluster.server.port))
    client = cluster.start_client("peerex.job.*.results")
    first_worker = cluster.start_worker("first")
    submitter = cluster.start_command("submitter.log", *arguments, *cluster.queue, "--output", "remote")
    receive_result(client)
    cluster.server.kill_process()
    wait_for_log("submitter.log", "retrying")
    saved_count = len(read_document("remote")["points"])
    cluster.server.start_process()
    wait_until(lambda: len(read_document("remote")["points"]) >= saved_count + 3, 120)
    submitter.kill()
    first_worker.terminate()
    submitter.wait(), first_worker.wait()

    client = cluster.start_client("peerex.job.*.results")
    submitter = cluster.start_command("resumed.log", *arguments, *cluster.queue, "--output", "remote", "--resume")
    killed = cluster.start_worker("killed", job_count=2)
    wait_for_result(client, killed)
    killed.kill()
    frozen = cluster.start_worker("frozen", job_count=2)
    wait_for_result(client, frozen)
    os.killpg(frozen.pid, signal.SIGSTOP)
    wait_for_result(client, cluster.start_worker("cut", url=proxy_url, job_count=2))
    is_connected.clear()
    cluster.start_worker("last", job_count=2)
    assert submitter.wait(600) == 0
    run_peerex(*arguments, "--jobs", 2, "--output", "local")
    assert read_results("remote") == read_results("local")

    os.killpg(frozen.pid, signal.SIGCONT)
    is_connected.set()
    cluster.start_command("endless.log", *ENDLESS_SWEEP, *cluster.queue, "--output", "endless")
    wait_for_result(client, frozen)
    wait_for_log("cut.log", "sweep endless: accepted")


def test_a_task_returns_at_once_from_a_stopped_worker_and_within_30_s_from_a_frozen_one(cluster):
    cluster.server.start_process()
    client = cluster.start_client("peerex.jobs")
    cluster.start_command("submitter.log", "sweep", "scenario.toml", "--set", "duration_ms=3e6", "--vary", "seed=1",
                          *cluster.queue, "--output", "out")
    job = json.loads(client.receive_message("peerex.jobs")[1])

    def wait_for_delivery(count):
        start_time = time.monotonic()
        subject = f"$JS.API.CONSUMER.INFO.peerex-{job['id']}-{job['generation']}.tasks"
        wait_until(lambda: client.request_json(subject)["delivered"]["consumer_seq"] == count)
        return time.monotonic() - start_time

    stopped = cluster.start_worker("stopped")
    wait_for_delivery(1)
    frozen = cluster.start_worker("frozen")
    wait_for_log("frozen.log", "accepted")
    os.killpg(stopped.pid, signal.SIGTERM)
    assert wait_for_delivery(2) < 12 and stopped.wait() == 0
    cluster.start_worker("last")
    os.killpg(frozen.pid, signal.SIGSTOP)
    assert 10 < wait_for_delivery(3) < 30


def test_a_run_that_a_worker_loses_is_repeated(cluster):
    arguments = ("sweep", "scenario.toml", "--set", "duration_ms=5000", "--vary", "event.1.at_ms=100:105:1")
    cluster.server.start_process()
    worker = cluster.start_worker("worker", job_count=2)
    with start_peerex(*arguments, *cluster.queue, "--output", "remote") as submitter:
        children = wait_until(Path(f"/proc/{worker.pid}/task/{worker.pid}/children").read_text)
        os.kill(int(children.split()[0]), signal.SIGKILL)
        assert "Killed); repeating its task" in wait_for_exit(submitter)
    run_peerex(*arguments, "--jobs", 2, "--output", "local")
    assert read_results("remote") == read_results("local")


def run_manual_script(first_words, port, replacements=(), **options):
    script = re.search(rf"(?s){re.escape(first_words)}.*?(?=```)", MANUAL)[0]
    for text, test_text in [("queue.example", "localhost"), ("0.0.0.0", "127.0.0.1"), (":4222", f":{port}"),
                            *replacements]:
        script = script.replace(text, test_text)
    subprocess.run(["sh", "-ec", script], check=True, timeout=600, **options)


def test_the_manual_runs_with_tls_and_a_password_under_slurm(cluster):
    port = cluster.server.port
    run_manual_script("umask", port)
    cluster.server.start_process("--config", "queue.conf")
    Path("wrong.credentials").write_text("peerex:wrong")
    url, authority = f"tls://localhost:{port}", ("--queue-ca", "queue.pem")
    credentials = ("--queue-credentials", "queue.credentials")
    for options, message in [((url, *authority), "Authorization Violation"),
                             ((url, *authority, "--queue-credentials", "wrong.credentials"), "Authorization Violation"),
                             ((f"tls://peerex:secret@localhost:{port}", *authority), "Authorization Violation"),
                             ((url, *credentials), "SSL handshake"),
                             ((f"tls://127.0.0.1:{port}", *authority, *credentials), "SSL handshake")]:
        for command in [("worker",), (*SHORT_SWEEP, "--output", "out")]:
            error = run_peerex(*command, "--queue", *options, expected_status=2, timeout_s=60).stderr
            assert message in error and "secret" not in error and not Path("out").exists()
    with start_slurm() as environment:
        environment["PATH"] = f"{PROGRAM.parent}:{environment['PATH']}"
        run_manual_script("cat > worker.sh", port, env=environment, replacements=[
            ("1-64", "1-2"), ("100000", "4 --set plant.unit_count=1"), ("task=8 --mem-per-cpu=2G", "task=1"),
            ("timeout-s 60", "timeout-s 8")])
        wait_until(lambda: subprocess.check_output(["squeue", "--noheader"], env=environment) == b"", 600)
    assert read_document("result")["verdict"] == "pass"


def test_a_server_can_demand_a_client_certificate(cluster):
    port = cluster.server.port
    run_manual_script("umask", port)
    Path("client.pem").write_text(Path("queue.pem").read_text() + Path("queue.key").read_text())
    cluster.server.start_process("--config", "queue.conf", "--tlsverify", "--tlscert", "queue.pem",
                                 "--tlskey", "queue.key", "--tlscacert", "queue.pem")
    # A file from Windows.
    Path("saved.credentials").write_text("\ufeff" + Path("queue.credentials").read_text(), newline="\r\n")
    options = ("--queue", f"tls://localhost:{port}", "--queue-ca", "queue.pem", "--queue-credentials",
               "saved.credentials")
    run_peerex(*SHORT_SWEEP, *options, "--output", "out", expected_status=2)
    cluster.start_command("worker.log", "worker", *options, "--queue-certificate", "client.pem", "--directory", ".")
    run_peerex(*SHORT_SWEEP, *options, "--queue-certificate", "client.pem", "--output", "out")


def test_bad_options_and_unsuitable_servers_are_refused_before_anything_is_written(cluster):
    def check_refusal(message, *options):
        assert message in run_peerex(*SHORT_SWEEP, "--output", "out", *options, expected_status=2).stderr
        assert not Path("out").exists()

    check_refusal(f"cannot connect to 127.0.0.1:{cluster.server.port}", *cluster.queue)
    cluster.server.start_process("--name", "without-jetstream")
    check_refusal("start nats-server with --jetstream", *cluster.queue)
    check_refusal("Secure Connection", "--queue", cluster.server.url.replace("nats", "tls"))
    check_refusal("expected nats://HOST:PORT", "--queue", cluster.server.url.replace("nats", "http"))
    check_refusal("require --queue", "--queue-ca", "scenario.toml")
    check_refusal("--queue-ca scenario.toml", *cluster.queue, "--queue-ca", "scenario.toml")
    check_refusal("USER:PASSWORD", *cluster.queue, "--queue-credentials", "scenario.toml")
    assert "--directory" in run_peerex("worker", *cluster.queue, "--directory", "missing", expected_status=2).stderr


def test_a_short_job_reports_the_jobs_of_its_workers(cluster):
    cluster.server.start_process()
    cluster.start_worker("worker", job_count=2)
    wait_for_log("worker.log", "is connected")
    assert "with --jobs 2" in run_peerex(*SHORT_SWEEP, *cluster.queue, "--output", "out").stdout


def test_the_output_directory_of_a_running_batch_is_refused(cluster):
    cluster.server.start_process()
    cluster.start_command("first.log", *SHORT_SWEEP, *cluster.queue, "--output", "out")
    wait_until(Path("out/sweep.json").exists)
    result = run_peerex(*SHORT_SWEEP, "--output", "out", "--force", expected_status=2)
    assert "output directory out is in use by another peerex command" in result.stderr
