#include "simulator/runner/history_budget.h"

#include "checker/evidence/station_evidence.h"
#include "core/error.h"

namespace peerex {
namespace {

namespace fs = std::filesystem;

constexpr double kBytesPerNodeCycle = 11;
constexpr double kMebibyte = 1 << 20;
constexpr double kMaxSegmentBytes = 60 * kMebibyte;
constexpr double kSegmentsPerRetention = 32;
/// The rows before the last check that the next one reads again.
constexpr double kLeadInS = 21;
constexpr double kMinCheckIntervalS = 10;
/// Bounds the memory of a check, and the delay until a breach is announced.
constexpr double kMaxCheckIntervalS = 600;
constexpr double kMaxCheckpointBytes = 10'240 * kMebibyte;
/// A sensor's ring of samples is most of it.
constexpr double kCheckpointBytesPerSensor = 200e3;
/// The newest two, and the one that is being written.
constexpr int kMinCheckpointCount = 3;

double estimate_whole_history_bytes(const Scenario& scenario) {
  return estimate_history_bytes_per_s(scenario.plant) * to_seconds(scenario.duration_ns);
}

/// Includes the history and checkpoints of a run that the new one replaces or continues.
double find_available_bytes(const RunOptions& options) {
  fs::path existing_path = absolute(options.output_directory);
  std::error_code error;
  while (!exists(existing_path, error) && existing_path.has_relative_path())
    existing_path = existing_path.parent_path();
  auto byte_count = static_cast<double>(space(existing_path, error).available);
  if (options.existing_run == ExistingRun::kRefuse) return byte_count;
  for (const char* const name : {"history", "checkpoints", "stations"}) {
    for (fs::recursive_directory_iterator entry(options.output_directory / name, error); entry != end(entry);
         entry.increment(error)) {
      if (entry->is_regular_file(error)) byte_count += static_cast<double>(entry->file_size(error));
    }
  }
  return byte_count;
}

/// Returns the size of one station's history and of the checkpoints that it must keep.
double estimate_station_bytes(const Scenario& scenario, const RunOptions& options) {
  const double history_bytes = estimate_whole_history_bytes(scenario);
  const std::optional<CheckSchedule> schedule = plan_checks(scenario, options);
  if (!schedule) return history_bytes;
  // A checkpoint keeps the segments that retention deletes after a check, until two newer ones exist.
  const double unchecked_bytes =
      estimate_history_bytes_per_s(scenario.plant) * (to_seconds(schedule->check_interval_ns) + kLeadInS);
  const Layout& layout = scenario.plant.layout;
  return std::min(history_bytes, static_cast<double>(options.history.retention_bytes) + unchecked_bytes) +
         kMinCheckpointCount * kCheckpointBytesPerSensor * layout.unit_count * layout.get_role_count(NodeRole::kSensor);
}

}  // namespace

double estimate_history_bytes_per_s(const PlantConfig& plant) {
  return kBytesPerNodeCycle * plant.layout.get_node_count() / to_seconds(from_us(plant.timing.cycle_us));
}

std::optional<CheckSchedule> plan_checks(const Scenario& scenario, const RunOptions& options, bool has_findings) {
  const auto limit_bytes = static_cast<double>(options.history.retention_bytes);
  // Faults add rows.
  if (!has_findings && (limit_bytes == 0 || 1.25 * estimate_whole_history_bytes(scenario) < limit_bytes))
    return std::nullopt;
  const double bytes_per_s = estimate_history_bytes_per_s(scenario.plant);
  const double segment_s = std::min(limit_bytes / kSegmentsPerRetention, kMaxSegmentBytes) / bytes_per_s;
  // The other half of the limit is for the segments around breaches and events.
  const double interval_s = limit_bytes / 2 / bytes_per_s - kLeadInS;
  return CheckSchedule{std::max(std::llround(segment_s), 1LL) * kSecond,
                       std::llround(std::clamp(interval_s, kMinCheckIntervalS, kMaxCheckIntervalS)) * kSecond};
}

std::uint64_t divide_disk_space(const Scenario& scenario, const RunOptions& options) {
  const int station_count = scenario.plant.station_count;
  double required_bytes = 0;
  for (int station = 0; station < station_count; ++station)
    required_bytes += estimate_station_bytes(get_station_scenario(scenario, station), options);
  const double available_bytes = find_available_bytes(options);
  if (required_bytes > available_bytes) {
    throw InputError(
        "the run needs about {:.0f} MiB in {}, without its records, and the disk has {:.0f} MiB; free some space, "
        "choose another --output, or lower --history-mib",
        std::ceil(required_bytes / kMebibyte), options.output_directory.string(), available_bytes / kMebibyte);
  }
  // The other half is left for records and other programs.
  const double spare_bytes = std::min((available_bytes - required_bytes) / 2, kMaxCheckpointBytes);
  return static_cast<std::uint64_t>(spare_bytes / station_count);
}

}  // namespace peerex
