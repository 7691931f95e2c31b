"""The console's pages in a browser: what they show is true, and an operator can use them."""

import math
import signal

import pytest

from browser import open_console
from program import wait_until
from running_plant import SHORT_RECORDS, SMALL_PLANT, TIMEOUT_S, start_plant

# A record dump overloads the trunk, and control frames queue behind it.
FIFO_NETWORK = ["--set", "network.priority_queues=false", "--set", "network.shaping=false",
                "--set", "network.link_rate_mbit_s=100"]
LIST_CLIPPED_ELEMENTS = """
    const isOffScreen = (element) => element.getBoundingClientRect().right > document.documentElement.clientWidth + 1;
    const hasOverflow = (element) => element.matches(".scroll, nav, .unit, #banner > *") &&
        (element.scrollWidth > element.clientWidth + 1 || element.scrollHeight > element.clientHeight + 1);
    return [...document.querySelectorAll("a, button, input, select, td, dd, .scroll, nav")]
        .filter((element) => isOffScreen(element) || hasOverflow(element)).map((element) => element.outerHTML);
"""


@pytest.fixture
def plant():
    with start_plant(*SMALL_PLANT, *SHORT_RECORDS) as running_plant:
        yield running_plant


@pytest.fixture
def console(plant):
    with open_console(plant.console_url) as browser_console:
        browser_console.set_viewport(1280, 800)
        yield browser_console


def wait_for_chart(console, is_expected):
    """Returns the chart's columns after the time, once is_expected(*columns) holds."""
    def read_columns():
        columns = list(zip(*console.read_chart()))[1:]
        return columns if columns and is_expected(*columns) else None

    return wait_until(read_columns, TIMEOUT_S)


def remove_gaps(values):
    return [value for value in values if value is not None]


def test_breach_that_no_page_watched_is_drawn_at_its_true_height():
    with start_plant(*SMALL_PLANT, *SHORT_RECORDS, *FIFO_NETWORK) as plant:
        plant.inject_fault("grid_fault", "reactance_pu=0.1", "duration_ms=20")
        plant.wait_for_records("u02", 6)
        plant.wait_for_time(plant.inject_fault("crash", "gateway1", "duration_ms=50") + 500)
        with open_console(plant.get_url("/#/network")) as console:
            console.wait_for_text("#breaches tr.high", "Deadline missed")
            latencies_a_us, _, deadlines_us, _ = wait_for_chart(console, lambda *columns: True)
            breaches = "".join(console.read_texts("#breaches tr.high"))
            console.open_page("unit/u01")
            console.select_option("#trend-window", "run")
            _, lowest_pu, _ = wait_for_chart(console, lambda *columns: True)
        plant.run_command("down", expected_status=1)

    deliveries = plant.export_table("deliveries")
    peak_us = max(float(row["max_latency_us"]) for row in deliveries)
    assert peak_us > 1000 and f"{math.ceil(peak_us):,} µs" in breaches
    assert max(remove_gaps(latencies_a_us)) == pytest.approx(max(float(row["max_latency_a_us"]) for row in deliveries))
    assert set(remove_gaps(deadlines_us)) == {400}
    voltages_pu = [float(row["voltage_pu"]) for row in plant.export_table("machines", "--unit", "u01")]
    assert min(voltages_pu) < 0.9 and min(remove_gaps(lowest_pu)) == pytest.approx(min(voltages_pu), abs=1e-5)


def test_trend_requests_are_validated(plant):
    assert plant.send_request("network/trend?window=hour") == (
        400, {"error": 'window: expected one of minute, ten_minutes, run, got "hour"'})
    assert plant.send_request("units/u03/trend")[0] == 404
    assert plant.fetch_json("units/u02/trend?window=ten_minutes", 1)["interval_ms"] == 1000


