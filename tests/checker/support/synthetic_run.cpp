#include "tests/checker/support/synthetic_run.h"

#include <fmt/core.h>

#include <fstream>

#include "checker/checker.h"
#include "config/schedule.h"
#include "core/waveform_channels.h"
#include "history/run_info.h"

namespace peerex {
namespace {

constexpr double kEndOfTimeMs = 1e9;

WaveformSample make_sample(NodeId sensor, std::int64_t index) {
  WaveformSample sample{};
  sample[index % kWaveformChannelCount] = static_cast<std::int16_t>(index * 7 + sensor);
  return sample;
}

Scenario make_scenario(std::string_view text, std::vector<std::string> overrides) {
  overrides.insert(overrides.begin(), {"plant.unit_count=1", "duration_ms=400"});
  return parse_scenario(text, overrides);
}

}  // namespace

SyntheticRun::SyntheticRun(std::string_view scenario_text, const std::vector<std::string>& overrides)
    : scenario_(make_scenario(scenario_text, overrides)) {
  for (int unit = 0; unit < scenario_.plant.layout.unit_count; ++unit) add_unit_rows(unit);
  for (std::uint32_t index = 0; index < scenario_.events.size(); ++index) add_event(index);
}

std::uint16_t SyntheticRun::get_id(std::string_view name) const {
  const Layout& layout = scenario_.plant.layout;
  if (name.empty()) return 0;
  return layout.find_unit(name) ? *layout.find_unit(name) : layout.find_node(name).value();
}

std::int64_t SyntheticRun::get_sample_index(UnitId unit, Cycle cycle) const {
  const PlantConfig& plant = scenario_.plant;
  const TimeNs time_ns = (cycle - plant.timing.first_cycle) * kMillisecond + get_unit_phase_ns(plant, unit);
  return ceil_div(time_ns * plant.recorder.sample_rate_hz, kSecond);
}

void SyntheticRun::add_unit_rows(UnitId unit) {
  const Layout& layout = scenario_.plant.layout;
  const Setpoint setpoint{.value_pu = 1};
  Cycle cycle = scenario_.plant.timing.first_cycle;
  for (TimeNs time_ns = get_unit_phase_ns(scenario_.plant, unit); time_ns < scenario_.duration_ns;
       time_ns += kMillisecond, ++cycle) {
    get_rows<MachineObservation>(unit).push_back({time_ns, {1, 1, 1, 1}});
    get_rows<DeliverySummary>(unit).push_back(
        {time_ns, {68, 68, 0, layout.get_node(NodeRole::kBridge, unit, 0), 40'000, {40'000, 45'000}}});
    for (int index = 0; index < layout.bridges_per_unit; ++index) {
      get_rows<Firing>(layout.get_node(NodeRole::kBridge, unit, index))
          .push_back({time_ns, {cycle, cycle - 1, cycle - 1, 0.25, setpoint}});
    }
    for (int index = 0; index < layout.controllers_per_unit; ++index) {
      get_rows<ControllerObservation>(layout.get_node(NodeRole::kController, unit, index))
          .push_back({time_ns + 550 * kMicrosecond,
                      {cycle, setpoint, 0.25, 0.25, 1, 2, ControllerState::kDriving, 1, 0, 0xf, 0xff}});
      get_rows<RegulatorSnapshot>(layout.get_node(NodeRole::kController, unit, index))
          .push_back({time_ns + 550 * kMicrosecond, {cycle}});
    }
    const std::int64_t first_index = get_sample_index(unit, cycle - 1);
    for (int index = 0; index < layout.sensors_per_unit && first_index >= 0; ++index) {
      const NodeId sensor = layout.get_node(NodeRole::kSensor, unit, index);
      WaveformBlock block{first_index, static_cast<std::uint64_t>(get_sample_index(unit, cycle) - first_index)};
      for (std::uint32_t offset = 0; offset < block.sample_count; ++offset)
        block.samples[offset] = make_sample(sensor, first_index + offset);
      get_rows<WaveformChecksum>(sensor).push_back(
          {time_ns,
           {first_index, static_cast<std::uint32_t>(block.sample_count), compute_crc32c(block.get_sample_bytes())}});
    }
  }
}

void SyntheticRun::add_event(std::uint32_t event_index) {
  const Event& event = scenario_.events[event_index];
  const double start_ms = to_ms(event.start_ns);
  const double end_ms = event.duration_ns == kNever ? kEndOfTimeMs : to_ms(event.start_ns + event.duration_ns);
  add_row("", start_ms, EventRow{event_index, 1});
  if (event.duration_ns != kNever) add_row("", end_ms, EventRow{event_index, 0});
  if (event.type != EventType::kCrash && event.type != EventType::kPause) return;

  const Layout& layout = scenario_.plant.layout;
  const std::string name = layout.get_node_name(event.target);
  erase_rows<Firing>(name, start_ms, end_ms);
  erase_rows<WaveformChecksum>(name, start_ms, end_ms);
  erase_rows<ControllerObservation>(name, start_ms, end_ms);
  if (layout.get_role(event.target) != NodeRole::kController) return;
  set_joining(name, end_ms, end_ms + 4);
  if (end_ms > start_ms + 15)
    add_alarm(get_unit_name(layout.get_unit(event.target)) + ".b8", Alarm::kNodeDead, name, start_ms + 15, end_ms + 1);
}

void SyntheticRun::set_joining(std::string_view controller, double start_ms, double end_ms) {
  edit_rows<ControllerObservation>(controller, start_ms, end_ms, [](ControllerObservation& row) {
    row.state = ControllerState::kJoining;
    row.command_published = 0;
  });
}

void SyntheticRun::set_holding(std::string_view bridge, double start_ms, double end_ms) {
  Cycle hold_count = 0;
  edit_rows<Firing>(bridge, start_ms, end_ms, [&](Firing& row) {
    row.hold_reason = HoldReason::kNoCommand;
    row.sample_cycle = row.command_cycle -= ++hold_count;
  });
}

void SyntheticRun::add_alarm(std::string_view observer, Alarm alarm, std::string_view subject, double start_ms,
                             double end_ms) {
  add_row(observer, start_ms, AlarmChange{get_id(subject), alarm, 1});
  add_row(observer, end_ms, AlarmChange{get_id(subject), alarm, 0});
}

void SyntheticRun::add_delivery_failure(std::string_view sender, std::string_view receiver, double time_ms,
                                        std::uint32_t latency_ns) {
  const std::string unit = get_unit_name(scenario_.plant.layout.get_unit(get_id(sender)));
  add_row(unit, time_ms, DeliveryFailure{get_id(sender), get_id(receiver), latency_ns});
  edit_rows<DeliverySummary>(unit, time_ms - 1, time_ms, [&](DeliverySummary& row) {
    if (latency_ns == DeliveryFailure::kLost) {
      --row.delivered_count;
    } else {
      ++row.late_count;
      row.max_latency_ns = latency_ns;
    }
  });
}

void SyntheticRun::add_request(std::string_view request_id, double sent_ms, double value_pu, SetpointResult result,
                               std::uint64_t version) {
  RequestRow row{.request = {get_rows<RequestRow>(0).size(), std::hash<std::string_view>()(request_id), value_pu},
                 .gateway = get_id("gateway1")};
  request_id.copy(row.request_id.data(), row.request_id.size());
  add_row("", sent_ms, row);
  add_row("gateway1", sent_ms + 6, ClientReply{row.request.attempt_id, version, 0, result});
}

void SyntheticRun::set_target(std::string_view controller, double start_ms, std::uint64_t version, double value_pu) {
  for (const std::string_view name : {"u01.c1", "u01.c2", "u01.c3", "u01.c4"}) {
    if (!controller.empty() && controller != name) continue;
    edit_rows<ControllerObservation>(name, start_ms, kEndOfTimeMs, [&](ControllerObservation& row) {
      row.setpoint = {version, value_pu};
    });
  }
}

void SyntheticRun::add_complete_record(std::string_view archive, std::string_view sensor, Cycle trigger_cycle,
                                       double time_ms) {
  const PlantConfig& plant = scenario_.plant;
  const NodeId node = get_id(sensor);
  const UnitId unit = plant.layout.get_unit(node);
  const std::int64_t first_index = get_sample_index(unit, trigger_cycle - plant.recorder.pre_trigger_ms);
  const std::uint32_t sample_count =
      get_sample_index(unit, trigger_cycle + plant.recorder.post_trigger_ms) - first_index;
  add_row(archive, time_ms,
          RecordObservation{trigger_cycle, first_index, sample_count, unit, node, RecordStage::kComplete});

  const std::filesystem::path base_path =
      get_directory() / "nodes" / archive / get_record_path(plant.layout, node, trigger_cycle);
  std::filesystem::create_directories(base_path.parent_path());
  std::ofstream configuration(base_path.string() + ".cfg");
  configuration << "peerex," << sensor << ",2013\r\n8,8A,0D\r\n";
  for (int number = 1; const WaveformChannel& channel : kWaveformChannels) {
    configuration << fmt::format("{},{},{},{},pu,{},0,0,-32767,32767,1,1,P\r\n", number++, channel.name, channel.phase,
                                 channel.circuit, channel.scale);
  }
  configuration << fmt::format("{}\r\n1\r\n{},{}\r\n", plant.frequency_hz, plant.recorder.sample_rate_hz, sample_count);
  for (const Cycle cycle : {trigger_cycle - plant.recorder.pre_trigger_ms, trigger_cycle})
    configuration << fmt::format("01/01/1970,00:00:{:09.6f}\r\n",
                                 to_seconds(cycle * kMillisecond + get_unit_phase_ns(plant, unit)));
  configuration << "BINARY\r\n1\r\n0,0\r\n0,3\r\n";
  std::ofstream data(base_path.string() + ".dat");
  for (std::uint32_t index = 0; index < sample_count; ++index) {
    const struct {
      std::uint32_t number;
      std::uint32_t time_us;
      WaveformSample sample;
    } row{index + 1, static_cast<std::uint32_t>(index * 1e6 / plant.recorder.sample_rate_hz),
          make_sample(node, first_index + index)};
    data.write(reinterpret_cast<const char*>(&row), sizeof row);
  }
}

void SyntheticRun::add_lost_record(std::string_view sensor, Cycle trigger_cycle, double time_ms,
                                   RecordLossReason reason) {
  const NodeId node = get_id(sensor);
  add_row(
      "archive1", time_ms,
      RecordObservation{trigger_cycle, 0, 0, scenario_.plant.layout.get_unit(node), node, RecordStage::kLost, reason});
}

std::string SyntheticRun::write_run(const HistoryOptions& options, std::string_view details_json) {
  std::ofstream(get_directory() / "replay.toml") << format_scenario(scenario_);
  HistoryWriter writer(get_directory(), scenario_.plant.layout, options);
  // Streams advance together, as in a run, so that each segment covers one stretch of time.
  constexpr TimeNs kSliceNs = 100 * kMillisecond;
  for (TimeNs start_ns = 0; start_ns < scenario_.duration_ns; start_ns += kSliceNs) {
    boost::mp11::mp_for_each<RowTypes>([&]<typename Row>(const Row&) {
      for (auto& [source, rows] : std::get<Streams<Row>>(streams_)) {
        if (start_ns == 0) std::ranges::stable_sort(rows, {}, &Timed<Row>::time_ns);
        auto next = std::ranges::lower_bound(rows, start_ns, {}, &Timed<Row>::time_ns);
        for (; next != rows.end() && next->time_ns < start_ns + kSliceNs; ++next)
          writer.append(source, next->time_ns, next->row);
      }
    });
  }
  return writer.finish({runtime_, "plant", scenario_.duration_ns, 1, nlohmann::json::parse(details_json)});
}

CheckResult SyntheticRun::write_and_check() {
  write_run();
  return check_run(get_directory(), 1);
}

std::set<std::string> list_violations(const CheckResult& result) {
  if (result.verdict == Verdict::kNoVerdict) return {result.evidence_error};
  std::set<std::string> kinds;
  for (const Promise promise : kPromises) {
    for (const Violation& violation : result.get_promise(promise).violations) {
      kinds.insert(fmt::format("{} {} {}", get_name(promise), violation.clause, get_name(violation.get_verdict())));
    }
  }
  return kinds;
}

}  // namespace peerex
