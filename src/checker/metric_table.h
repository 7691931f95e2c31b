#pragma once

#include <array>
#include <string_view>

#include "checker/result.h"

namespace peerex {

template <typename Value>
struct MetricField {
  /// The key in report.json.
  std::string_view name;
  Value CheckMetrics::*member;
};

inline constexpr auto kMaximumMetrics = std::to_array<MetricField<Maximum>>({
    {"max_control_latency_us", &CheckMetrics::max_control_latency_us},
    {"max_control_latency_a_us", &CheckMetrics::max_control_latency_a_us},
    {"max_control_latency_b_us", &CheckMetrics::max_control_latency_b_us},
    {"max_miss_run", &CheckMetrics::max_miss_run},
    {"max_voltage_error_pct", &CheckMetrics::max_voltage_error_pct},
    {"max_twin_deviation_pct", &CheckMetrics::max_twin_deviation_pct},
    {"max_speed_deviation_pct", &CheckMetrics::max_speed_deviation_pct},
    {"max_sample_age_cycles", &CheckMetrics::max_sample_age_cycles},
    {"max_setpoint_apply_cycles", &CheckMetrics::max_setpoint_apply_cycles},
    {"max_setpoint_reply_us", &CheckMetrics::max_setpoint_reply_us},
    {"max_rejoin_cycles", &CheckMetrics::max_rejoin_cycles},
    {"max_death_detection_cycles", &CheckMetrics::max_death_detection_cycles},
    {"max_raw_control_latency_us", &CheckMetrics::max_raw_control_latency_us},
    {"max_raw_miss_run", &CheckMetrics::max_raw_miss_run},
    {"max_excused_voltage_error_pct", &CheckMetrics::max_excused_voltage_error_pct},
});

inline constexpr auto kCountMetrics = std::to_array<MetricField<std::int64_t>>({
    {"missed_cycle_count", &CheckMetrics::missed_cycle_count},
    {"excused_miss_count", &CheckMetrics::excused_miss_count},
    {"excused_late_count", &CheckMetrics::excused_late_count},
    {"excused_loss_count", &CheckMetrics::excused_loss_count},
    {"waived_match_count", &CheckMetrics::waived_match_count},
    {"extended_rejoin_count", &CheckMetrics::extended_rejoin_count},
    {"earlier_match_count", &CheckMetrics::earlier_match_count},
    {"partial_match_count", &CheckMetrics::partial_match_count},
    {"raised_base_count", &CheckMetrics::raised_base_count},
    {"excused_death_count", &CheckMetrics::excused_death_count},
    {"unobserved_death_count", &CheckMetrics::unobserved_death_count},
    {"false_death_count", &CheckMetrics::false_death_count},
    {"discovery_delivery_count", &CheckMetrics::discovery_delivery_count},
    {"setpoints_acknowledged", &CheckMetrics::setpoints_acknowledged},
    {"setpoints_refused", &CheckMetrics::setpoints_refused},
    {"setpoints_unknown", &CheckMetrics::setpoints_unknown},
    {"records_complete", &CheckMetrics::records_complete},
    {"records_lost", &CheckMetrics::records_lost},
    {"records_pending", &CheckMetrics::records_pending},
});

}  // namespace peerex
