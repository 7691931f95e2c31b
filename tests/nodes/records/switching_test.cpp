#include <fmt/core.h>

#include <algorithm>

#include "core/file.h"
#include "nodes/records/comtrade.h"
#include "tests/support/plant_run.h"

// What the record files of a whole plant show of each kind of switching.

namespace peerex {
namespace {

constexpr double kSampleMs = 1e3 / 12800;
constexpr std::string_view kShortRecords = R"(
  duration_ms = 1000
  plant.unit_count = 3
  sensor.noise_rms_pu = 0
  recorder = { pre_trigger_ms = 100, post_trigger_ms = 250 }
)";

/// Returns the times of the samples whose three-phase voltage magnitude differs from the previous sample's.
std::vector<double> find_voltage_steps_ms(const PlantRun& run, const RecordOutcome& record) {
  constexpr double kMinStepPu = 0.0005;
  const std::string data = read_file((run.get_directory() / record.path).replace_extension(".dat"));
  std::vector<double> times_ms;
  double previous_pu = 0;
  const double first_index = std::floor((to_ms(record.trigger_ns) - 100) / kSampleMs) + 1;
  for (std::size_t index = 0; index < record.sample_count; ++index) {
    const auto [number, time_us, sample] =
        load_value<ComtradeRow>(reinterpret_cast<const std::byte*>(data.data()) + index * sizeof(ComtradeRow));
    const double voltage_pu = std::hypot(sample[0], sample[1], sample[2]) * 1e-4 / std::numbers::sqrt3;
    if (index > 0 && std::abs(voltage_pu - previous_pu) > kMinStepPu)
      times_ms.push_back((first_index + static_cast<double>(index)) * kSampleMs);
    previous_pu = voltage_pu;
  }
  return times_ms;
}

class SwitchingInRecord : public testing::TestWithParam<std::pair<double, std::string>> {};

TEST_P(SwitchingInRecord, AppearsInTheFirstSampleAtOrAfterItsInstant) {
  const auto& [at_ms, event] = GetParam();
  const PlantRun run(fmt::format(
      "{}event = [{{ at_ms = 299, type = 'trigger_record', target = 'u*' }}, {{ at_ms = {}, duration_ms = 2.5, {} }}]",
      kShortRecords, at_ms, event));
  ASSERT_EQ(run.get_metrics().records_complete, 18);
  for (const RecordOutcome& record : run.get_result().records) {
    const std::vector<double> steps_ms = find_voltage_steps_ms(run, record);
    ASSERT_GE(steps_ms.size(), 2) << record.path;
    EXPECT_EQ(steps_ms[0], std::ceil(at_ms / kSampleMs) * kSampleMs) << record.path;
    EXPECT_EQ(std::ranges::count(steps_ms, std::ceil((at_ms + 2.5) / kSampleMs) * kSampleMs), 1) << record.path;
  }
}

INSTANTIATE_TEST_SUITE_P(
    , SwitchingInRecord,
    testing::Values(std::pair(300, "type = 'grid_fault', reactance_pu = 0.001"),
                    std::pair(300.4, "type = 'grid_fault', reactance_pu = 0.1"),
                    std::pair(300.9, "type = 'grid_voltage', value_pu = 0.9"),
                    std::pair(300.5, "type = 'line_trip', line = 1"),
                    std::pair(300.2, "type = 'load_rejection', target = 'u02'"),
                    std::pair(300.7, "type = 'sensor_fault', target = 'u*.s*', mode = 'gain', gain = 0.9")));

TEST(RecordTrigger, BreakerOpeningTriggersItsUnitAtTheTimeInTheConfigurationFile) {
  const PlantRun run(
      fmt::format("{}event = [{{ at_ms = 300, type = 'load_rejection', target = 'u03' }}]", kShortRecords));
  ASSERT_EQ(run.get_metrics().records_complete, 6);
  for (const RecordOutcome& record : run.get_result().records) {
    EXPECT_EQ(record.trigger_ns, 300'667 * kMicrosecond);
    EXPECT_NE(read_file(run.get_directory() / record.path).find(",00:00:00.300667\r\nBINARY"), std::string::npos);
  }
}

TEST(RecordTrigger, TripTriggersAndItsNeighboursShowTheBreakerOpeningNoEarlier) {
  for (const bool is_breaker_closed : {false, true}) {
    const PlantRun run(fmt::format(
        "{}unit.u02.generator = {{ breaker_closed = {}, setpoint_pu = 1.02, overvoltage_trip_pu = 1.01, "
        "overvoltage_delay_s = 0.3005 }}\nevent = [{{ at_ms = 299, type = 'trigger_record', target = 'u01' }}]",
        kShortRecords, is_breaker_closed));
    // De-excitation then takes the voltage out of the band, which is a trigger of its own.
    const auto is_trip_record = [&](const RecordOutcome& record) {
      return run.get_scenario().plant.layout.get_unit(record.sensor) == 1 && record.trigger_cycle == 300 &&
             record.stage == RecordStage::kComplete;
    };
    ASSERT_EQ(std::ranges::count_if(run.get_result().records, is_trip_record), 6);
    if (!is_breaker_closed) continue;
    EXPECT_EQ(find_voltage_steps_ms(run, run.get_result().records.front()).at(0),
              std::ceil(301 / kSampleMs) * kSampleMs);
  }
}

}  // namespace
}  // namespace peerex
