"""What `compare` counts as a difference."""

from program import run_peerex, write_scenario


def compare_scenarios(first_text: str, second_text: str) -> str:
    for name, text in [("first", first_text), ("second", second_text)]:
        run_peerex("run", write_scenario("plant.unit_count = 1\n" + text), "--output", name)
    return run_peerex("compare", "first", "second").stdout


def test_a_run_equals_its_continuation():
    assert "differ only outside" in compare_scenarios("duration_ms = 200", "duration_ms = 400")


def test_bus_voltages_are_compared_while_the_breaker_is_open():
    text = 'generator.breaker_closed = false\n[[event]]\nat_ms = 300\ntype = "grid_voltage"\nvalue_pu = '
    output = compare_scenarios(text + "1.0", text + "1.05")
    assert "First difference: at 30" in output and "machine of u01" in output
