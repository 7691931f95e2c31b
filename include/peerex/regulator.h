/* The interface of a regulator plug-in for peerex. See docs/plugins.md.
 *
 * A plug-in is a shared library that defines the two constants and the two functions below. Each function's results
 * must depend only on its arguments: peerex calls it from several threads and processes, for several units, and more
 * than once for a cycle. All memory belongs in `state`. */
#ifndef PEEREX_REGULATOR_H
#define PEEREX_REGULATOR_H

#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/* NOLINTBEGIN: this header is C. */

#define PEEREX_REGULATOR_VERSION 1
#define PEEREX_REGULATOR_PARAMETER_COUNT 8
#define PEEREX_REGULATOR_EXPORT __attribute__((visibility("default")))

/* Per unit on the machine's rating. Measurements are the sensors' unfiltered medians, and are always finite. */
typedef struct peerex_regulator_input {
  double cycle_s;
  /* Reference minus measurement of the active mode or limiter, as a voltage. Positive calls for more excitation. */
  double error_pu;
  /* The built-in stabiliser's output, which error_pu does not include; 0 with pss_enabled = false. */
  double stabiliser_pu;
  double voltage_pu;
  double active_power_pu;
  double reactive_power_pu;
  double field_current_pu;
  double field_voltage_pu;
  double speed_deviation_pu;
  /* regulator.vrmin and regulator.vrmax, to which peerex limits the command. */
  double min_command;
  double max_command;
  /* regulator.plugin_p1 to regulator.plugin_p8. */
  double parameters[PEEREX_REGULATOR_PARAMETER_COUNT];
  int32_t is_breaker_closed;
  /* If set, voltage_pu is a rough estimate, the powers are 0, and error_pu regulates the field current. */
  int32_t is_voltage_lost;
  /* If set, the reference is ramping up from field flashing. */
  int32_t is_soft_start;
} peerex_regulator_input;

/* Define it as PEEREX_REGULATOR_VERSION. */
PEEREX_REGULATOR_EXPORT extern const uint32_t peerex_regulator_version;

/* The length of `state`: up to 6 beside the reference stabiliser, and up to 18 without a stabiliser.
 * After each step the components are rounded to single precision and replaced by the peers' component-wise median.
 * So the mean of two states must be a valid state. Give each component about the scale of the command. */
PEEREX_REGULATOR_EXPORT extern const uint32_t peerex_regulator_state_count;

/* Sets `state`, which is all 0, so that the step function returns `command` while error_pu is 0. It is called when no
 * peer has a state, and in each cycle of field flashing and de-excitation. */
PEEREX_REGULATOR_EXPORT void peerex_regulator_reset(const peerex_regulator_input* input, double command, double* state);

/* Advances `state` by one cycle and returns the command, cos(firing angle). */
PEEREX_REGULATOR_EXPORT double peerex_regulator_step(const peerex_regulator_input* input, double* state);

/* NOLINTEND */

#ifdef __cplusplus
}
#endif

#endif
