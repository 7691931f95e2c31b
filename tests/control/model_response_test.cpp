#include <fmt/core.h>
#include <gmock/gmock.h>

#include <complex>
#include <numbers>

#include "config/dyr_import.h"
#include "config/scenario.h"
#include "control/state_rounding.h"
#include "core/error.h"

// Each model, imported from its PSS/E record, against the closed form of its block diagram.

namespace peerex {
namespace {

using Complex = std::complex<double>;
using TransferFunction = std::function<Complex(Complex)>;

constexpr double kCycleS = 1e-3;
constexpr Setpoint kSetpoint{.value_pu = 1};
constexpr Measurement kSteady{1, 0.8, 0, 1.5, 1.5};
constexpr std::string_view kUnitGainExciter = "1 'SEXS' 1  1 1 1 0 -4 4 /\n";

UnitConfig import_unit(std::string_view records) {
  const std::string text = fmt::format("1 'GENSAL' 1  7 .05 .1 4 0 1 .6 .3 .2 .1 0 0 /\n{}", records);
  const std::array<std::string, 2> overrides{"regulator.limiters_enabled=false", "regulator.bias_pu=1.5"};
  return parse_scenario(import_dyr(text, "x.dyr").plant_text, overrides).plant.units.front();
}

/// A regulator as a controller runs it, in single precision, and its ideal bridges.
struct OpenLoop {
  explicit OpenLoop(std::string_view records)
      : unit(import_unit(records)), regulator(unit, kCycleS), state(regulator.make_initial_state(kSteady, kSetpoint)) {}

  /// Returns the field voltage after `cycle_count` cycles.
  double step(const Measurement& measurement, int cycle_count = 1) {
    double command = 0;
    while (cycle_count-- > 0) command = step_and_round(regulator, measurement, kSetpoint, ++cycle, state).command;
    const RegulatorConfig& config = unit.regulator;
    return command * get_ceiling_voltage_pu(config.kp * (config.has_independent_supply() ? 1 : measurement.voltage_pu),
                                            config.kc * measurement.field_current_pu);
  }

