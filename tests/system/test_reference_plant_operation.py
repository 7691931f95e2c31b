"""Outside tools operate the 720-process reference plant. It is one test, so that the plant starts once."""

import json
import signal
import struct
import subprocess
from pathlib import Path

import pytest

from background import is_process_alive, read_process_table, read_report
from browser import open_console
from program import wait_until
from running_plant import start_plant
from setpoint_load import check_setpoint_promise, run_setpoint_load


def operate_with_protocol_clients(plant):
    status, body = plant.run_curl("units/u40/setpoint", "--data", '{"value_pu": 1.002}')
    assert (status, json.loads(body)["result"]) == (200, "acknowledged")

    with plant.connect_modbus(1) as client:
        assert not client.write_registers(0, struct.unpack(">2H", struct.pack(">f", 1.003)), slave=39).isError()
        registers = client.read_input_registers(0, count=28, slave=39).registers
    assert struct.unpack(">2f", struct.pack(">4H", *registers[:4])) == (pytest.approx(1, 0.01), pytest.approx(1.003))
    assert registers[20:] == [0, 0, 4, 6, 8, 0, 0, 1]

    mbpoll = ["mbpoll", "-1", "-0", "-B", "-o", "10", "-a", "38", "-p", str(plant.modbus_port)]
    subprocess.run([*mbpoll, "-t", "4:float", "-r", "0", "127.0.0.1", "1.004"], check=True)
    assert "1.004" in subprocess.check_output([*mbpoll, "-t", "3:float", "-r", "2", "127.0.0.1"], text=True)
    wait_until(lambda: [unit["setpoint"]["value_pu"] for unit in plant.read_status()["units"][37:]]
               == [1.004, 1.003, 1.002])


def operate_from_console(plant, console):
    wait_until(lambda: len(console.read_texts(".unit")) == 40)
    assert console.read_texts(".high, .warning, .stale") == []
    console.find_element('[href="#/unit/u07"]').click()
    console.enter_setpoint("1.003")
    console.confirm_write()
    console.wait_for_text("#setpoint-result", "Acknowledged")
    console.wait_for_text("tr", "u07.c2", "Driving", "1.0030")

    console.find_element('[href="#/faults/u07"]').click()
    console.find_element('button[aria-label="Pause a controller"]').click()
    console.confirm_write()
    console.wait_for_text("#fault-result", "Injected", "u07.c2")
    console.open_page("unit/u07")
    console.wait_for_text("tr", "u07.c2", "Node dead", "Cleared")

    plant.signal_node("u07.c3", signal.SIGSTOP)
    console.wait_for_text("tr", "u07.c3", "STALE")
    console.wait_for_text("#banner", "u07.c3: Node dead")
    plant.run_command("setpoint", "u07", 1.001)
    plant.signal_node("u07.c3", signal.SIGCONT)
    console.wait_for_text("tr", "u07.c3", "Driving", "1.0010")

    console.open_page("alarms")
    console.wait_for_text("tr", "u07.c3", "Node dead", "Raised")
    console.open_page("network")
    console.wait_for_text("tr", "a.hall → a.room")
    plant.inject_fault("link_down", "b.u40/up")
    console.wait_for_text("tr.warning", "b.u40 → b.hall", "rising")
    console.wait_for_text("#banner", "b.u40/up: Link down, LAN B")


def download_record(plant, console):
    name = plant.wait_for_records("u01", 1)[0]["name"]
    console.open_page("records/u01")
    console.find_element(f'[href="#/waveform/{name}"]').click()
    console.wait_for_text(".legend", "Efd", "Ifd")
    for path in [Path(f"{name}.cfg"), Path(f"{name}.dat")]:
        console.find_element(f'[href$="{path}"]').click()
        archived_content = next(plant.directory.glob(f"nodes/archive*/records/{path}")).read_bytes()
        wait_until(lambda: path.exists() and path.read_bytes() == archived_content)


def send_setpoints_during_dump(plant):
    def kill_nodes():
        plant.signal_node("gateway1", signal.SIGKILL)
        plant.signal_node("u01.c1", signal.SIGKILL)

    def check_dump():
        ports = {port["name"]: port for port in plant.fetch_json("network", 1)["lans"][0]["ports"]}
        assert ports["a.hall>a.room"]["load_mbit_s"]["record"] > 200

    fault_ms = plant.inject_fault("grid_fault", "reactance_pu=0.1", "duration_ms=100")
    plant.wait_for_time(fault_ms + 100)
    return fault_ms, run_setpoint_load(plant, 400, {100: kill_nodes, 300: check_dump})


@pytest.mark.exclusive
def test_outside_tools_operate_the_reference_plant():
    with start_plant("--allow-modbus-writes", "--history-mib", 2000, "--jobs", 8) as plant:
        assert sum(map(is_process_alive, read_process_table(plant.directory).values())) == 724
        operate_with_protocol_clients(plant)
        with open_console(plant.console_url) as console:
            operate_from_console(plant, console)
        fault_ms, acknowledgements = send_setpoints_during_dump(plant)
        with open_console(plant.get_url("/", 1)) as console:
            download_record(plant, console)
        plant.wait_for_time(acknowledgements[-1].plant_ms + 50)
        # A record that is still pending at the end would make the verdict undecided.
        for unit_number in range(1, 41):
            plant.wait_for_records(f"u{unit_number:02}", 6)
        # So would a swing that is not yet seen to decay, which takes 3.25 s.
        plant.wait_for_time(fault_ms + 4000)
        plant.run_command("down")

    assert read_report(plant.directory)["promises"]["setpoint"]["verdict"] == "pass"
    assert any(acknowledgement.attempt_count > 1 for acknowledgement in acknowledgements)
    check_setpoint_promise(plant, acknowledgements)
    # The history's times exclude the host's delay in passing a request from the socket to the simulator.
    rows = [row for row in plant.export_table("setpoints") if row["result"] == "acknowledged"]
    latencies_ms = sorted((float(row["replied_us"]) - float(row["sent_us"])) / 1000 for row in rows)
    assert len(latencies_ms) >= len(acknowledgements)
    assert latencies_ms[len(latencies_ms) * 99 // 100] <= 25
