#pragma once

#include "tests/support/plant_run.h"

namespace peerex {

/// Checks one statement about the rows of a table of `peerex export`:
///
///     COUNT TABLE FROM_MS..TO_MS CONDITION...
///     3+ controllers 420..430 node=u01.c[12] state=joining
///
/// COUNT is the number of rows that meet every condition, and a trailing + makes it a minimum. A condition is a column,
/// one of = != < >, and a value. = and != match a shell pattern; < and > compare numbers, and fail on an empty cell.
/// Throws std::invalid_argument if `expectation` is malformed or names an unknown table or column.
[[nodiscard]] testing::AssertionResult check_history_expectation(const PlantRun& run, const std::string& expectation);

}  // namespace peerex
