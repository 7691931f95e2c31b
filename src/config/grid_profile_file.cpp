#include "config/grid_profile_file.h"

#include "config/grid_profile_csv.h"
#include "config/table_writer.h"
#include "config/text_input.h"
#include "core/error.h"

namespace peerex {
namespace {

/// The physics and the nodes may run this far beyond the end of a run.
constexpr TimeNs kLookaheadNs = kSecond;
/// A stored scenario has the rows for twice its duration plus this time, so that it can be run for longer.
constexpr TimeNs kExtensionNs = 60 * kSecond;

GridProfile load_profile_file(const TableReader& grid, const PlantConfig& plant) {
  const std::filesystem::path& path = plant.grid.profile_file;
  std::string text;
  try {
    text = read_input_file(path);
  } catch (const InputError& error) {
    grid.reject("profile_file", error.what());
  }
  return {path.filename(), parse_profile_csv(std::move(text), path, plant.frequency_hz)};
}

GridProfile read_stored_profile(TableReader table, const PlantConfig& plant) {
  GridProfile profile;
  table("file_name", profile.file_name);
  table.read_time_ms("end_ms", profile.end_ns, 0);
  const std::string text = table.read_long_string("csv");
  table.reject_unknown_keys();
  profile.rows = parse_profile_csv(text, table.locate_keys({"csv"}) + ": grid_profile.csv", plant.frequency_hz);
  return profile;
}

}  // namespace

void read_grid_profile(TableReader& root, Scenario& scenario) {
  GridConfig& grid = scenario.plant.grid;
  if (!root.contains(kGridProfileTable) && grid.profile_file.empty()) return;
  GridProfile profile = grid.profile_file.empty()
                            ? read_stored_profile(root.get_table(kGridProfileTable), scenario.plant)
                            : load_profile_file(root.get_table("grid"), scenario.plant);
  root.check_relation(
      scenario.duration_ns <= profile.end_ns, {"duration_ms", "grid_profile.end_ms"},
      "this stored scenario lacks the later rows of its profile; set grid.profile_file to the whole file");
  const std::size_t row_count = profile.select_rows(0, scenario.duration_ns + kLookaheadNs).size();
  root.check_relation(
      row_count <= GridProfile::kMaxUsedRowCount, {"grid.profile_file", "duration_ms"},
      fmt::format("the run uses {} rows of the profile, and the limit is {}; shorten one or resample it", row_count,
                  GridProfile::kMaxUsedRowCount));
  grid.profile_file.clear();
  profile.replaced_voltage_pu = grid.voltage_pu;
  profile.replaced_fluctuation_pu = grid.fluctuation_pu;
  scenario.grid_profile = std::make_shared<const GridProfile>(std::move(profile));
  const GridSource initial = GridSourceCursor(scenario).read_source(0);
  if (scenario.grid_profile->has_frequency()) grid.initial_speed_deviation_pu = initial.speed_deviation_pu;
  if (!scenario.grid_profile->has_voltage()) return;
  root.check_relation(
      initial.voltage_pu >= kGridVoltageRangePu.minimum && initial.voltage_pu <= kGridVoltageRangePu.maximum,
      {"grid.profile_file", "grid_profile.file_name"},
      fmt::format("voltage_pu is {} at 0 ms; a run starts at {} to {}", initial.voltage_pu, kGridVoltageRangePu.minimum,
                  kGridVoltageRangePu.maximum));
  grid.voltage_pu = initial.voltage_pu;
  grid.fluctuation_pu = 0;
}

std::string format_grid_profile(const GridProfile& profile, TimeNs duration_ns) {
  std::span rows =
      profile.select_rows(0, duration_ns >= kNever / 4 ? kNever : 2 * duration_ns + kExtensionNs + kLookaheadNs);
  rows = rows.first(std::min(rows.size(), GridProfile::kMaxUsedRowCount));
  const TimeNs end_ns = &rows.back() == &profile.rows.back() ? profile.end_ns : rows.back().time_ns - kLookaheadNs;
  TableWriter writer;
  if (!profile.file_name.empty()) writer.add_value("file_name", format_toml_string(profile.file_name));
  if (end_ns != kNever) writer.add_value("end_ms", format_toml_time_ms(end_ns));
  writer.add_value("csv", "'''\n" + format_profile_csv(rows) + "'''");
  return writer.format_table(std::string(kGridProfileTable));
}

}  // namespace peerex
