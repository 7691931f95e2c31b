#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "config/event.h"
#include "config/grid_profile.h"
#include "config/plant.h"

namespace peerex {

enum class StartMode : std::uint8_t { kSteady, kCold };
constexpr auto get_enum_names(StartMode) { return make_names("steady", "cold"); }

/// [operators]: generated setpoint traffic.
struct OperatorsConfig {
  int client_count = 1;
  /// All clients together; 0 generates nothing.
  double rate_per_s = 0;
  double zipf_exponent = 0;
  double step_pu = 0.0005;
  /// The units that `target` names, or all units.
  std::vector<UnitId> units;

  template <typename Visitor>
  void visit_fields(Visitor& visit) {
    visit("client_count", client_count, Range{1, 1000});
    visit("rate_per_s", rate_per_s, Range{0, 10'000});
    visit("zipf_exponent", zipf_exponent, Range{0, 10});
    visit("step_pu", step_pu, Range{0, 0.2});
  }
};

/// What one station's scenario holds about the cascade around it.
struct CascadeStation {
  int index = 0;
  std::uint64_t cascade_seed = 0;
  /// The other stations' grid faults, line trips and load rejections.
  std::vector<Event> remote_events;
};

/// The subdirectory in which a run keeps the state that it started from.
inline constexpr std::string_view kInitialStateDirectory = "initial_state";

struct Scenario {
  /// kNever (`duration_ms = inf`) for a plant that keeps running.
  TimeNs duration_ns = 0;
  std::uint64_t seed = 1;
  StartMode start = StartMode::kSteady;
  /// The disks that the run starts from; empty for a new plant.
  std::filesystem::path initial_state;
  PlantConfig plant;
  /// The content that plug-ins must have. Each element is a checksum, a space and the library's path.
  std::vector<std::string> plugin_checksums;
  /// Null without grid.profile_file.
  std::shared_ptr<const GridProfile> grid_profile;
  OperatorsConfig operators;
  /// In file order, which also orders events that start at the same instant.
  std::vector<Event> events;
  /// [station_loss_ms]: by station index, the time at which the station's simulator ends as if its machine had failed.
  std::map<int, TimeNs> station_losses_ns;
  /// Set only by select_station().
  std::optional<CascadeStation> station;
  /// Keeps the events that start after the end, because the history identifies each event by its index.
  bool is_stopped_early = false;
  /// The file that load_scenario() read, for the reports. format_scenario() omits it.
  std::string source_path;
};

/// The first station keeps the cascade's seed.
[[nodiscard]] std::uint64_t derive_station_seed(std::uint64_t cascade_seed, int station);
/// Returns the scenario of one station of `cascade`, with its own seed and events.
[[nodiscard]] Scenario select_station(const Scenario& cascade, int station);
/// Returns the scenario of one station, which is `scenario` itself unless that is a whole cascade.
[[nodiscard]] Scenario get_station_scenario(const Scenario& scenario, int station);
[[nodiscard]] inline bool is_whole_cascade(const Scenario& scenario) {
  return scenario.plant.station_count > 1 && !scenario.station;
}

// Each override is "section.key=value". Invalid input throws InputError with the file, line, value and cause.

[[nodiscard]] Scenario load_scenario(const std::filesystem::path& path, std::span<const std::string> overrides = {});
/// For a new run. It also rejects an event at duration_ms, which the run does not contain, and drops a repetition
/// there. A stored run must keep such an event, because its history identifies each event by its index.
[[nodiscard]] Scenario load_input_scenario(const std::filesystem::path& path,
                                           std::span<const std::string> overrides = {});
/// Unlike load_scenario(), also accepts what format_scenario() writes for one station of a cascade.
[[nodiscard]] Scenario parse_scenario(std::string_view text, std::span<const std::string> overrides = {});
/// Parses text that holds only [[event]] tables.
[[nodiscard]] std::vector<Event> parse_events(std::string_view text, const PlantConfig& plant);

/// Returns TOML that parses to exactly `scenario`, less the events that can never start and the profile's
/// rows long after the end. It refers to no other file
/// than `initial_state`, and holds only the values that differ from the defaults. Appending format_event() text adds
/// an event.
[[nodiscard]] std::string format_scenario(const Scenario& scenario);
[[nodiscard]] std::string format_event(const Event& event, const PlantConfig& plant);
/// Returns the user-facing name of the event's target; empty for an event on the whole grid.
[[nodiscard]] std::string get_target_name(const Event& event, const PlantConfig& plant);

}  // namespace peerex
