#include "control/plugin_exciter.h"

#include <algorithm>
#include <cmath>

#include "core/machine_observation.h"
#include "plugin/guarded_call.h"

namespace peerex {
namespace {

static_assert(kMaxPluginStateCount == kMaxExciterStateSize);
static_assert(kPluginParameterCount == PEEREX_REGULATOR_PARAMETER_COUNT);

class PluginExciter final : public Exciter {
 public:
  PluginExciter(const RegulatorConfig& config, double cycle_s, std::string_view owner_name)
      : library_(get_plugin(config.plugin)),
        owner_name_(owner_name),
        constants_{.cycle_s = cycle_s, .min_command = config.vrmin, .max_command = config.vrmax} {
    std::ranges::copy(config.plugin_parameters, constants_.parameters);
  }

  [[nodiscard]] std::size_t get_state_size() const override { return library_.state_count; }
  /// The interface's reset makes the present operating point one of zero error.
  [[nodiscard]] double get_steady_offset_pu(const Measurement& /*measurement*/) const override { return 0; }

  void reset_state(const Measurement& measurement, double command, State state) const override {
    PluginCall call{.input = make_input({measurement}), .is_reset = true, .command = command};
    run_call(call, state);
  }

  [[nodiscard]] double step(const ExciterInput& input, State state) const override {
    PluginCall call{.input = make_input(input)};
    std::ranges::copy(state, call.state.begin());
    run_call(call, state);
    return call.command;
  }

 private:
  [[nodiscard]] peerex_regulator_input make_input(const ExciterInput& source) const {
    const Measurement& measurement = source.measurement;
    const bool is_voltage_lost = std::isnan(measurement.voltage_pu);
    peerex_regulator_input input = constants_;
    input.error_pu = source.error_pu;
    input.stabiliser_pu = source.stabiliser_pu;
    input.voltage_pu = get_usable_voltage_pu(measurement);
    input.active_power_pu = is_voltage_lost ? 0 : measurement.active_power_pu;
    input.reactive_power_pu = is_voltage_lost ? 0 : measurement.reactive_power_pu;
    input.field_current_pu = measurement.field_current_pu;
    input.field_voltage_pu = measurement.field_voltage_pu;
    input.speed_deviation_pu = measurement.speed_deviation_pu;
    input.is_breaker_closed = static_cast<std::int32_t>(measurement.is_breaker_closed());
    input.is_voltage_lost = static_cast<std::int32_t>(is_voltage_lost);
    input.is_soft_start = static_cast<std::int32_t>((source.limiter_mask & get_mask(Limiter::kSoftStart)) != 0);
    return input;
  }

  void run_call(PluginCall& call, State state) const {
    call_plugin(library_, owner_name_, call);
    std::ranges::copy(std::span(call.state).first(state.size()), state.begin());
  }

  const PluginLibrary& library_;
  std::string owner_name_;
  peerex_regulator_input constants_;
};

}  // namespace

std::shared_ptr<const Exciter> create_plugin_exciter(const RegulatorConfig& config, double cycle_s,
                                                     std::string_view owner_name) {
  return std::make_shared<PluginExciter>(config, cycle_s, owner_name);
}

}  // namespace peerex