def test_messages_of_a_crashed_or_isolated_node_do_not_count_as_lost():
    with start_plant(*SMALL_PLANT) as plant:
        for fault in (("isolate", "u01.c2"), ("crash", "u02.b1"), ("isolate", "u02.s1", "direction=out")):
            plant.wait_for_time(plant.inject_fault(*fault, "duration_ms=30") + 150)
        plant.wait_for_time(plant.inject_fault("link_down", "u01.c2/a", "duration_ms=30") + 150)
        wait_until(lambda: plant.fetch_json("network")["lans"][0]["lost_count"] > 0)
        network = plant.fetch_json("network")
    assert (network["lans"][1]["lost_count"], network["first_copy"]["lost_count"]) == (0, 0)


def test_latency_chart_of_a_ring_has_the_first_copy():
    settings = ["topology=hsr-ring", "unit_uplink_delay_us=120", "trunk_delay_us=120"]
    with (start_plant(*SMALL_PLANT, *(f"--set=network.{setting}" for setting in settings)) as plant,
          open_console(plant.get_url("/#/network")) as console):
        columns = wait_for_chart(console, lambda *columns: remove_gaps(columns[-1]))
        lan_a_us, lan_b_us, _, first_copy_us = (max(remove_gaps(column)) for column in columns)
        expected_us = max(pair[1] for pair in remove_gaps(plant.fetch_json("network/trend")["columns"]["latency_us"]))
        assert first_copy_us == pytest.approx(expected_us, rel=0.1)
        assert first_copy_us < min(lan_a_us, lan_b_us)


def test_return_to_a_snapshot_removes_the_result_of_the_ended_run(plant, console):
    plant.run_command("snapshot", "save", "exercise")
    console.open_page("unit/u01")
    console.enter_setpoint("1.004")
    console.confirm_write()
    console.wait_for_text("#setpoint-result", "Acknowledged")
    plant.run_command("snapshot", "restore", "exercise")
    console.wait_for_text("#connection", "from exercise")
    console.wait_for_text("#readings", "Setpoint\n1.0000")
    assert console.read_texts("#setpoint-result") == [""]


def test_active_alarm_is_the_newest_row_of_the_folded_log(plant, console):
    start_ms = plant.inject_fault("pause", "u01.c1", "duration_ms=30", "repeat_count=5", "repeat_interval_ms=100")
    plant.wait_for_time(start_ms + 600)
    plant.wait_for_time(plant.inject_fault("crash", "u02.b1") + 600)
    plant.inject_fault("pause", "u01.c1")
    console.open_page("alarms")
    console.wait_for_text("#alarm-log tbody tr:first-child", "u01.c1", "Raised")
    console.wait_for_text("#alarm-log tbody tr", "u01.c1", "Raised", "5 times")


def test_cut_trunks_are_named_and_show_no_traffic_and_no_latency(plant, console):
    console.open_page("network")
    plant.inject_fault("link_down", "a.hall/up")
    console.wait_for_text("#lans .warning", "LAN A", "No delivery", "Down: a.hall/up")
    console.wait_for_text("tr.warning", "a.hall → a.room", "Down", "0.0")
    assert console.read_texts("#deliveries .high") == []
    trunk = next(port for port in plant.fetch_json("network")["lans"][0]["ports"] if port["name"] == "a.hall>a.room")
    assert trunk["down"] and sum(trunk["load_mbit_s"].values()) == 0

    console.open_page("overview")
    console.wait_for_text("dl", "Units with full redundancy\n0of 2")
    console.open_page("network")

    plant.wait_for_time(plant.inject_fault("link_down", "b.hall/up") + 200)
    console.wait_for_text("#lans .warning", "LAN B", "No delivery", "Down: b.hall/up")
    console.wait_for_text("#deliveries .high", "No delivery")
    console.open_page("overview")
    console.wait_for_text("dl", "Units on line\n–of 2, 2 unknown")
    assert not any("Breaker open" in text for text in console.read_texts(".unit"))
    console.open_page("network")
    plant.run_command("clear")
    latencies_a_us, latencies_b_us, *_ = wait_for_chart(console, lambda first, second, *_: first[-2] and second[-2])
    assert latencies_a_us[:-1].count(None) >= latencies_b_us[:-1].count(None) > 0
    console.wait_for_text("#breaches tr.high", "Lost on both LANs")


