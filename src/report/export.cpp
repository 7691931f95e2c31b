#include "report/export.h"

#include <atomic>

#include "checker/promises.h"
#include "checker/records/record_content.h"
#include "config/alarm_names.h"
#include "config/ratings.h"
#include "core/parallel_tasks.h"
#include "history/run_info.h"
#include "report/bus_voltage.h"
#include "report/csv_writer.h"

namespace peerex {
namespace {

/// One task formats this many cycles of one stream.
constexpr Cycle kTaskCycleCount = 16384;

template <typename Value>
std::optional<Value> make_cell(bool is_present, Value value) {
  return is_present ? std::optional(value) : std::nullopt;
}

class TableExporter {
 public:
  TableExporter(const StoredRun& run, const ExportFilter& filter, int job_count, const TextSink& sink,
                std::vector<std::string>& warnings)
      : run_(run), layout_(run.get_layout()), filter_(filter), job_count_(job_count), sink_(sink), warnings_(warnings) {
    for (const auto& [start_ns, end_ns] : run.list_detailed_intervals())
      windows_.push_back({std::max(filter.window.start_ns, start_ns), std::min(filter.window.end_ns, end_ns)});
  }

  void export_bridges() const {
    sink_("time_us,node,cycle,held,command_cycle,sample_cycle,command,hold_reason,heard_mask,trim,setpoint_version\n");
    export_streams<Firing>(select_nodes(), [](CsvWriter& csv, double time_us, const Source& source, const Firing& row) {
      const bool has_command = row.has_command();
      csv.add_row(time_us, source.name, row.cycle, row.is_held(), make_cell(has_command, row.command_cycle),
                  make_cell(has_command, row.sample_cycle), make_cell(has_command, row.command), row.hold_reason,
                  row.heard_mask, row.trim, make_cell(has_command, row.setpoint.version));
    });
  }

  void export_controllers() const {
    sink_(
        "time_us,node,cycle,state,setpoint_version,setpoint_pu,integrator,command,mode,measured_voltage_pu,limiter_"
        "mask,peer_mask,sensor_mask,state_sum\n");
    const FaultTimeline faults(run_);
    export_streams<ControllerObservation>(
        select_nodes(), [&](CsvWriter& csv, double time_us, const Source& source, const auto& row) {
          // wrong_output replaces the value in the frame, and the controller does not know of it.
          double command = row.command;
          for (const auto& [event, interval] : faults.get_node(source.id).spans) {
            if (event->type == EventType::kWrongOutput && interval.contains(from_us(time_us)))
              command = event->value_pu;
          }
          csv.add_row(time_us, source.name, row.cycle, row.state, row.setpoint.version, row.setpoint.value_pu,
                      row.integrator, make_cell(row.command_published != 0, command), row.setpoint.mode,
                      row.measured_voltage_pu, row.limiter_mask, row.peer_mask, row.sensor_mask, row.state_sum);
        });
  }

  void export_machines() const {
    sink_(
        "time_us,unit,voltage_pu,reference_pu,twin_voltage_pu,field_voltage_pu,active_power_pu,reactive_power_pu,field_"
        "current_pu,speed_deviation_pu,rotor_angle_rad,current_sharing_ratio,mode,twin_reference_pu,twin_limiter_mask,"
        "trip_mask,breaker_closed,twin_failed,bus_voltage_pu,grid_frequency_hz,voltage_kv,active_power_mw,reactive_"
        "power_mvar,stator_current_ka\n");
    export_slices(select_units(), [&](CsvWriter& csv, const Source& source, TimeInterval slice) {
      const PlantConfig& plant = run_.get_plant();
      const auto quantities = list_terminal_quantities(plant.units[source.id].generator);
      BusVoltageReader bus(run_, source.id, slice);
      GridSourceCursor grid(run_.get_scenario());
      visit_rows<MachineObservation>(run_.get_history(), source.id, slice, [&](TimeNs time_ns, const auto& row) {
        const TerminalValues values_pu =
            compute_terminal_values_pu(row.voltage_pu, row.active_power_pu, row.reactive_power_pu);
        const auto scale_value = [&](std::size_t index) {
          return make_cell(quantities[index].base > 0, static_cast<float>(values_pu[index] * quantities[index].base));
        };
        csv.add_row(to_us(time_ns), source.name, row.voltage_pu, row.reference_pu,
                    make_cell(row.twin_stopped == 0, row.twin_voltage_pu), row.field_voltage_pu, row.active_power_pu,
                    row.reactive_power_pu, row.field_current_pu, row.speed_deviation_pu, row.rotor_angle_rad,
                    row.current_sharing_ratio, row.mode, make_cell(row.twin_stopped == 0, row.twin_reference_pu),
                    row.twin_limiter_mask, row.trip_mask, row.breaker_closed != 0, row.twin_failed != 0,
                    bus.read_voltage_pu(time_ns, row),
                    static_cast<float>(plant.frequency_hz * (1 + grid.read_source(time_ns).speed_deviation_pu)),
                    scale_value(0), scale_value(1), scale_value(2), scale_value(3));
      });
    });
  }

