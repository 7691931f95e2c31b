"""What `compare` counts as a difference."""

from program import run_peerex, write_scenario


def compare_scenarios(first_text: str, second_text: str, unit_count: int = 1) -> str:
    for name, text in [("first", first_text), ("second", second_text)]:
        run_peerex("run", write_scenario(f"plant.unit_count = {unit_count}\n{text}"), "--output", name)
    return run_peerex("compare", "first", "second").stdout


def test_a_run_equals_its_continuation():
    assert "differ only outside" in compare_scenarios("duration_ms = 200", "duration_ms = 400")


def test_bus_voltages_are_compared_while_the_breaker_is_open():
    text = 'generator.breaker_closed = false\n[[event]]\nat_ms = 300\ntype = "grid_voltage"\nvalue_pu = '
    output = compare_scenarios(text + "1.0", text + "1.05")
    assert "First difference: at 30" in output and "machine of u01" in output


def test_a_cycle_that_the_end_of_the_shorter_run_cuts_is_no_difference():
    assert "differ only outside" in compare_scenarios("duration_ms = 200", "duration_ms = 400", unit_count=4)


def test_a_sensor_step_that_the_end_of_the_shorter_run_cuts_is_no_difference():
    assert "differ only outside" in compare_scenarios("duration_ms = 200.02", "duration_ms = 400")


def test_the_position_of_an_event_in_its_file_is_no_difference():
    event = '[[event]]\ntype = "pause"\ntarget = "u01.c1"\nduration_ms = 20\nat_ms = '
    output = compare_scenarios(f"{event}100", f"{event}800\n{event}100")
    assert "First difference: at 800 ms" in output


def test_reordered_events_are_not_called_a_difference_outside_the_run():
    first, second = (f'[[event]]\ntype = "pause"\ntarget = "u01.c1"\nduration_ms = 20\nat_ms = {at_ms}\n'
                     for at_ms in [100, 800])
    assert "No compared row differs" in compare_scenarios(first + second, second + first)