@pytest.mark.parametrize("mode, text, title, expected_reading, plotted_setpoint", [
    ("power_factor", "-0.99", "Power factor", "0.9900lead", -math.acos(0.99)),
    ("reactive_power", "0.05", "Reactive power", "0.0500pu", 0.05),
    ("field_current", "1.4", "Field current", "1.4000pu", 1.4),
])
def test_each_mode_shows_its_own_quantity(plant, console, mode, text, title, expected_reading, plotted_setpoint):
    console.open_page("unit/u01")
    console.select_option("#setpoint-mode", mode)
    console.enter_setpoint(text)
    console.confirm_write()
    console.wait_for_text("#readings", f"Mode in force\n{title}\n{title}\n", f"Setpoint\n{expected_reading}")
    highest, _, _ = wait_for_chart(console, lambda *columns: columns[2][-2] == pytest.approx(plotted_setpoint))
    assert console.find_element("#trend-quantity").get_attribute("value") == mode
    assert abs(highest[-2] - plotted_setpoint) < 0.3

    plant.inject_fault("crash", "u01.c1")
    console.open_page("overview")
    console.wait_for_text(".unit", "u01", title, "alarm", f"SP {abs(float(text)):.3f}")
    shown_value = float(console.read_texts(".unit .value")[0])
    measurement = plant.fetch_json("units/u01")["measurement"]
    measured_value = abs(measurement[mode]) if mode == "power_factor" else measurement[f"{mode}_pu"]
    assert shown_value == pytest.approx(measured_value, abs=0.1)
    assert console.read_texts(".unit .reading")[0].endswith(" pu") == (mode != "power_factor")


def test_off_is_shown_as_pending_until_the_breaker_opens(plant, console):
    console.open_page("unit/u01")
    console.select_option("#setpoint-mode", "off")
    console.find_element("#setpoint-submit").click()
    console.wait_for_text("dialog", "→ Off.", "stays excited")
    console.confirm_write()
    console.wait_for_text("#setpoint-result", "Acknowledged", "stays excited")
    console.wait_for_text("#readings", "Mode in force\nVoltage", "Setpoint\n–", "Requested: Off", "breaker")
    console.open_page("overview")
    console.wait_for_text(".unit", "u01", "Voltage", "SP –", "Off pending")
    plant.inject_fault("load_rejection", "u01")
    console.wait_for_text(".unit .mode", "Off")


def test_both_addresses_are_shown_and_a_failover_names_the_one_to_use(plant, console):
    first, second = (f"127.0.0.1:{plant.http_port + index}" for index in range(2))
    console.wait_for_text("#connection", "gateway1", first, second)
    plant.signal_node("gateway1", signal.SIGKILL)
    console.wait_for_text("#failover", first, "uses gateway2", f"http://{second}/")
    assert console.find_element("#failover a").get_attribute("href") == f"http://{second}/#/overview"
    plant.run_command("clear")
    console.wait_for_text("#connection", "gateway1")
    assert console.read_texts("#failover") == [""]


def test_bad_token_blocks_no_later_write(plant):
    with open_console(plant.get_url("/#/unit/u01")) as console:
        console.driver.execute_script("sessionStorage.setItem('token', 'пароль')")
        console.enter_setpoint("1.002")
        token = console.find_element("#token")
        token.send_keys("пароль")
        console.confirm_write()
        assert "keyboard layout" in token.get_attribute("validationMessage")
        token.clear()
        token.send_keys("0" * 32)
        console.confirm_write()
        console.wait_for_text("#setpoint-result", "Refused", "token is wrong")
        console.enter_setpoint("1.002")
        console.find_element("#token").send_keys(f" {plant.token}\u00a0")
        console.confirm_write()
        console.wait_for_text("#setpoint-result", "Acknowledged")


