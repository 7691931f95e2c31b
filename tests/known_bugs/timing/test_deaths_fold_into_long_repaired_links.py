"""A unit's power loss must be logged and marked, also after links were repaired while no gateway ran."""

from harness.check import IS_CONTROL, run_check, wait_for_value
from harness.gateways import Plant


def check_bug(_):
    with Plant("plant.unit_count=2") as plant:
        def list_alarms(section, alarm):
            return [row for row in plant.get_json(0, "alarms")[section] if row["alarm"] == alarm]

        plant.check_command("fault", "link_down", "a.hall/up", "b.hall/up")
        wait_for_value(lambda: len(list_alarms("active", "link_down")) == 2, "both trunks are named")
        plant.wait_plant_ms(500)  # The gateways store both rows.
        if not IS_CONTROL:
            plant.check_command("fault", "crash", "gateway1", "gateway2")
        plant.check_command("clear")
        wait_for_value(lambda: not plant.get_json(0, "alarms")["stale"], "gateway1 is current")
        plant.wait_plant_ms(2000)
        plant.post_json(0, "alarms/acknowledge", {})
        alarms = plant.get_json(0, "alarms")
        assert not alarms["active"] and not alarms["unacknowledged"], alarms

        start_ms = plant.get_json(0, "status")["plant_ms"]
        plant.check_command("fault", "crash", "u01.*")
        wait_for_value(lambda: list_alarms("active", "node_dead"), "node_dead is active")
        plant.wait_plant_ms(300)
        active_count = len(list_alarms("active", "node_dead"))
        plant.check_command("clear")
        plant.wait_plant_ms(2000)
        marked_count = len(list_alarms("unacknowledged", "node_dead"))
        row_count = sum(row["active"] and row["plant_ms"] > start_ms for row in list_alarms("log", "node_dead"))
        print([(row["alarm"], row["subject"]) for row in plant.get_json(0, "alarms")["unacknowledged"]][:5])
        return marked_count < active_count, (f"of {active_count} node_dead alarms that were active, {marked_count} are "
                                             f"unacknowledged afterwards and {row_count} have a row in the log")


if __name__ == "__main__":
    run_check(check_bug)
