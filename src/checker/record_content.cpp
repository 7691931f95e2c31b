#include "checker/record_content.h"

#include "checker/record_file.h"
#include "config/ratings.h"
#include "config/schedule.h"

namespace peerex {
namespace {

constexpr Cycle kToleranceCycleCount = 2;

/// Returns the most by which faults set the node's clock off.
TimeNs find_largest_clock_offset_ns(const StationEvidence& station, NodeId node) {
  double offset_us = 0;
  for (const auto& [event, interval] : station.faults.get_node(node).spans) {
    const double duration_s = to_seconds(std::min(interval.end_ns, station.window.end_ns) - interval.start_ns);
    offset_us = std::max(offset_us, std::abs(event->offset_us) + std::abs(event->drift_ppm) * duration_s);
  }
  return from_us(offset_us);
}

}  // namespace

RecordContent::RecordContent(const UnitEvidence& evidence, const RecordObservation& report, TimeInterval capture)
    : evidence_(evidence),
      report_(report),
      capture_(capture),
      tolerance_ns_(kToleranceCycleCount * evidence.cycle_ns +
                    find_largest_clock_offset_ns(evidence.station, report.sensor)) {
  std::uint64_t sample_count = 0;
  const TimeInterval window{capture.start_ns - 2 * tolerance_ns_, capture.end_ns + 2 * tolerance_ns_};
  visit_rows<WaveformChecksum>(evidence.station.history, report.sensor, window, [&](TimeNs, const auto& block) {
    const bool is_next =
        static_cast<std::uint64_t>(block.first_sample_index) == report.first_sample_index + sample_count;
    if (!is_next || sample_count >= report.sample_count) return;
    blocks_.push_back(block);
    sample_count += block.sample_count;
  });
  if (sample_count != report.sample_count) blocks_.clear();
}

std::optional<std::string> RecordContent::find_copy_defect(const std::string& base_path) const {
  const int sample_rate_hz = evidence_.station.plant.recorder.sample_rate_hz;
  const double sample_ms = 1e3 / sample_rate_hz;
  const double start_ms = static_cast<double>(report_.first_sample_index) * sample_ms;
  const double end_ms = start_ms + static_cast<double>(report_.sample_count) * sample_ms;
  // Only the start of the plant shortens a record. Its first block then begins at the unit's phase, not at time 0.
  const TimeNs min_duration_ns = capture_.get_duration_ns() - (capture_.start_ns == 0 ? evidence_.cycle_ns : 0);
  if (std::abs(end_ms - to_ms(capture_.end_ns)) > to_ms(tolerance_ns_) ||
      end_ms - start_ms + sample_ms < to_ms(min_duration_ns)) {
    return fmt::format("it covers {:.1f} to {:.1f} ms instead of {:.1f} to {:.1f} ms", start_ms, end_ms,
                       to_ms(capture_.start_ns), to_ms(capture_.end_ns));
  }
  if (blocks_.empty()) return "the sensor did not sample all of it";
  return find_record_defect(
      evidence_.station.run, base_path,
      {.sensor_name = evidence_.get_node_name(report_.sensor),
       .sample_rate_hz = sample_rate_hz,
       .frequency_hz = evidence_.station.plant.frequency_hz,
       .trigger_date_ns = WideTimeNs{report_.trigger_cycle} * evidence_.cycle_ns +
                          get_unit_phase_ns(evidence_.station.plant, evidence_.unit),
       .pre_trigger_ns = evidence_.get_cycle_start_ns(report_.trigger_cycle) - from_ms(start_ms),
       .tolerance_ns = tolerance_ns_,
       .blocks = blocks_,
       .channels = list_record_channels(evidence_.station.plant.units[evidence_.unit].generator)});
}

}  // namespace peerex
