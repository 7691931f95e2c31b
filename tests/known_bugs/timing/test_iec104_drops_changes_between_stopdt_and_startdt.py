"""A master must get an alarm that came and went while its data transfer was stopped, or lose its connection.

--control does not stop the transfer.
"""

import contextlib

from harness.check import IS_CONTROL, run_check, wait_for_value
from harness.gateways import Plant
from harness.iec104 import Iec104Master

NODE_DEAD_ADDRESS = 1100
START_FRAME, STOP_FRAME = (bytes([0x68, 4, function, 0, 0, 0]) for function in (0x07, 0x13))


def list_values(master):
    return [event.value for event in master.events if event.address == NODE_DEAD_ADDRESS]


def check_bug(_):
    with Plant("plant.unit_count=1") as plant:
        plant.wait_plant_ms(500)
        master, reference_master = Iec104Master(plant.iec104_port), Iec104Master(plant.iec104_port)
        master.interrogate_station()
        reference_master.interrogate_station()
        if not IS_CONTROL:
            master.socket.sendall(STOP_FRAME)
        plant.wait_plant_ms(500)
        plant.check_command("fault", "pause", "u01.c2", "duration_ms=300")
        wait_for_value(lambda: list_values(reference_master) == [True, False], "the other master gets the alarm")
        plant.wait_plant_ms(500)
        with contextlib.suppress(OSError):
            if not IS_CONTROL:
                master.socket.sendall(START_FRAME)
            master.interrogate_station()
        plant.wait_plant_ms(500)
        return not master.is_closed and list_values(master) != [True, False], f"node_dead was {list_values(master)}"


if __name__ == "__main__":
    run_check(check_bug)
