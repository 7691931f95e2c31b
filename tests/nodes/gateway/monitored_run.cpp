#include "tests/nodes/gateway/monitored_run.h"

#include <fmt/core.h>

#include "config/alarm_names.h"
#include "nodes/factory/factory.h"

namespace peerex {
namespace {

class ObservedGateway final : public Node {
 public:
  ObservedGateway(const BootContext& context, MonitoredRun::StepObserver observe_step)
      : gateway(context),
        index_(context.plant.layout.get_role_index(context.node)),
        observe_step_(std::move(observe_step)) {}

  void step(const StepInput& input, std::span<const StorageCompletion> completions, StepOutput& output) override {
    gateway.step(input, completions, output);
    if (observe_step_) observe_step_(index_, input.local_time_ns, gateway.get_monitor());
  }

  GatewayNode gateway;

 private:
  int index_;
  MonitoredRun::StepObserver observe_step_;
};

std::string format_key(const PlantConfig& plant, const AlarmKey& key) {
  const AlarmChange change{.subject = key.subject, .alarm = key.alarm, .lan = key.lan, .detail = key.detail};
  const std::string_view detail = get_detail_name(change);
  return fmt::format("{} {}{}{}", get_name(key.alarm), get_subject_name(plant, change), detail.empty() ? "" : " ",
                     detail);
}

}  // namespace

MonitoredRun::MonitoredRun(std::string_view scenario_text, const StepObserver& observe_step)
    : run_(scenario_text, make_options(observe_step)) {
  const PlantConfig& plant = run_.get_scenario().plant;
  for (int index = 0; index < plant.layout.gateway_count; ++index) {
    models_[index] = std::make_unique<PlantModel>(plant, plant.layout.get_node(NodeRole::kGateway, kNoUnit, index));
    models_[index]->add_alarm_entries(logs_[index]);
    models_[index]->update_view(views_[index], run_.get_scenario().duration_ns, std::chrono::steady_clock::now());
  }
}

RunOptions MonitoredRun::make_options(const StepObserver& observe_step) {
  RunOptions options;
  options.create_node = [this, observe_step](const BootContext& context) -> std::unique_ptr<Node> {
    if (context.plant.layout.get_role(context.node) != NodeRole::kGateway) return create_node(context);
    auto node = std::make_unique<ObservedGateway>(context, observe_step);
    gateways_[context.plant.layout.get_role_index(context.node)] = &node->gateway;
    return node;
  };
  options.simulation.on_finish = [this](SimulationControl& /*control*/) {
    for (std::size_t index = 0; index < gateways_.size() && gateways_[index] != nullptr; ++index) {
      views_[index] = gateways_[index]->get_monitor().get_plant_view();
      logs_[index] = gateways_[index]->get_monitor().get_alarm_log().list_entries();
    }
  };
  return options;
}

std::vector<std::string> MonitoredRun::list_rows(std::optional<Alarm> alarm) const {
  std::vector<std::string> rows;
  for (const AlarmRow& row : get_model().get_alarm_rows()) {
    if (!alarm || alarm == row.key.alarm)
      rows.push_back((row.is_active ? "+" : "-") + format_key(get_model().get_plant(), row.key));
  }
  return rows;
}

std::vector<std::string> MonitoredRun::list_active(int gateway_index) const {
  std::vector<std::string> conditions;
  for (const auto& [key, group] : get_model(gateway_index).get_alarms()) {
    if (!group.cause) conditions.push_back(format_key(get_model().get_plant(), key));
  }
  return conditions;
}

testing::AssertionResult MonitoredRun::matches_history(double end_ms) const {
  const PlantConfig& plant = run_.get_scenario().plant;
  const TimeNs tolerance_ns = from_us(plant.timing.clock_error_us);
  std::size_t change_count = 0;
  for (int index = 0; index < plant.layout.gateway_count; ++index) {
    if (!std::ranges::is_sorted(logs_[index], {}, &AlarmLogEntry::time_ns))
      return testing::AssertionFailure() << "the log is not in the order of time";
    std::vector<std::vector<AlarmLogEntry>> entries(plant.layout.get_node_count());
    for (const AlarmLogEntry& entry : logs_[index]) {
      if (entry.time_ns < from_ms(end_ms)) entries[entry.observer].push_back(entry);
    }
    for (int observer = 0; observer < plant.layout.get_node_count(); ++observer) {
      const std::string name = plant.layout.get_node_name(observer);
      const auto rows = run_.read_rows<AlarmChange>(name, {0, from_ms(end_ms)});
      const auto is_equal = [&](const Timed<AlarmChange>& row, const AlarmLogEntry& entry) {
        return is_same_condition(row.row, entry.change) && row.row.active == entry.change.active &&
               std::abs(row.time_ns - entry.time_ns) <= tolerance_ns;
      };
      if (!std::ranges::equal(rows, entries[observer], is_equal)) {
        return testing::AssertionFailure()
               << "gateway " << index + 1 << " has " << entries[observer].size() << " changes of " << name
               << ", which differ from the history's " << rows.size();
      }
      change_count += rows.size();
    }
  }
  return change_count > 0 ? testing::AssertionSuccess() : testing::AssertionFailure() << "the history has no alarms";
}

}  // namespace peerex
