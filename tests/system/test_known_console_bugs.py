"""The console after a restart of the plant, and after the loss of records."""

from pathlib import Path

import pytest

from browser import open_console
from program import wait_until
from running_plant import SHORT_RECORDS, SMALL_PLANT, start_plant
from test_console_pages import make_port_options, wait_for_refresh


def wait_for_download(file_name, expected_bytes):
    """Waits until the downloaded file `file_name` contains `expected_bytes`."""
    wait_until(lambda: Path(file_name).exists() and expected_bytes in Path(file_name).read_bytes())


def wait_for_error_tab(console, expected_text):
    """Waits until a second tab contains `expected_text`, closes it, and checks that the console is still open."""
    driver = console.driver
    console_handle = driver.current_window_handle
    driver.switch_to.window(wait_until(lambda: set(driver.window_handles) - {console_handle}).pop())
    console.wait_for_text("body", expected_text)
    driver.close()
    driver.switch_to.window(console_handle)
    console.wait_for_text("#navigation", "Overview")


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


@pytest.mark.parametrize("route, loaded_text", [("records", "Download"), ("waveform/{name}", "Efd")])
def test_failed_download_shows_its_error_in_another_tab(route, loaded_text):
    with start_plant(*SMALL_PLANT, *SHORT_RECORDS) as plant, open_console(plant.console_url) as console:
        plant.inject_fault("trigger_record", "u01")
        name = plant.wait_for_records("u01", 6)[0]["name"]
        console.open_page(route.format(name=name))
        console.wait_for_text("main", loaded_text)
        wait_for_refresh(console)
        link = console.find_element(f'a[href$="{name}.dat"]')
        # A missing file gets the same response as a damaged one, whose link the scrubber can remove at any time.
        console.driver.execute_script("""
            const [link] = arguments, url = link.href;
            link.href = new URL("missing.dat", url);
            link.click();
            link.href = url;""", link)
        wait_for_error_tab(console, "intact copy")
        assert list(Path().glob("*.dat")) == []

        link.click()
        assert plant.run_curl(f"records/{name}.dat", "--output", "expected.dat")[0] == 200
        wait_for_download(f"{name}.dat", Path("expected.dat").read_bytes())


def test_overlapping_downloads_are_all_saved():
    with start_plant(*SMALL_PLANT, *SHORT_RECORDS) as plant, open_console(plant.get_url("/#/records")) as console:
        plant.inject_fault("trigger_record", "u01")
        file_names = [f"{record['name']}.cfg" for record in plant.wait_for_records("u01", 6)[:3]]
        wait_for_refresh(console)
        links = [console.find_element(f'a[href$="{file_name}"]') for file_name in file_names]
        plant.inject_fault("pause", "gateway1", "duration_ms=1200")
        for link in links:
            link.click()
        for file_name in file_names:
            wait_for_download(file_name, b"u01")


def test_alarm_download_uses_the_other_gateway_and_reports_a_stopped_plant():
    with start_plant(*SMALL_PLANT, *make_port_options()) as plant, open_console(plant.get_url("/#/alarms")) as console:
        console.wait_for_text("#connection", "gateway1")
        plant.inject_fault("crash", "gateway1")
        link = console.find_element(f'a[href="{plant.get_url("/api/v1/alarms/events", 1)}"]')
        console.wait_for_text("tr", "gateway1", "Raised")
        link.click()
        wait_for_download("alarms.csv", b"gateway1")
        wait_until(lambda: len(console.driver.window_handles) == 1)
        plant.run_command("down")
        console.wait_for_text("#banner", "No gateway answers")
        link.click()
        wait_for_error_tab(console, "ERR_CONNECTION_REFUSED")


def test_stale_unit_shows_that_it_requires_a_setpoint():
    with start_plant("--set", "plant.unit_count=1", "--jobs", 1) as plant, open_console(plant.console_url) as console:
        plant.wait_for_time(plant.inject_fault("crash", "u01.*", "disk=empty", "duration_ms=50") + 500)
        wait_for_refresh(console)
        console.wait_for_text(".unit", "STALE", "Setpoint required")
        console.wait_for_text("#banner", "active alarms")


def test_console_stays_on_the_less_stale_gateway():
    with start_plant("--set", "plant.unit_count=1", "--jobs", 1) as plant, open_console(plant.console_url) as console:
        plant.wait_for_time(300)
        plant.inject_fault("isolate", "gateway2")
        plant.wait_for_time(plant.inject_fault("crash", "u01.*", "disk=empty", "duration_ms=50") + 500)
        script = "return import('./api.js').then((api) => api.fetchStatus().then(api.getSelectedOrigin))"
        assert [console.driver.execute_script(script) + "/" for _ in range(4)] == [plant.get_url("/")] * 4


@pytest.mark.parametrize("cut_options", [[], ["from=u01.*"]])
def test_console_leaves_an_isolated_gateway_although_the_other_is_stale_too(cut_options):
    with start_plant("--set", "plant.unit_count=1", "--jobs", 1) as plant, open_console(plant.console_url) as console:
        plant.wait_for_time(plant.inject_fault("isolate", "u01.c*", "from=gateway?") + 500)
        # A new page starts with gateway1, whichever gateway became stale first.
        console.driver.refresh()
        wait_for_refresh(console)
        plant.wait_for_time(plant.inject_fault("isolate", "gateway1", *cut_options) + 500)
        script = "return import('./api.js').then((api) => api.fetchStatus())"
        for _ in range(4):
            status = console.driver.execute_script(script)
            assert (status["gateway"], status["stale"], status["alarms_stale"]) == ("gateway2", True, True)


@pytest.mark.parametrize("fault, badge", [(["crash", "u01.c*"], "STALE"),
                                          (["isolate", "u01.s*", "from=u01.c*"], "No measurement")])
def test_unit_without_a_current_measurement_shows_its_open_breaker(fault, badge):
    with start_plant(*SMALL_PLANT) as plant, open_console(plant.console_url) as console:
        plant.inject_fault("load_rejection", "u01")
        console.wait_for_text(".unit", "Breaker open")
        assert console.read_texts(".unit")[0].count("Breaker open") == 1
        plant.wait_for_time(plant.inject_fault(*fault) + 500)
        wait_for_refresh(console)
        console.wait_for_text(".unit", badge, "Breaker open")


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
