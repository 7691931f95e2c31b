#include "simulator/runner/network_monitor.h"

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "core/error.h"
#include "core/parallel_tasks.h"
#include "core/state_archive.h"
#include "network/statistics.h"

namespace peerex {
namespace {

CaptureWindow get_capture_window(const RunOptions& options) {
  return {from_ms(options.capture_from_ms.value_or(0)),
          options.capture_to_ms ? from_ms(*options.capture_to_ms) : kNever};
}

}  // namespace

void validate_captures(const Scenario& scenario, const RunOptions& options) {
  std::map<Target, std::string> link_names;
  for (const std::string& link_name : options.captured_links) {
    const std::string& first_name =
        link_names.try_emplace(find_link(scenario.plant.topology, link_name), link_name).first->second;
    if (first_name != link_name)
      throw InputError("--capture \"{}\" and \"{}\" name the same link; pass only one", first_name, link_name);
  }
  if (!options.capture_from_ms && !options.capture_to_ms) return;
  if (options.captured_links.empty()) throw InputError("--capture-from-ms and --capture-to-ms require --capture");
  const CaptureWindow window = get_capture_window(options);
  if (window.start_ns >= window.end_ns) {
    throw InputError("--capture-to-ms {} must be above --capture-from-ms {}", to_ms(window.end_ns),
                     to_ms(window.start_ns));
  }
  if (window.start_ns >= scenario.duration_ns) {
    throw InputError("--capture-from-ms {} must be below duration_ms = {}", to_ms(window.start_ns),
                     to_ms(scenario.duration_ns));
  }
}

NetworkMonitor::NetworkMonitor(const PlantConfig& plant, const FlowTable& flows, const RunOptions& options)
    : options_(options), plant_(plant), flows_(flows) {
  const std::filesystem::path directory = options.output_directory / "captures";
  for (const std::string& link_name : std::set(options.captured_links.begin(), options.captured_links.end())) {
    std::string file_name = link_name + ".pcap";
    std::ranges::replace(file_name, '/', '-');
    create_directories(directory);
    captures_.emplace_back(plant, flows, link_name, directory / file_name, get_capture_window(options));
  }
}

void NetworkMonitor::start_analysis() {
  analysis_ = std::async(options_.job_count > 1 ? std::launch::async : std::launch::deferred,
                         [this] { return analyze_network(plant_, flows_); });
}

void NetworkMonitor::apply_bound(SimulationControl& control) {
  if (!analysis_.get().is_accepted()) options_.on_warning(format_analysis_warning(analysis_.get()));
  // The emulator keeps time in whole nanoseconds, and the analysis does not.
  if (const double bound_us = analysis_.get().get_latency_bound_us(); bound_us != kUnbounded)
    control.set_control_latency_bound(from_us(bound_us) + kMicrosecond);
}

void NetworkMonitor::attach_lans(SimulationControl& control) {
  apply_bound(control);
  tracer_.emplace(plant_, flows_, std::array{&control.get_lan(0), &control.get_lan(1)});
  if (const auto& checkpoint = options_.simulation.checkpoint; checkpoint && checkpoint->sections.contains("traces"))
    load_state_bytes(checkpoint->get_section("traces"), *tracer_);
  for (LinkCapture& capture : captures_) capture.attach(control.get_lan(capture.get_lan()));
}

void NetworkMonitor::save_traces(Checkpoint& checkpoint) const {
  if (tracer_) checkpoint.sections["traces"] = save_state_bytes(*tracer_);
}

void NetworkMonitor::collect_events() {
  if (tracer_) tracer_->collect_events();
}

BoundCheck NetworkMonitor::check_lan(SimulationControl& control, LanId lan) const {
  BoundCheck check = check_bounds(analysis_.get(), lan, control.get_lan(lan));
  for (const std::string& violation : check.violations) options_.on_warning("bound exceeded: " + violation + "\n");
  return check;
}

void NetworkMonitor::finish(SimulationControl& control, nlohmann::json& details) {
  for (LinkCapture& capture : captures_) capture.finish();
  collect_events();
  if (tracer_ && tracer_->has_traces()) details["control_traces"] = tracer_->make_traces();
  std::array<nlohmann::json, kLanCount> statistics;
  run_parallel_tasks(kLanCount, options_.job_count,
                     [&](std::size_t id) { statistics[id] = make_lan_statistics(control.get_lan(id)); });
  int violation_count = 0;
  for (std::size_t id = 0; id < kLanCount; ++id) {
    const BoundCheck check = check_lan(control, id);
    violation_count += check.violation_count;
    statistics[id]["bound_check"] = check;
    add_lan_statistics(id, std::move(statistics[id]), details);
  }
  details["metrics"]["latency_bound_us"] = analysis_.get().get_latency_bound_us();
  details["metrics"]["bound_violation_count"] = violation_count;
}

void add_lan_statistics(LanId lan, nlohmann::json statistics, nlohmann::json& details) {
  const std::string peak_key = "peak_shared_record_mbit_s";
  nlohmann::json& peak_mbit_s = *details["metrics"].emplace(peak_key, 0.0).first;
  if (statistics[peak_key] > peak_mbit_s) {
    peak_mbit_s = statistics[peak_key];
    details["maxima"][peak_key] = {{"node", statistics["peak_shared_record_port"]},
                                   {"time_us", statistics["peak_shared_record_time_us"]}};
  }
  details["network"][lan == 0 ? "a" : "b"] = std::move(statistics);
}

}  // namespace peerex