  void export_setpoints() const {
    sink_("request_id,unit,value_pu,sent_us,replied_us,result,version,mode,gateway,reason\n");
    for (const TimeInterval& interval : run_.list_detailed_intervals())
      export_window_setpoints(run_.copy_window(interval));
  }

  void export_window_setpoints(const StoredRun& run) const {
    // A reply can be among the missing rows of a damaged history.
    std::string_view missing_reply_reason = run_.get_damage().empty() ? "no_reply" : "damaged_history";
    // A replay has computed some time beyond its window.
    TimeInterval window = run.get_window();
    if (!run.is_recovered() && !run.get_info().replayed_run.empty() && window.end_ns < run.get_scenario().duration_ns) {
      window.end_ns = run.get_scenario().duration_ns;
      missing_reply_reason = "end_of_replay";
    }
    for (const RequestAttempt& attempt : read_request_attempts(run.copy_window(window))) {
      const ClientRequest& request = attempt.request;
      const bool is_selected = matches_unit(request.unit) ||
                               (filter_.node == attempt.gateway && filter_.unit.value_or(request.unit) == request.unit);
      if (!is_selected || !filter_.window.contains(attempt.sent_ns) || !run.get_window().contains(attempt.sent_ns))
        continue;
      const std::string_view reason = is_notice(request.kind) ? "abandoned"
                                      : attempt.has_reply()   ? get_name(attempt.reply.reason)
                                                              : missing_reply_reason;
      const std::string_view result =
          attempt.reply.reason == ReplyReason::kNotParticipating ? "skipped" : get_name(attempt.reply.result);
      export_row(attempt.request_id, get_unit_name(request.unit), request.value_pu, to_us(attempt.sent_ns),
                 make_cell(attempt.has_reply(), to_us(attempt.replied_ns)), result, attempt.reply.version, request.mode,
                 layout_.get_node_name(attempt.gateway), reason);
    }
  }

  void export_records() const {
    sink_("node,trigger_us,state,sample_count,path,reason,trigger_cycle,ended_us,copy_count\n");
    for (const TimeInterval& interval : run_.list_detailed_intervals())
      export_window_records(run_.copy_window(interval));
  }

  void export_window_records(const StoredRun& run) const {
    const StationEvidence station(run);
    const std::vector<Source> units = select_units();
    std::vector<std::vector<std::string>> unit_defects(units.size());
    export_in_order(units.size(), [&](std::size_t index, CsvWriter& csv) {
      UnitAssessment assessment;
      const UnitEvidence evidence(station, units[index].id);
      for (const RecordOutcome& record : check_records(evidence, assessment, /*lists_earlier_records=*/true)) {
        if (!matches_node(record.sensor) || !filter_.window.contains(record.trigger_ns) ||
            !run.get_window().contains(record.trigger_ns))
          continue;
        const bool is_counted =
            get_capture_interval(evidence, record.trigger_cycle).start_ns >= station.window.start_ns;
        csv.add_row(layout_.get_node_name(record.sensor), to_us(record.trigger_ns), record.stage, record.sample_count,
                    record.path, record.reason, record.trigger_cycle,
                    make_cell(record.end_ns != kNever, to_us(record.end_ns)), make_cell(is_counted, record.copy_count));
        std::ranges::copy(record.copy_defects, std::back_inserter(unit_defects[index]));
      }
    });
    for (auto& defects : unit_defects) std::ranges::move(defects, std::back_inserter(warnings_));
  }

  void export_deliveries() const {
    sink_(
        "time_us,unit,expected_count,delivered_count,max_latency_us,max_latency_a_us,max_latency_b_us,late_count,"
        "slowest_receiver\n");
    export_streams<DeliverySummary>(
        select_units(), [&](CsvWriter& csv, double time_us, const Source& source, const auto& row) {
          csv.add_row(time_us, source.name, row.expected_count, row.delivered_count, to_us(row.max_latency_ns),
                      to_us(row.max_lan_latency_ns[0]), to_us(row.max_lan_latency_ns[1]), row.late_count,
                      get_node_cell(row.slowest_receiver));
        });
  }

