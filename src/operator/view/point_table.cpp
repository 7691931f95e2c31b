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

/// When an alarm's point has changed, by the entries that the log has gained.
struct AlarmTimes {
  std::optional<std::int64_t> first_raise_ms;
  std::optional<std::int64_t> last_clear_ms;
};

std::uint32_t get_base_address(UnitId unit) { return unit == kNoUnit ? 0 : (unit + 1) * kAddressesPerUnit; }

std::vector<Point> list_points(const PlantModel& model, bool is_current, std::int64_t unix_ms) {
  std::vector<Point> measurements;
  std::vector<Point> alarms;
  const auto add_points = [&](UnitId unit, bool is_stale, std::initializer_list<float> values, std::uint32_t mask,
                              bool are_alarms_stale) {
    std::uint32_t address = get_base_address(unit) + kFirstMeasurementOffset;
    for (const float value : values) measurements.push_back({address++, value, is_stale || !is_current, unix_ms});
    for (std::uint32_t alarm = 0; alarm < kAlarmCount; ++alarm) {
      alarms.push_back({get_base_address(unit) + kFirstAlarmOffset + alarm, (mask >> alarm & 1) != 0,
                        are_alarms_stale || !is_current, unix_ms});
    }
  };
  const StationSummary station = summarize_station(model);
  add_points(kNoUnit, model.is_view_stale(),
             {station.bus_voltage_pu, static_cast<float>(station.target_pu), station.reactive_power_pu,
              static_cast<float>(station.mode)},
             model.get_alarm_mask(), model.are_alarms_stale());
  // The measurements come from the current units alone, but any unit can have changed the target and the mode.
  for (const std::size_t index : {1, 3}) measurements[index].is_stale |= station.is_stale;
  for (const UnitId unit : get_unit_ids(model.get_plant().layout)) {
    const UnitSummary summary = model.summarize_unit(unit);
    const Sample sample = summary.status.value_or(ControllerStatus{}).measurement;
    const auto get_value = [&](double value) { return summary.status ? static_cast<float>(value) : NAN; };
    add_points(
        unit, summary.is_stale,
        {get_value(sample.voltage_pu), get_value(summary.regulation.target), get_value(sample.active_power_pu),
         get_value(sample.reactive_power_pu), get_value(sample.field_current_pu), get_value(sample.field_voltage_pu),
         get_value(sample.speed_deviation_pu), get_value(compute_power_factor(sample)),
         get_value(get_mode_code(summary.regulation)), get_value(summary.driving_controller_count),
         get_value(summary.valid_sensor_count), get_value(summary.firing_bridge_count)},
        summary.alarm_mask, summary.is_stale);
  }
  measurements.insert(measurements.end(), alarms.begin(), alarms.end());
  return measurements;
}

/// By address. An alarm of a unit also has a point of the station.
std::map<std::uint32_t, AlarmTimes> find_alarm_times(const PlantConfig& plant, std::vector<AlarmLogEntry> entries) {
  std::ranges::sort(entries, std::less());
  std::map<std::uint32_t, AlarmTimes> times;
  for (const AlarmLogEntry& entry : entries) {
    if (entry.first_cycle != plant.timing.first_cycle) continue;
    const std::int64_t unix_ms = std::llround(get_unix_ms(plant, entry.first_cycle, entry.time_ns));
    const AlarmKey key = make_alarm_key(plant.layout, entry.change);
    for (const UnitId unit : {kNoUnit, get_alarm_unit(plant.layout, key)}) {
      AlarmTimes& alarm = times[get_base_address(unit) + kFirstAlarmOffset + static_cast<std::uint32_t>(key.alarm)];
      if (entry.change.active == 0) {
        alarm.last_clear_ms = unix_ms;
      } else if (!alarm.first_raise_ms) {
        alarm.first_raise_ms = unix_ms;
      }
    }
  }
  return times;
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

bool exceeds_deadband(const Point& point, const Point& reported) {
  const float value = std::get<float>(point.value);
  const float reported_value = std::get<float>(reported.value);
  return std::isnan(value) != std::isnan(reported_value) ||
         std::abs(value - reported_value) > get_deadband(point.address);
}

/// Appends the changes from `reported` to `point`, with the times of their observers.
void append_alarm_changes(Point point, const Point& reported, const AlarmTimes& times, std::vector<Point>& changes) {
  const bool is_active = std::get<bool>(point.value);
  const bool was_active = std::get<bool>(reported.value);
  const bool is_pulse =
      !is_active && !was_active && times.first_raise_ms && times.last_clear_ms >= times.first_raise_ms;
  if (is_pulse) changes.push_back({point.address, true, point.is_stale, *times.first_raise_ms});
  if (is_pulse || is_active != was_active) {
    point.unix_ms = (is_active ? times.first_raise_ms : times.last_clear_ms).value_or(point.unix_ms);
  } else if (point.is_stale == reported.is_stale) {
    return;
  }
  changes.push_back(point);
}

}  // namespace

std::vector<Point> PointTable::update_points(const PlantModel& model, bool is_current) {
  const PlantConfig& plant = model.get_plant();
  points_ = list_points(model, is_current,
                        std::llround(get_unix_ms(plant, plant.timing.first_cycle, model.get_view_time_ns())));
  if (reported_points_.empty()) {
    reported_points_ = points_;
    alarm_arrival_count_ = model.get_alarm_log().get_arrival_count();
  }
  std::vector<AlarmLogEntry> entries;
  alarm_arrival_count_ = model.get_alarm_log().read_arrivals(alarm_arrival_count_, SIZE_MAX, entries);
  const std::map<std::uint32_t, AlarmTimes> alarm_times = find_alarm_times(plant, std::move(entries));
  std::vector<Point> changes;
  for (std::size_t index = 0; index < points_.size(); ++index) {
    const Point& point = points_[index];
    Point& reported = reported_points_[index];
    if (std::holds_alternative<bool>(point.value)) {
      const auto times = alarm_times.find(point.address);
      append_alarm_changes(point, reported, times == alarm_times.end() ? AlarmTimes{} : times->second, changes);
      reported = point;
    } else if (point.is_stale != reported.is_stale || exceeds_deadband(point, reported)) {
      changes.push_back(reported = point);
    }
  }
  return changes;
}

}  // namespace peerex
