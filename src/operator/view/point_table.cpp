#include "operator/view/point_table.h"

#include "config/unit_ids.h"
#include "operator/view/station_summary.h"

namespace peerex {
namespace {

using iec104::Point;

constexpr std::uint32_t kFirstMeasurementOffset = 1;
constexpr std::uint32_t kFirstAlarmOffset = 100;
constexpr std::size_t kAlarmCount = get_enum_names(Alarm{}).size();
/// Above the sensors' noise, and half of the tolerance of joint control.
constexpr float kDeadbandPu = 0.001F;

/// Of a unit's points, from this one on the values count its nodes.
constexpr std::uint32_t kFirstNodeCountOffset = 10;

std::uint32_t get_base_address(UnitId unit) { return unit == kNoUnit ? 0 : (unit + 1) * kAddressesPerUnit; }

std::uint32_t get_alarm_address(const AlarmSignal& signal) {
  return get_base_address(signal.first) + kFirstAlarmOffset + static_cast<std::uint32_t>(signal.second);
}

std::int64_t get_time_tag_ms(const PlantModel& model, TimeNs time_ns) {
  return std::llround(get_unix_ms(model.get_plant(), model.get_plant().timing.first_cycle, time_ns));
}

/// Returns the measurements, and then the alarms with their quality, all of them off.
std::vector<Point> list_points(const PlantModel& model, bool is_current) {
  const std::int64_t unix_ms = get_time_tag_ms(model, model.get_view_time_ns());
  std::vector<Point> measurements;
  std::vector<Point> alarms;
  const auto add_points = [&](UnitId unit, std::initializer_list<float> values, bool is_stale, bool is_incomplete,
                              std::uint32_t stale_alarm_mask) {
    for (std::uint32_t offset = kFirstMeasurementOffset; const float value : values) {
      const bool is_value_stale = offset < kFirstNodeCountOffset ? is_stale : is_incomplete;
      measurements.push_back({get_base_address(unit) + offset++, value, is_value_stale || !is_current, unix_ms});
    }
    for (std::uint32_t alarm = 0; alarm < kAlarmCount; ++alarm) {
      alarms.push_back({get_alarm_address({unit, static_cast<Alarm>(alarm)}), false,
                        is_incomplete || (stale_alarm_mask >> alarm & 1) != 0 || !is_current, unix_ms});
    }
  };
  const StationSummary station = summarize_station(model);
  add_points(kNoUnit,
             {station.bus_voltage_pu, static_cast<float>(station.target_pu), station.reactive_power_pu,
              static_cast<float>(station.mode)},
             model.is_view_stale(), model.are_alarms_stale(), 0);
  // The measurements come from the current units alone, but any unit can have changed the target and the mode.
  for (const std::size_t index : {1, 3}) measurements[index].is_stale |= station.is_stale;
  const std::uint32_t stale_service_alarms = model.find_stale_service_alarms();
  for (const UnitId unit : get_unit_ids(model.get_plant().layout)) {
    const UnitSummary summary = model.summarize_unit(unit);
    const Sample sample = summary.status.value_or(ControllerStatus{}).measurement;
    const auto get_value = [&](double value) { return summary.status ? static_cast<float>(value) : NAN; };
    add_points(
        unit,
        {get_value(sample.voltage_pu), get_value(summary.regulation.target), get_value(sample.active_power_pu),
         get_value(sample.reactive_power_pu), get_value(sample.field_current_pu), get_value(sample.field_voltage_pu),
         get_value(sample.speed_deviation_pu), get_value(compute_power_factor(sample)),
         get_value(get_mode_code(summary.regulation)), get_value(summary.driving_controller_count),
         get_value(summary.valid_sensor_count), get_value(summary.firing_bridge_count)},
        summary.is_stale, summary.is_incomplete, stale_service_alarms);
  }
  measurements.insert(measurements.end(), alarms.begin(), alarms.end());
  return measurements;
}

float get_deadband(std::uint32_t address) {
  constexpr std::uint32_t kTargetOffset = 2;
  constexpr std::uint32_t kFieldVoltageOffset = 6;
  constexpr std::uint32_t kSpeedOffset = 7;
  switch (address % kAddressesPerUnit) {
    case kTargetOffset:
      return 0;
    case kFieldVoltageOffset:
      return 50 * kDeadbandPu;
    case kSpeedOffset:
      return kDeadbandPu / 10;
    default:
      return kDeadbandPu;
  }
}

bool exceeds_deadband(const Point& point, float reported_value) {
  const float value = std::get<float>(point.value);
  return std::isnan(value) != std::isnan(reported_value) ||
         std::abs(value - reported_value) > get_deadband(point.address);
}

}  // namespace

PointTable::PointTable(const PlantModel& model, bool is_current)
    : model_(model), points_(list_points(model, is_current)) {
  for (const Point& point : points_) {
    if (const float* value = std::get_if<float>(&point.value)) reported_ranges_.emplace_back(*value, *value);
  }
  std::ignore = update_points(is_current);
}

std::vector<Point> PointTable::update_points(bool is_current) {
  const std::vector<Point> previous_points = std::exchange(points_, list_points(model_, is_current));
  std::vector<Point> changes;
  for (std::size_t index = 0; index < reported_ranges_.size(); ++index) {
    const Point& point = points_[index];
    auto& [lowest_value, highest_value] = reported_ranges_[index];
    if (point.is_stale != previous_points[index].is_stale || exceeds_deadband(point, lowest_value) ||
        exceeds_deadband(point, highest_value)) {
      lowest_value = highest_value = std::get<float>(point.value);
      changes.push_back(point);
    }
  }
  std::map<std::uint32_t, std::vector<AlarmTransition>> transitions;
  if (!alarms_ && is_current && !model_.is_view_stale()) alarms_.emplace(model_);
  if (alarms_) {
    for (auto& [signal, signal_transitions] : alarms_->collect_transitions(model_))
      transitions[get_alarm_address(signal)] = std::move(signal_transitions);
  }
  for (std::size_t index = reported_ranges_.size(); index < points_.size(); ++index) {
    Point& point = points_[index];
    point.value = previous_points[index].value;
    if (const auto entry = transitions.find(point.address); entry != transitions.end()) {
      for (const auto& [time_ns, is_active] : entry->second)
        changes.push_back({point.address, is_active, point.is_stale, get_time_tag_ms(model_, time_ns)});
      point.value = changes.back().value;
    } else if (point.is_stale != previous_points[index].is_stale) {
      changes.push_back(point);
    }
  }
  return changes;
}

const std::vector<Point>& PointTable::interrogate_points() {
  for (std::size_t index = 0; index < reported_ranges_.size(); ++index) {
    auto& [lowest_value, highest_value] = reported_ranges_[index];
    const float value = std::get<float>(points_[index].value);
    lowest_value = std::min(lowest_value, value);
    highest_value = std::max(highest_value, value);
  }
  return points_;
}

}  // namespace peerex
