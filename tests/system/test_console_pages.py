"""The console makes no false statement, and no write that its page cannot show."""

from browser import open_console
from program import wait_until
from running_plant import SMALL_PLANT, start_plant


def test_leaving_a_page_closes_its_confirmation():
    with start_plant(*SMALL_PLANT) as plant, open_console(plant.console_url) as console:
        console.open_page("unit/u02")
        console.enter_setpoint("1.01")
        console.find_element("#confirm")
        console.open_page("unit/u01")
        wait_until(lambda: console.read_texts("dialog") == [])
        assert plant.fetch_json("units/u02/setpoint")["value_pu"] == 1


def test_unit_with_an_open_breaker_shows_no_stator_current():
    settings = ["generator.rating_mva=120", "generator.rated_voltage_kv=13.8",
                "unit.u01.generator.breaker_closed=false"]
    with start_plant(*SMALL_PLANT, *(f"--set={setting}" for setting in settings)) as plant:
        plant.wait_for_time(300)
        assert plant.read_status("u01")["measurement"]["stator_current_ka"] == 0
        assert plant.read_status("u02")["measurement"]["stator_current_ka"] > 3
        with open_console(plant.get_url("/#/unit/u01")) as console:
            console.wait_for_text("dl", "Stator current", "0.00")
