"""The console after a restart of the plant, and after the loss of records."""

from pathlib import Path

from browser import open_console
from program import wait_until
from running_plant import SHORT_RECORDS, SMALL_PLANT, start_plant
from test_console_pages import make_port_options, wait_for_refresh


def test_cancelling_a_fault_of_an_earlier_run_ends_no_other_fault():
    port_options = make_port_options()
    with start_plant(*SMALL_PLANT, *port_options) as first_plant, open_console(first_plant.console_url) as console:
        first_plant.inject_fault("pause", "u01.c2", "duration_ms=9000000")
        console.open_page("faults")
        console.find_element("[data-fault]").click()
        console.wait_for_text("dialog", "u01.c2")
        first_plant.run_command("down")
        with start_plant(*SMALL_PLANT, *port_options) as plant:
            plant.wait_for_time(plant.inject_fault("crash", "u02.c1") + 50)
            console.wait_for_text("tr", "u02.c1", "Cancel")
            if console.read_texts("dialog"):
                console.confirm_write()
                wait_until(lambda: console.read_texts("#fault-result") != [""])
                assert console.read_texts("#fault-result")[0].startswith("No such fault")
            # A gateway's list of faults is a periodic sample, but only an active fault can be cancelled.
            console.find_element("[data-fault]").click()
            console.confirm_write()
            console.wait_for_text("#fault-result", "Cancelled: Crash at u02.c1")


def test_record_without_an_intact_copy_is_listed_as_lost():
    with start_plant(*SMALL_PLANT, *SHORT_RECORDS) as plant, open_console(plant.get_url("/#/records")) as console:
        plant.inject_fault("trigger_record", "u01")
        record = plant.wait_for_records("u01", 6)[0]
        paths = [Path("plant/nodes", archive, "records", f"{record['name']}.dat")
                 for archive in ("archive1", "archive2")]
        wait_until(lambda: all(path.exists() for path in paths))
        plant.wait_for_time(plant.read_status()["plant_ms"] + 500)
        for path in paths:
            path.write_bytes(bytes(path.stat().st_size))
        assert plant.run_curl(f"records/{record['name']}.dat", "--output", "record.dat")[0] != 200
        wait_until(lambda: any(f"{record['node']}\tLost" in row for row in console.read_texts("tbody tr")))


def test_records_of_erased_archives_are_listed_as_lost():
    with start_plant(*SMALL_PLANT, *SHORT_RECORDS) as plant:
        plant.inject_fault("trigger_record", "u01")
        plant.wait_for_records("u01", 6)
        plant.wait_for_time(plant.read_status()["plant_ms"] + 500)
        plant.run_command("down")
    with start_plant(*SMALL_PLANT, *SHORT_RECORDS) as plant, open_console(plant.get_url("/#/records")) as console:
        console.wait_for_text("main", "1 to 6 of 6")
        plant.wait_for_time(plant.inject_fault("crash", "archive*", "disk=empty", "duration_ms=50") + 1500)
        wait_for_refresh(console)
        assert len([text for text in console.read_texts("tbody tr") if "u01.s" in text]) == 6
