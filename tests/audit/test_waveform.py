"""One wrong sample in any channel of a record is found."""

import copy

import pytest

from .comtrade import CHANNELS, read_record
from .evidence import Run, UnitHistory
from .scenarios import SHORT_RECORDS, run_scenario
from .waveform import WaveformReference


@pytest.fixture(scope="module")
def evidence(tmp_path_factory):
    directory = tmp_path_factory.mktemp("waveform") / "run"
    run_scenario(directory, [{"type": "grid_fault", "at_ms": 150.3, "duration_ms": 80, "reactance_pu": 0.1}],
                 ["duration_ms=600", "plant.unit_count=1", "generator.rating_mva=120",
                  "generator.rated_voltage_kv=13.8", *SHORT_RECORDS])
    record = read_record(next(directory.glob("nodes/archive1/records/u01_s1_*.cfg")))
    return WaveformReference(UnitHistory(Run(directory), "u01")), record


def find_error(evidence, edit_rows, shift_us=0):
    reference, record = evidence[0], copy.deepcopy(evidence[1])
    edit_rows(record.rows)
    return reference.find_error(record, record.start_us + shift_us)


def test_correct_record_has_no_error(evidence):
    assert find_error(evidence, lambda rows: None) == ""


@pytest.mark.parametrize("channel_index", range(len(CHANNELS)))
def test_one_wrong_value_is_found(evidence, channel_index):
    def edit_rows(rows):
        rows[700] = tuple(value + 150 * (index == 2 + channel_index) for index, value in enumerate(rows[700]))

    assert find_error(evidence, edit_rows).startswith("sample 700 ")


def test_repeated_sample_is_found(evidence):
    assert find_error(evidence, lambda rows: rows.__setitem__(700, rows[699])).startswith("sample 700 ")


def test_fault_that_appears_early_is_found(evidence):
    assert find_error(evidence, lambda rows: None, shift_us=-100)
