#include "report/comparison.h"

#include "config/schedule.h"
#include "core/error.h"
#include "core/parallel_tasks.h"
#include "report/export.h"
#include "report/wording.h"

namespace peerex {
namespace {

enum class SourceKind : std::uint8_t { kNode, kUnit, kStation };

struct RowTypeInfo {
  std::string_view name;
  SourceKind source_kind;
  /// The table that shows the rows at their own times.
  std::optional<HistoryTable> table;
};

/// In the order of RowTypes.
constexpr std::array<RowTypeInfo, kRowTypeCount> kRowTypeInfos{{
    {"firings", SourceKind::kNode, HistoryTable::kBridges},
    {"states", SourceKind::kNode, HistoryTable::kControllers},
    {"alarms", SourceKind::kNode, HistoryTable::kAlarms},
    {"record reports", SourceKind::kNode, std::nullopt},
    {"discovery", SourceKind::kNode, HistoryTable::kDiscovery},
    {"replies", SourceKind::kNode, std::nullopt},
    {"waveforms", SourceKind::kNode, std::nullopt},
    {"machine", SourceKind::kUnit, HistoryTable::kMachines},
    {"deliveries", SourceKind::kUnit, HistoryTable::kDeliveries},
    {"delivery failures", SourceKind::kUnit, HistoryTable::kDeliveryFailures},
    {"requests", SourceKind::kStation, HistoryTable::kSetpoints},
    {"events", SourceKind::kStation, HistoryTable::kEvents},
    {"regulator snapshots", SourceKind::kNode, HistoryTable::kRegulators},
}};

void add_difference(RunComparison& comparison, FirstDifference difference) {
  comparison.first_difference = std::min(comparison.first_difference.value_or(difference), difference);
}

template <typename Row>
bool are_rows_equal(const StoredRun&, const Timed<Row>& left, const StoredRun&, const Timed<Row>& right) {
  return std::memcmp(get_bytes(left).data(), get_bytes(right).data(), sizeof left) == 0;
}

/// Compares what the table of events shows. An event's index is only its position in the scenario.
bool are_rows_equal(const StoredRun& first, const Timed<EventRow>& left, const StoredRun& second,
                    const Timed<EventRow>& right) {
  const Event* const left_event = first.find_event(left.row.event_index);
  const Event* const right_event = second.find_event(right.row.event_index);
  return left.time_ns == right.time_ns && left.row.active == right.row.active && left_event != nullptr &&
         right_event != nullptr && left_event->type == right_event->type && left_event->target == right_event->target;
}

template <typename Row>
void find_first_difference(const StoredRun& first, const StoredRun& second, int source, RunComparison& comparison) {
  RowCursor<Row> first_rows(first.get_history(), source, comparison.window);
  RowCursor<Row> second_rows(second.get_history(), source, comparison.window);
  const Timed<Row>* left = nullptr;
  const Timed<Row>* right = nullptr;
  do {
    left = first_rows.read_next();
    right = second_rows.read_next();
  } while (left != nullptr && right != nullptr && are_rows_equal(first, *left, second, *right));
  const TimeNs time_ns = std::min(left != nullptr ? left->time_ns : kNever, right != nullptr ? right->time_ns : kNever);
  if (time_ns == kNever) return;
  // These rows have the time at which their cycle starts, and the end of the shorter run cuts its last cycle.
  if ((std::is_same_v<Row, DeliverySummary> || std::is_same_v<Row, DeliveryFailure>)&&first.get_window().end_ns !=
          second.get_window().end_ns &&
      time_ns > comparison.window.end_ns - from_us(first.get_plant().timing.cycle_us)) {
    return;
  }
  if (left == nullptr || right == nullptr) {
    // A node whose clock is early stamps a row just before the start of a cycle that the shorter run did not reach.
    const TimeNs end_ns = (left == nullptr ? first : second).get_window().end_ns;
    const bool is_shorter = end_ns < (left == nullptr ? second : first).get_window().end_ns;
    const TimingConfig& timing = (left == nullptr ? first : second).get_plant().timing;
    // A waveform row has the time of its latch, but is appended only by a step whose release instant the run reaches.
    const TimeNs append_delay_ns = std::is_same_v<Row, WaveformChecksum> ? from_us(timing.sensor_execution_us) : 0;
    if (is_shorter && time_ns + append_delay_ns >= end_ns - from_us(timing.clock_error_us)) return;
  }
  add_difference(comparison, {time_ns, get_stream_id<Row>(source)});
}

bool has_machine_rows(const StoredRun& run, int source, TimeInterval window) {
  return RowCursor<MachineObservation>(run.get_history(), source, window).read_next() != nullptr;
}

/// Returns the largest difference in `member` between rows of the two runs that have the same key.
template <typename Row>
Maximum find_largest_difference(const StoredRun& first, const StoredRun& second, int source, TimeInterval window,
                                double Row::*member, auto get_key) {
  Maximum maximum;
  RowCursor<Row> second_rows(second.get_history(), source, window);
  const Timed<Row>* other = second_rows.read_next();
  visit_rows<Row>(first.get_history(), source, window, [&](TimeNs time_ns, const Row& row) {
    const std::optional<std::int64_t> key = get_key(time_ns, row);
    while (other != nullptr && get_key(other->time_ns, other->row) < key) other = second_rows.read_next();
    if (other == nullptr || !key || get_key(other->time_ns, other->row) != key) return;
    const double difference = std::abs(row.*member - other->row.*member);
    if (difference > maximum.value) maximum = {.value = difference, .time_ns = time_ns};
  });
  return maximum;
}

RunComparison compare_source(const StoredRun& first, const StoredRun& second, int source, TimeInterval window) {
  RunComparison comparison{window};
  const bool have_snapshots = first.has_regulator_snapshots() && second.has_regulator_snapshots();
  const bool is_unit = source < first.get_layout().unit_count;
  boost::mp11::mp_for_each<RowTypes>([&]<typename Row>(const Row&) {
    // Older histories lack the rows of get_bus_source(). A breaker that is open in only one run shows in its unit's
    // rows.
    if (std::is_same_v<Row, MachineObservation> && !is_unit &&
        !(has_machine_rows(first, source, window) && has_machine_rows(second, source, window)))
      return;
    if (have_snapshots || !std::is_same_v<Row, RegulatorSnapshot>)
      find_first_difference<Row>(first, second, source, comparison);
  });
  if (!comparison.first_difference) return comparison;

  const TimeNs cycle_ns = from_us(first.get_plant().timing.cycle_us);
  if (is_unit) {
    comparison.voltage_difference_pu =
        find_largest_difference(first, second, source, window, &MachineObservation::voltage_pu,
                                [&](TimeNs time_ns, const auto&) { return std::optional(time_ns / cycle_ns); });
    comparison.voltage_difference_pu.node = get_unit_name(source);
  }
  const TimeNs phase_ns = get_unit_phase_ns(first.get_plant(), first.get_layout().get_unit(source));
  comparison.command_difference =
      find_largest_difference(first, second, source, window, &Firing::command, [&](TimeNs time_ns, const Firing& row) {
        return row.has_command() ? std::optional(floor_div(time_ns - phase_ns + cycle_ns / 2, cycle_ns)) : std::nullopt;
      });
  comparison.command_difference.node = first.get_layout().get_node_name(source);
  return comparison;
}

std::string describe_layout(const Layout& layout) {
  return fmt::format("{} units of {} sensors and {} bridges, {} gateways and {} archives", layout.unit_count,
                     layout.sensors_per_unit, layout.bridges_per_unit, layout.gateway_count, layout.archive_count);
}

std::string format_first_difference(const StoredRun& first, const StoredRun& second, FirstDifference difference) {
  const RowTypeInfo& type = kRowTypeInfos[difference.stream % kRowTypeCount];
  const auto source = static_cast<std::uint16_t>(difference.stream / kRowTypeCount);
  // The other run's row of the same cycle can be a little later, by the nodes' clock errors.
  ExportFilter filter{
      .window = {difference.time_ns, difference.time_ns + from_us(first.get_plant().timing.cycle_us) / 2}};
  std::string source_name = "the station";
  if (type.source_kind == SourceKind::kNode)
    source_name = first.get_layout().get_node_name(filter.node.emplace(source));
  // The remainder maps get_bus_source() to its unit.
  if (type.source_kind == SourceKind::kUnit)
    source_name = get_unit_name(filter.unit.emplace(source % first.get_layout().unit_count));
  std::string text = fmt::format("First difference: {}, in the {} of {}\n",
                                 describe_interval(difference.time_ns, difference.time_ns), type.name, source_name);
  if (!type.table) return text;
  for (const StoredRun* const run : {&first, &second}) {
    text += fmt::format("\n{}:\n", make_printable(run->get_directory().string()));
    export_table(*run, *type.table, filter, 1, [&](std::string_view piece) { text += piece; });
  }
  return text + "\n";
}

std::string format_maximum(std::string_view quantity, const Maximum& maximum) {
  if (maximum.value == 0) return fmt::format("Largest difference in {}: 0\n", quantity);
  return fmt::format("Largest difference in {}: {:.6g}, {} {}\n", quantity, maximum.value, maximum.node,
                     describe_interval(maximum.time_ns, maximum.time_ns));
}

}  // namespace

RunComparison compare_runs(const StoredRun& first, const StoredRun& second, int job_count) {
  if (describe_layout(first.get_layout()) != describe_layout(second.get_layout())) {
    throw InputError("the runs have different plants: {} has {}; {} has {}", first.get_directory().string(),
                     describe_layout(first.get_layout()), second.get_directory().string(),
                     describe_layout(second.get_layout()));
  }
  RunComparison comparison{{std::max(first.get_window().start_ns, second.get_window().start_ns),
                            std::min(first.get_window().end_ns, second.get_window().end_ns)}};
  if (comparison.window.get_duration_ns() <= 0) throw InputError("the retained histories have no plant time in common");

  std::vector<RunComparison> parts(first.get_layout().get_node_count());
  run_parallel_tasks(parts.size(), job_count, [&](std::size_t source) {
    parts[source] = compare_source(first, second, static_cast<int>(source), comparison.window);
  });
  for (const RunComparison& part : parts) {
    if (part.first_difference) add_difference(comparison, *part.first_difference);
    for (const auto member : {&RunComparison::voltage_difference_pu, &RunComparison::command_difference}) {
      if ((part.*member).value > (comparison.*member).value) comparison.*member = part.*member;
    }
  }
  return comparison;
}

std::string format_comparison(const StoredRun& first, const StoredRun& second, const RunComparison& comparison) {
  std::string text =
      fmt::format("Compared {}\n", describe_interval(comparison.window.start_ns, comparison.window.end_ns));
  if (comparison.first_difference) {
    text += format_first_difference(first, second, *comparison.first_difference);
  } else if (first.get_digest() == second.get_digest()) {
    text += fmt::format("The histories are identical; digest {}\n", first.get_digest());
  } else if (first.get_window().start_ns == second.get_window().start_ns &&
             first.get_window().end_ns == second.get_window().end_ns && comparison.window.start_ns == 0) {
    text += "No compared row differs. The digests do, as when the scenarios list their events in another order\n";
  } else {
    text += "The histories differ only outside that time\n";
  }
  return text + format_maximum("voltage_pu", comparison.voltage_difference_pu) +
         format_maximum("command", comparison.command_difference);
}

}  // namespace peerex
