"""A gateway serves setpoints while it groups or formats its alarm log."""

import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest
from background import read_process_table
from program import build_library, wait_until
from running_plant import SMALL_PLANT, TIMEOUT_S, start_plant


def open_fifo_with_reader(path: str) -> int | None:
    with suppress(OSError):
        return os.open(path, os.O_WRONLY | os.O_NONBLOCK)
    return None


@pytest.mark.parametrize("path", ["alarms", "alarms/events"])
def test_gateway_acknowledges_a_setpoint_while_it_reads_its_alarm_log(monkeypatch, path):
    monkeypatch.setenv("BLOCKED_THREAD_DIRECTORY", str(Path.cwd()))
    monkeypatch.setenv("LD_PRELOAD", build_library("blocked_thread.c"))
    with ThreadPoolExecutor() as executor, start_plant(*SMALL_PLANT) as plant:
        fifo_path = str(wait_until(lambda: read_process_table("plant").get("gateway1")))
        # The FIFO must not catch the threads in which a gateway reads its files at its start.
        plant.wait_for_time(500)
        assert plant.send_request("audit")[0] == 200
        os.mkfifo(fifo_path)
        poll = executor.submit(plant.run_curl, path, "--fail")
        with open(wait_until(lambda: open_fifo_with_reader(fifo_path)), "wb"):
            os.unlink(fifo_path)
            assert plant.send_request("units/u01/setpoint", {"value_pu": 1.001})[0] == 200
            assert not poll.done()
        poll.result(TIMEOUT_S)