  void export_events() const {
    sink_("time_us,type,target,active\n");
    const std::size_t event_count = run_.get_scenario().events.size();
    visit_rows<EventRow>(
        run_.get_history(), 0, {filter_.window.start_ns, windows_.back().end_ns},
        [&](TimeNs time_ns, const EventRow& row) {
          const Event* const event = run_.find_event(row.event_index);
          if (event == nullptr) {
            throw EvidenceError("{} is truncated: it has {} events, and the history has event number {} at {:.3f} ms",
                                (run_.get_directory() / "replay.toml").string(), event_count, row.event_index + 1,
                                to_ms(time_ns));
          }
          if (matches_event(*event))
            export_row(to_us(time_ns), event->type, get_target_name(*event, run_.get_plant()), row.active);
        });
  }

  void export_alarms() const {
    sink_("time_us,observer,subject,alarm,active,lan,detail\n");
    const std::vector<TimeInterval> slices = divide_window();
    export_in_order(slices.size(), [&](std::size_t index, CsvWriter& csv) {
      std::vector<std::pair<Timed<AlarmChange>, NodeId>> changes;
      for (int observer = 0; observer < layout_.get_node_count(); ++observer) {
        for (const auto& change : read_rows<AlarmChange>(run_.get_history(), observer, slices[index])) {
          if (!is_valid_alarm(run_.get_plant(), change.row)) {
            throw EvidenceError("the alarm of {} at {:.3f} ms has an invalid type or subject",
                                layout_.get_node_name(observer), to_ms(change.time_ns));
          }
          if (matches_node(observer) || matches_device(change.row.lan, change.row.subject))
            changes.emplace_back(change, observer);
        }
      }
      std::ranges::stable_sort(changes, {}, [](const auto& entry) { return entry.first.time_ns; });
      for (const auto& [change, observer] : changes) {
        const AlarmChange& row = change.row;
        csv.add_row(to_us(change.time_ns), get_node_cell(observer), get_subject_name(run_.get_plant(), row), row.alarm,
                    row.active, get_lan_name(row), get_detail_name(row));
      }
    });
  }

  void export_delivery_failures() const {
    sink_("time_us,sender,receiver,latency_us\n");
    export_streams<DeliveryFailure>(
        select_units(), [&](CsvWriter& csv, double time_us, const Source&, const auto& row) {
          if (!matches_node(row.sender) && !matches_node(row.receiver)) return;
          csv.add_row(time_us, get_node_cell(row.sender), get_node_cell(row.receiver),
                      make_cell(row.latency_ns != DeliveryFailure::kLost, to_us(row.latency_ns)));
        });
  }

  void export_discovery() const {
    sink_("time_us,node,announcement_count,missing_count_a,missing_count_b\n");
    export_streams<DiscoveryObservation>(select_nodes(), [](CsvWriter& csv, double time_us, const Source& source,
                                                            const auto& row) {
      csv.add_row(time_us, source.name, row.announcement_count, row.missing_node_count[0], row.missing_node_count[1]);
    });
  }

  void export_regulators() const {
    std::string header = "time_us,node,cycle";
    for (std::size_t index = 0; index <= RegulatorSnapshot{}.components.size(); ++index)
      header += fmt::format(",state_{}", index);
    sink_(header + "\n");
    export_streams<RegulatorSnapshot>(
        select_nodes(), [](CsvWriter& csv, double time_us, const Source& source, const auto& row) {
          std::apply(
              [&](auto... components) {
                csv.add_row(time_us, source.name, row.cycle, components..., row.recomputed_command);
              },
              row.components);
        });
  }

 private:
  /// A node or a unit.
  struct Source {
    int id = 0;
    std::string name;
  };

  [[nodiscard]] std::string get_node_cell(NodeId node) const {
    return node == kNoNode ? "" : layout_.get_node_name(node);
  }

  [[nodiscard]] bool matches_node(NodeId node) const {
    return (!filter_.node || filter_.node == node) && (!filter_.unit || filter_.unit == layout_.get_unit(node));
  }

  [[nodiscard]] bool matches_unit(UnitId unit) const {
    return (!filter_.unit || filter_.unit == unit) && (!filter_.node || layout_.get_unit(*filter_.node) == unit);
  }

  [[nodiscard]] bool matches_event(const Event& event) const {
    if (!filter_.unit && !filter_.node) return true;
    if (event.type == EventType::kGrandmasterLoss) return false;
    if (!is_equipment_fault(event.type)) return event.type >= EventType::kLoadRejection && matches_unit(event.target);
    return matches_device(event.lan, event.target);
  }

