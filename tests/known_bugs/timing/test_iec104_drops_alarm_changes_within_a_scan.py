"""An IEC 104 master must get every change of an alarm's point that the alarm log has."""

from harness.check import IS_CONTROL, run_check
from harness.gateways import Plant
from harness.iec104 import ALARM_NAMES, Iec104Master

ADDRESS = 1100 + ALARM_NAMES.index("node_dead")
PAUSE_COUNT = 20


def check_bug(_):
    interval_ms = 300 if IS_CONTROL else 70
    with Plant("plant.unit_count=2") as plant:
        master = Iec104Master(plant.iec104_port)
        master.interrogate_station()
        plant.post_json(0, "faults", {"type": "pause", "target": "u01.c1", "duration_ms": 30,
                                      "repeat_count": PAUSE_COUNT, "repeat_interval_ms": interval_ms})
        plant.wait_plant_ms(PAUSE_COUNT * interval_ms + 1000)
        master.interrogate_station()
        rows = plant.get_json(0, "alarms?search=node_dead")["log"][::-1]
        assert sum(row["active"] for row in rows) == PAUSE_COUNT, rows
        events = [event for event in master.events if event.address == ADDRESS]
        start_ms = rows[0]["unix_ms"]
        print("alarm log:", [(int(row["active"]), round(row["unix_ms"] - start_ms)) for row in rows])
        print("IEC 104:  ", [(int(event.value), round(event.unix_ms - start_ms)) for event in events])
        raise_count = sum(event.value for event in events)
        return raise_count < PAUSE_COUNT and not master.is_closed, (
            f"the master got {raise_count} of {PAUSE_COUNT} occurrences of node_dead, "
            f"{sum(event.is_not_topical for event in events)} events were not topical, and the connection stayed open")


if __name__ == "__main__":
    run_check(check_bug)
