#pragma once

#include "nodes/gateway/gateway_node.h"
#include "operator/view/plant_model.h"
#include "tests/support/plant_run.h"

namespace peerex {

/// A run, with what each gateway knew at its end.
class MonitoredRun {
 public:
  /// Called after each step of a gateway, with the gateway's index and the step's time.
  using StepObserver = std::function<void(int, TimeNs, const PlantMonitor&)>;

  explicit MonitoredRun(std::string_view scenario_text, const StepObserver& observe_step = {});

  [[nodiscard]] const PlantRun& get_run() const { return run_; }
  [[nodiscard]] const PlantModel& get_model(int gateway_index = 0) const { return *models_.at(gateway_index); }

  /// Returns the rows of the log, oldest first, as "+node_dead u01.c1"; only those of `alarm` if it is given.
  [[nodiscard]] std::vector<std::string> list_rows(std::optional<Alarm> alarm = {}) const;
  /// Returns the active conditions that have no cause, as "node_dead u01.c1".
  [[nodiscard]] std::vector<std::string> list_active(int gateway_index = 0) const;
  /// Each gateway's log has exactly the history's changes up to `end_ms`, each at the history's time.
  [[nodiscard]] testing::AssertionResult matches_history(double end_ms) const;

 private:
  [[nodiscard]] RunOptions make_options(const StepObserver& observe_step);

  std::array<const GatewayNode*, 2> gateways_{};
  std::array<PlantView, 2> views_;
  std::array<std::vector<AlarmLogEntry>, 2> logs_;
  PlantRun run_;
  std::array<std::unique_ptr<PlantModel>, 2> models_;
};

}  // namespace peerex