  /// Requires a unit or node filter. A unit's switch, which also stands for its uplink, belongs to the unit.
  [[nodiscard]] bool matches_device(LanId lan, DeviceId device) const {
    if (device < layout_.get_node_count()) return matches_node(device);
    const std::string& switch_name = run_.get_plant().topology[lan].devices[device].name;
    return !filter_.node && switch_name.ends_with("." + get_unit_name(*filter_.unit));
  }

  [[nodiscard]] std::vector<Source> select_nodes() const {
    std::vector<Source> nodes;
    for (int node = 0; node < layout_.get_node_count(); ++node) {
      if (matches_node(node)) nodes.push_back({node, layout_.get_node_name(node)});
    }
    return nodes;
  }

  [[nodiscard]] std::vector<Source> select_units() const {
    std::vector<Source> units;
    for (int unit = 0; unit < layout_.unit_count; ++unit) {
      if (matches_unit(unit)) units.push_back({unit, get_unit_name(unit)});
    }
    return units;
  }

  [[nodiscard]] std::vector<TimeInterval> divide_window() const {
    const TimeNs slice_ns = kTaskCycleCount * from_us(run_.get_plant().timing.cycle_us);
    std::vector<TimeInterval> slices;
    for (const TimeInterval& window : windows_) {
      for (TimeNs start_ns = window.start_ns; start_ns < window.end_ns; start_ns += slice_ns)
        slices.push_back({start_ns, std::min(start_ns + slice_ns, window.end_ns)});
    }
    return slices;
  }

  void export_row(const auto&... cells) const {
    CsvWriter csv;
    csv.add_row(cells...);
    sink_(csv.get_text());
  }

  /// Runs the tasks on job_count_ threads, and passes their text to the sink in index order, up to the first error.
  void export_in_order(std::size_t task_count, const std::function<void(std::size_t, CsvWriter&)>& run_task) const {
    std::atomic<std::size_t> written_count = 0;
    std::atomic<bool> has_failed = false;
    run_parallel_tasks(task_count, job_count_, [&](std::size_t index) {
      const auto wait_for_turn = [&] {
        for (std::size_t count = written_count; count != index; count = written_count) written_count.wait(count);
      };
      std::exception_ptr error;
      try {
        thread_local CsvWriter csv;
        csv.clear();
        if (!has_failed) run_task(index, csv);
        wait_for_turn();
        if (!has_failed) sink_(csv.get_text());
      } catch (...) {
        error = std::current_exception();
        wait_for_turn();
        has_failed = true;
      }
      ++written_count;
      written_count.notify_all();
      if (error) std::rethrow_exception(error);
    });
  }

  /// Calls add_rows(csv, source, slice) for each source and each slice of the window.
  void export_slices(const std::vector<Source>& sources, auto add_rows) const {
    const std::vector<TimeInterval> slices = divide_window();
    export_in_order(sources.size() * slices.size(), [&](std::size_t index, CsvWriter& csv) {
      add_rows(csv, sources[index / slices.size()], slices[index % slices.size()]);
    });
  }

  template <typename Row>
  void export_streams(const std::vector<Source>& sources, auto add_row) const {
    export_slices(sources, [&](CsvWriter& csv, const Source& source, TimeInterval slice) {
      visit_rows<Row>(run_.get_history(), source.id, slice,
                      [&](TimeNs time_ns, const Row& row) { add_row(csv, to_us(time_ns), source, row); });
    });
  }

  const StoredRun& run_;
  const Layout& layout_;
  const ExportFilter& filter_;
  /// The filter's part of each detailed interval. It can be empty.
  std::vector<TimeInterval> windows_;
  int job_count_;
  const TextSink& sink_;
  std::vector<std::string>& warnings_;
};

}  // namespace

std::vector<std::string> export_table(const StoredRun& run, HistoryTable table, const ExportFilter& filter,
                                      int job_count, const TextSink& sink) {
  constexpr std::array kFunctions{
      &TableExporter::export_bridges,   &TableExporter::export_controllers, &TableExporter::export_machines,
      &TableExporter::export_setpoints, &TableExporter::export_records,     &TableExporter::export_deliveries,
      &TableExporter::export_events,    &TableExporter::export_alarms,      &TableExporter::export_delivery_failures,
      &TableExporter::export_discovery, &TableExporter::export_regulators};
  static_assert(kFunctions.size() == get_enum_names(HistoryTable{}).size());
  std::vector<std::string> warnings;
  const std::function<void(const TableExporter&)> export_rows = kFunctions[static_cast<std::size_t>(table)];
  export_rows(TableExporter(run, filter, job_count, sink, warnings));
  return warnings;
}

}  // namespace peerex