def test_setpoint_without_a_quorum_is_explained_in_words(plant, console):
    console.open_page("unit/u01")
    plant.inject_fault("crash", "u01.c[12]")
    console.enter_setpoint("1.002")
    console.confirm_write()
    console.wait_for_text("#setpoint-result", "Refused", "unchanged", "Fewer than three")
    assert "_" not in console.read_texts("#setpoint-result")[0]


def test_mistyped_fault_can_be_cancelled(plant, console):
    plant.inject_fault("pause", "u02.c2", "duration_ms=9000000")
    console.open_page("faults/u01")
    console.find_element('[aria-label="Pause a controller: duration"]').send_keys("00000")
    console.find_element('button[aria-label="Pause a controller"]').click()
    console.wait_for_text("dialog", "5,000,000 ms")
    console.confirm_write()
    console.wait_for_text("tr", "u01.c2", "Cancel")
    console.find_element("tr:last-child [data-fault]").click()
    console.confirm_write()
    console.wait_for_text("#fault-result", "Cancelled", "u01.c2")
    console.wait_for_text("h2", "Active and scheduled faults (1)")
    console.wait_for_text("tr", "u02.c2", "Cancel")
    wait_until(lambda: plant.fetch_json("units/u01")["driving_controller_count"] == 4, TIMEOUT_S)
    assert plant.send_request("faults/99/cancel", {})[0] == 400
    assert plant.run_curl("faults/0/cancel", "--request", "POST", token="0" * 32)[0] == 401


def test_double_click_on_older_stops_at_the_last_page(plant, console):
    plant.inject_fault("trigger_record", "u*", "repeat_count=21", "repeat_interval_ms=300")
    wait_until(lambda: plant.fetch_json("records")["total_count"] == 252, TIMEOUT_S)
    console.open_page("records")
    console.wait_for_text("main", "1 to 240 of 252")
    console.driver.execute_script("arguments[0].click(); arguments[0].click()", console.find_element("#older"))
    console.wait_for_text("main", "241 to 252 of 252")


def test_unknown_address_leaves_the_alarm_banner(plant, console):
    plant.inject_fault("crash", "u01.c1")
    for route, expected_text in [
        ("unit/u99", '"u99"'), ("records/ü 1", '"ü 1"'), ("faults/u03", "u01 to u02"), ("waveform/none", "none.cfg"),
        ("unit/%", '"%"'), ("unit", '""'), ("units", '"units"'),
    ]:
        console.open_page(route)
        console.wait_for_text("main", "Not found", expected_text)
        console.wait_for_text("#banner", "u01.c1")
        assert console.read_texts(".stale, .disconnected") == []


def test_waveform_axes_have_a_scale_at_1280_by_800(plant, console):
    plant.inject_fault("trigger_record", "u01")
    console.open_page(f"waveform/{plant.wait_for_records('u01', 1)[0]['name']}")
    console.wait_for_text(".legend", "Efd")
    for index in (1, 2, 3):
        for axis in "xy":
            assert len(set(console.read_texts(f".chart:nth-child({index}) .dygraph-axis-label-{axis}"))) >= 3


def test_phone_layout_hides_nothing(plant, console):
    plant.inject_fault("trigger_record", "u*")
    plant.inject_fault("link_down", "a.hall/up")
    name = plant.wait_for_records("u01", 1)[0]["name"]
    console.set_viewport(360, 740)
    for route, text in [("overview", "u02"), ("unit/u01", "u01.b8"), ("network", "a.hall/up"), ("alarms", "LAN A"),
                        ("records", "Download"), (f"waveform/{name}", "Efd"), ("faults", "Cancel")]:
        console.open_page(route)
        console.wait_for_text("main", text)
        assert console.driver.execute_script(LIST_CLIPPED_ELEMENTS) == [], route
