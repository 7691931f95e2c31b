/* A regulator plug-in: a PID controller with a filtered derivative and conditional integration.
 *
 *   cc -O2 -shared -fPIC pid_regulator.c -o pid_regulator.so
 *   peerex run mission.toml --output run --set regulator.plugin=pid_regulator.so
 *
 * regulator.plugin_p1, plugin_p2 and plugin_p3 replace the three gains unless they are 0. */
#include <peerex/regulator.h>

static const double kProportionalGain = 11;
static const double kIntegralGainPerS = 10;
static const double kDerivativeGainS = 0.05;
static const double kDerivativeLagS = 0.05;

enum { kIntegratorIndex, kLaggedErrorIndex, kStateCount };

const uint32_t peerex_regulator_version = PEEREX_REGULATOR_VERSION;
const uint32_t peerex_regulator_state_count = kStateCount;

static double get_gain(const peerex_regulator_input* input, int index, double default_gain) {
  return input->parameters[index] != 0 ? input->parameters[index] : default_gain;
}

void peerex_regulator_reset(const peerex_regulator_input* input, double command, double* state) {
  (void)input;
  state[kIntegratorIndex] = command;
}

double peerex_regulator_step(const peerex_regulator_input* input, double* state) {
  const double error_pu = input->error_pu + input->stabiliser_pu;
  const double error_rate_pu_s = (error_pu - state[kLaggedErrorIndex]) / (kDerivativeLagS + input->cycle_s);
  state[kLaggedErrorIndex] += error_rate_pu_s * input->cycle_s;

  const double command = get_gain(input, 0, kProportionalGain) * error_pu + state[kIntegratorIndex] +
                         get_gain(input, 2, kDerivativeGainS) * error_rate_pu_s;
  const int would_wind_up = error_pu > 0 ? command > input->max_command : command < input->min_command;
  /* An integrator that supplied the forcing of a soft start would overshoot at its end. */
  if (!would_wind_up && !input->is_soft_start) {
    state[kIntegratorIndex] += get_gain(input, 1, kIntegralGainPerS) * error_pu * input->cycle_s;
  }
  return command;
}
