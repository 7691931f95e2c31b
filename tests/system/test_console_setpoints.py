"""Raising and lowering a unit and the station from the console, and what the form says afterwards."""

import signal

import pytest

from browser import open_console
from program import wait_until
from running_plant import SHORT_RECORDS, SMALL_PLANT, start_plant


@pytest.fixture
def plant(request):
    with start_plant(*SMALL_PLANT, *SHORT_RECORDS, *getattr(request, "param", [])) as running_plant:
        yield running_plant


@pytest.fixture
def console(plant):
    with open_console(plant.console_url) as browser_console:
        yield browser_console


def take_step(console, direction, old_text, new_text):
    console.find_element(f"#setpoint-{direction}:enabled").click()
    console.wait_for_text("dialog", f"{old_text} → {new_text}")
    console.confirm_write()
    console.wait_for_text("#setpoint-result", f"Acknowledged: {new_text}")


def read_setpoint(plant, unit="u01"):
    setpoint = plant.fetch_json(f"units/{unit}/setpoint", gateway_index=1)
    return setpoint["mode"], setpoint["value_pu"]


def test_steps_of_a_power_factor_pass_through_one(plant, console):
    plant.run_command("setpoint", "u01", -0.999, "--mode", "power_factor")
    console.open_page("unit/u01")
    console.wait_for_text("#readings", "Setpoint\n0.9990lead")
    take_step(console, "raise", "0.9990 lead", "Power factor 0.9990 lag")
    assert read_setpoint(plant) == ("power_factor", 0.999)
    console.wait_for_text("#readings", "Setpoint\n0.9990lag")
    take_step(console, "lower", "0.9990 lag", "Power factor 0.9990 lead")
    assert read_setpoint(plant) == ("power_factor", -0.999)


def test_step_beyond_a_limit_is_not_offered_for_confirmation(plant, console):
    plant.run_command("setpoint", "u01", 1.1)
    console.open_page("unit/u01")
    console.wait_for_text("#readings", "Setpoint\n1.1000")
    console.find_element("#setpoint-raise:enabled").click()
    console.wait_for_text("#setpoint-result", "Not sent", "0.9 to 1.1")
    assert console.read_texts("dialog") == []


def test_step_is_not_sent_if_the_setpoint_changes_during_its_confirmation(plant, console):
    console.open_page("unit/u01")
    console.wait_for_text("#readings", "Setpoint")
    console.find_element("#setpoint-raise:enabled").click()
    plant.run_command("setpoint", "u01", 0.99)
    console.wait_for_text("dialog", "0.9900 pu →")
    console.confirm_write()
    console.wait_for_text("#setpoint-result", "Not sent", "changed meanwhile")
    assert read_setpoint(plant) == ("voltage", 0.99)


def test_form_says_when_another_client_has_replaced_its_setpoint(plant, console):
    console.open_page("unit/u01")
    console.enter_setpoint("1.002")
    console.confirm_write()
    console.wait_for_text("#setpoint-result", "Acknowledged")
    plant.run_command("setpoint", "u01", 1.004)
    console.wait_for_text("#setpoint-result", "Replaced", "1.0020")


# The console and the test read the bus voltage at different times, and the default grid moves it by 0.001 pu a second.
@pytest.mark.parametrize("plant", [["--set", "grid.fluctuation_pu=0", "--set", "sensor.noise_rms_pu=0"]],
                         indirect=True, ids=["constant_grid"])
def test_station_is_raised_and_lowered_also_when_a_gateway_crashes_in_the_write(plant, console):
    console.find_element("#setpoint-raise:enabled").click()
    bus_voltage_pu = plant.fetch_json("status")["station"]["bus_voltage_pu"]
    console.confirm_write()
    console.wait_for_text("#setpoint-result", "Acknowledged: Bus voltage")
    mode, target_pu = read_setpoint(plant)
    assert (mode, target_pu) == ("bus_voltage", pytest.approx(bus_voltage_pu + 0.002, abs=0.001))
    console.wait_for_text("#station-readings", f"Bus voltage {target_pu:.4f}", "2 of 2 units")

    console.find_element("#setpoint-lower:enabled").click()
    plant.wait_for_time(plant.inject_fault("pause", "gateway1") + 10)
    console.confirm_write()
    plant.signal_node("gateway1", signal.SIGKILL)
    wait_until(lambda: not console.read_texts("#setpoint-result")[0].startswith("Waiting"))
    assert [read_setpoint(plant, unit) for unit in ["u01", "u02"]] == [read_setpoint(plant)] * 2
    if console.read_texts("#setpoint-result")[0].startswith("Unknown"):
        assert read_setpoint(plant)[1] == target_pu
        take_step(console, "lower", f"{target_pu:.4f} pu", f"Bus voltage {target_pu - 0.002:.4f}")
    assert read_setpoint(plant)[1] == pytest.approx(target_pu - 0.002)


def test_link_to_the_other_gateway_keeps_the_token_and_the_page(plant, console):
    console.open_page("unit/u02")
    selector = f'#connection a[href$=":{plant.http_port + 1}/#/unit/u02"]'
    console.find_element(selector).click()
    wait_until(lambda: console.driver.current_url == plant.get_url("/#/unit/u02", 1))
    console.enter_setpoint("1.002")
    console.confirm_write()
    console.wait_for_text("#setpoint-result", "Acknowledged")

    console.find_element("#session-button").click()
    console.driver.get(plant.get_url("/"))
    console.wait_for_text("#session-button", "Sign in")


def test_waveform_readout_has_a_rounded_time_and_its_unit(plant, console):
    plant.inject_fault("trigger_record", "u01")
    console.open_page(f"waveform/{plant.wait_for_records('u01', 1)[0]['name']}")
    wait_until(console.read_chart)
    console.driver.execute_script("return import('./chart.js').then(({graphs}) => graphs[0].setSelection(1))")
    digits, unit = console.read_texts(".legend")[0].partition(":")[0].split()
    assert (len(digits.partition(".")[2]), unit) == (2, "ms")