  UnitConfig unit;
  Regulator regulator;
  RegulatorState state;
  Cycle cycle = 0;
};

Measurement change_measurement(double Measurement::*quantity, double value) {
  Measurement measurement = kSteady;
  measurement.*quantity = value;
  return measurement;
}

/// Compares the response of the field voltage to a sinusoidal change of `input`, once its transient has decayed.
void expect_response(std::string_view records, double Measurement::*input, const TransferFunction& get_expected) {
  constexpr double kAmplitudePu = 1e-3;
  constexpr int kSettlingCycleCount = 150'000;
  constexpr int kMeasuredCycleCount = 10'000;
  double max_error = 0;
  for (const double frequency_hz : {0.1, 0.5, 1.0, 3.0}) {
    const Complex s(0, 2 * std::numbers::pi * frequency_hz);
    OpenLoop loop(records);
    Complex response;
    for (int cycle = -kSettlingCycleCount; cycle < kMeasuredCycleCount; ++cycle) {
      const Complex phasor = std::exp(s * (cycle * kCycleS));
      const double output_pu = loop.step(change_measurement(input, kSteady.*input + kAmplitudePu * phasor.real()));
      if (cycle >= 0) response += output_pu / phasor * (2 / kAmplitudePu / kMeasuredCycleCount);
    }
    max_error = std::max(max_error, std::abs(response / get_expected(s) - 1.0));
  }
  fmt::print("relative error {:.1e}\n", max_error);
  EXPECT_LT(max_error, 5e-4) << records;
}

void expect_stabiliser_response(std::string_view record, double Measurement::*input,
                                const TransferFunction& get_expected) {
  expect_response(fmt::format("{}{}", kUnitGainExciter, record), input, get_expected);
}

Complex get_lead_lag(Complex s, double lead_s, double lag_s) { return (1.0 + s * lead_s) / (1.0 + s * lag_s); }
Complex get_washout(Complex s, double time_s) { return s * time_s / (1.0 + s * time_s); }

TEST(ModelResponse, SexsAndScrx) {
  const auto get_law = [](Complex s) { return -31.0 * get_lead_lag(s, 3.25, 13) * get_lead_lag(s, 0, 0.05); };
  expect_response("1 'SEXS' 1  .25 13 31 .05 0 4 /", &Measurement::voltage_pu, get_law);
  expect_response("1 'SCRX' 1  .25 13 31 .05 0 4 1 0 /", &Measurement::voltage_pu, get_law);
  // Fed from the terminals, the field voltage is also proportional to theirs.
  expect_response("1 'SCRX' 1  .25 13 31 .05 0 4 0 0 /", &Measurement::voltage_pu,
                  [&](Complex s) { return get_law(s) + kSteady.field_voltage_pu; });
}

TEST(ModelResponse, Esst1aWithRateFeedback) {
  for (const double ta : {0.0, 0.02}) {
    expect_response(fmt::format("1 'ESST1A' 1  1 1 .02 9 -9 1 5 .4 .2 200 {} 14 -14 7 -6 .05 .03 1 4 3 /", ta),
                    &Measurement::voltage_pu, [&](Complex s) {
                      const Complex forward =
                          200.0 * get_lead_lag(s, 1, 5) * get_lead_lag(s, 0.4, 0.2) * get_lead_lag(s, 0, ta);
                      return -get_lead_lag(s, 0, 0.02) * forward / (1.0 + forward * 0.03 * get_washout(s, 1));
                    });
  }
}

TEST(ModelResponse, Stab2a) {
  expect_stabiliser_response("1 'STAB2A' 1  1.1 4.5 .87 2 .087 1.2 .01 .04 /", &Measurement::active_power_pu,
                             [](Complex s) {
                               return -std::pow(1.1 * get_washout(s, 4.5), 3) * (0.87 * get_lead_lag(s, 0, 2) + 0.087) *
                                      std::pow(1.2 * get_lead_lag(s, 0, 0.01), 2);
                             });
}

TEST(ModelResponse, IeeestWithEachOrderOfFilter) {
  using Coefficients = std::array<double, 6>;
  for (const Coefficients& a : {Coefficients{}, Coefficients{1.013, 0.013, 0, 0, 1.013, 0.113},
                                Coefficients{0.06, 0.002, 0.03, 0.001, 0.1, 0.003}, Coefficients{0, 0, 0.1, 0, 0.2, 0},
                                Coefficients{0.05, 0, 0.1, 0, 0.2, 0.01}, Coefficients{0.05, 0, 0.1, 0.002, 0, 0.01}}) {
    const std::string record = fmt::format("1 'IEEEST' 1  1 0 {} {} {} {} {} {} .2 .05 .3 .1 3 1.5 2 .5 -.5 0 0 /",
                                           a[0], a[1], a[2], a[3], a[4], a[5]);
    expect_stabiliser_response(record, &Measurement::speed_deviation_pu, [&](Complex s) {
      const auto get_quadratic = [&](int index) { return 1.0 + a[index] * s + a[index + 1] * s * s; };
      return get_quadratic(4) / get_quadratic(0) / get_quadratic(2) * get_lead_lag(s, 0.2, 0.05) *
             get_lead_lag(s, 0.3, 0.1) * 4.0 * get_washout(s, 1.5);
    });
  }
}

TEST(ModelResponse, Pss2aBesideAnExciterThatUsesItsBypassedComponents) {
  const std::string records =
      "1 'ESST1A' 1  1 1 0 9 -9 1 5 .4 .2 100 .02 14 -14 7 -6 0 .03 1 0 0 /\n"
      "1 'PSS2A' 1  1 0 3 0 2 4  2 2 0 2 0 2 .25 1 .2 .1 10 .2 .05 .3 .04 .1 -.1 /";
  expect_response(records, &Measurement::active_power_pu, [](Complex s) {
    const Complex forward = 100.0 * get_lead_lag(s, 1, 5) * get_lead_lag(s, 0.4, 0.2) * get_lead_lag(s, 0, 0.02);
    const Complex ramp_filter = std::pow(get_lead_lag(s, 0.2, 0.1) * get_lead_lag(s, 0, 0.1), 4);
    return 0.25 * get_washout(s, 2) * get_lead_lag(s, 0, 2) * (ramp_filter - 1.0) * 10.0 * get_lead_lag(s, 0.2, 0.05) *
           get_lead_lag(s, 0.3, 0.04) * forward / (1.0 + forward * 0.03 * get_washout(s, 1));
  });
}

TEST(ModelLimits, FieldVoltageLimitsDoNotWindUp) {
  const Measurement fault = change_measurement(&Measurement::voltage_pu, 0.5);
  EXPECT_NEAR(OpenLoop("1 'SCRX' 1  1 1 50 .1 -2 5 0 0 /").step(fault, 1000), 2.5, 1e-6);
  OpenLoop loop("1 'SEXS' 1  1 1 50 .1 -2 5 /");
  EXPECT_NEAR(loop.step(change_measurement(&Measurement::voltage_pu, 1.5), 1000), -2, 1e-6);
  EXPECT_NEAR(loop.step(fault, 1000), 5, 1e-6);
  EXPECT_NEAR(loop.step(kSteady, 100), 1.5 + 3.5 / std::numbers::e, 0.01);
}

TEST(ModelLimits, Esst1aAppliesEachLimit) {
  const auto get_output_pu = [](double vimax, double vamax, double field_current_pu) {
    OpenLoop loop(fmt::format("1 'ESST1A' 1  1 1 0 {} -9 0 0 0 0 100 .02 {} -14 7 -6 .1 0 0 2 3 /", vimax, vamax));
    return loop.step({0.8, 0.8, 0, field_current_pu}, 1000);
  };
  EXPECT_NEAR(get_output_pu(9, 14, 2), 0.8 * 7 - 0.1 * 2, 1e-5);
  EXPECT_NEAR(get_output_pu(0.03, 14, 2), 3, 1e-5);
  EXPECT_NEAR(get_output_pu(9, 4, 2), 4, 1e-5);
  EXPECT_NEAR(get_output_pu(9, 4, 3.5), 4 - 2 * 0.5, 1e-5);
}

TEST(ModelLimits, Esst1aAddsTheStabiliserAtEitherPoint) {
  for (const auto& [vos, gain] : {std::pair(1, 20), std::pair(2, 1)}) {
    OpenLoop loop(
        fmt::format("1 'ESST1A' 1  1 {} 0 9 -9 0 0 0 0 20 0 14 -14 7 -6 0 0 0 0 0 /\n"
                    "1 'STAB2A' 1  1 5 0 0 1 1 0 .03 /",
                    vos));
    EXPECT_NEAR(loop.step(change_measurement(&Measurement::active_power_pu, 0.4)), 1.5 + gain * 0.03, 1e-5);
  }
}

TEST(ModelLimits, IeeestIsCutOffOutsideItsVoltageRange) {
  for (const auto& [voltage_pu, signal_pu] : {std::pair(0.7, 0.0), std::pair(1.0, 0.05), std::pair(1.3, 0.0)}) {
    OpenLoop loop(fmt::format("{}1 'IEEEST' 1  3 0 0 0 0 0 0 0 0 0 0 0 2 2 1 .05 -.1 1.2 .8 /", kUnitGainExciter));
    EXPECT_NEAR(loop.step({voltage_pu, 1, 0, 1.5}), 1.5 + (1 - voltage_pu) + signal_pu, 1e-5);
  }
}

TEST(ModelImport, RefusesWhatThePlantCannotModel) {
  const auto expect_refusal = [](const char* records, const char* expected_message) {
    EXPECT_THAT([&] { OpenLoop{records}; }, testing::ThrowsMessage<InputError>(testing::HasSubstr(expected_message)));
  };
  expect_refusal("1 'SEXS' 1  1 1 50 .1 1 5 /", "EMIN = 1 must not be positive");
  expect_refusal("1 'SCRX' 1  1 1 50 .1 0 5 2 0 /", "CSWITCH = 2: out of range");
  expect_refusal("1 'IEEEST' 1  6 0 0 0 0 0 0 0 0 0 0 0 2 2 1 .1 -.1 0 0 /", "ICS = 6 is not supported");
  expect_refusal("1 'IEEEST' 1  1 0 .1 0 0 0 0 .1 0 0 0 0 2 2 1 .1 -.1 0 0 /", "needs a denominator of second order");
  expect_refusal(
      "1 'ESST1A' 1  1 1 0 9 -9 1 5 .4 .2 100 .02 14 -14 7 -6 0 .03 1 0 0 /\n"
      "1 'PSS2A' 1  1 0 3 0 2 4  2 2 .1 2 2 2 .25 1 .2 .1 10 .2 .05 .3 .04 .1 -.1 /",
      "the exciter needs 4 components of the replicated state, but the stabiliser leaves 2");
}

}  // namespace
}  // namespace peerex
