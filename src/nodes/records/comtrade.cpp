#include "nodes/records/comtrade.h"

#include <fmt/format.h>

#include <boost/algorithm/string/split.hpp>
#include <charconv>
#include <chrono>
#include <cmath>

#include "config/ratings.h"
#include "config/schedule.h"

namespace peerex {
namespace {

/// A large cycle number times the cycle's length exceeds 64 bits.
__extension__ using WideTimeNs = __int128;

std::string format_timestamp(WideTimeNs time_ns) {
  constexpr TimeNs kDayNs = 86'400 * kSecond;
  // The year has four digits, so dates repeat after 8,000 years, which keeps the calendar's leap days.
  constexpr WideTimeNs kPeriodNs = WideTimeNs{20} * 146'097 * kDayNs;
  time_ns = ((time_ns + kMicrosecond / 2) % kPeriodNs + kPeriodNs) % kPeriodNs;
  const std::chrono::year_month_day date{std::chrono::sys_days{std::chrono::days{static_cast<int>(time_ns / kDayNs)}}};
  const std::chrono::hh_mm_ss time{std::chrono::microseconds{static_cast<TimeNs>(time_ns % kDayNs) / kMicrosecond}};
  return fmt::format("{:02}/{:02}/{:04},{:02}:{:02}:{:02}.{:06}", unsigned{date.day()}, unsigned{date.month()},
                     int{date.year()}, time.hours().count(), time.minutes().count(), time.seconds().count(),
                     time.subseconds().count());
}

constexpr std::size_t kFirstChannelLine = 2;
constexpr std::size_t kFrequencyLine = kFirstChannelLine + kWaveformChannelCount;
constexpr std::size_t kRateLine = kFrequencyLine + 2;
constexpr std::size_t kTriggerLine = kRateLine + 2;

constexpr std::size_t kPhaseCount = 3;
/// Indices into kWaveformChannels.
constexpr std::size_t kFirstVoltageChannel = 0;
constexpr std::size_t kFirstCurrentChannel = 3;

std::array<WaveformChannel, kWaveformChannelCount> list_channels(const RecordSettings& settings) {
  std::array channels = kWaveformChannels;
  const auto apply_scale = [&](std::size_t first_index, std::string_view unit, double scale) {
    if (scale == 0) return;
    for (WaveformChannel& channel : std::span(channels).subspan(first_index, kPhaseCount)) {
      channel.unit = unit;
      channel.scale = scale;
    }
  };
  apply_scale(kFirstVoltageChannel, "kV", settings.voltage_scale_kv);
  apply_scale(kFirstCurrentChannel, "kA", settings.current_scale_ka);
  channels[kFieldVoltageChannel].scale *= std::ldexp(1.0, settings.field_scale_exponent);
  return channels;
}

double get_rated_scale(std::string_view unit, double scale) { return unit == "pu" ? 0 : scale; }

std::vector<std::string> split_text(std::string_view text, char separator) {
  std::vector<std::string> parts;
  return boost::algorithm::split(parts, text, [separator](char character) { return character == separator; });
}

/// Returns an empty string if `line` has fewer fields.
std::string get_field(std::string_view line, std::size_t index, char separator = ',') {
  const std::vector<std::string> fields = split_text(line, separator);
  return index < fields.size() ? fields[index] : "";
}

/// Returns 0 unless `text` begins with a number.
template <typename Number>
Number parse_number(std::string_view text) {
  Number value = 0;
  std::from_chars(text.data(), text.data() + text.size(), value);
  return value;
}

}  // namespace

RecordSettings get_record_settings(const PlantConfig& plant, UnitId unit) {
  const std::array channels = list_record_channels(plant.units[unit].generator);
  const auto get_scale = [&](std::size_t index) {
    return get_rated_scale(channels[index].unit, channels[index].scale);
  };
  return {.frequency_hz = static_cast<double>(plant.frequency_hz),
          .voltage_scale_kv = get_scale(kFirstVoltageChannel),
          .current_scale_ka = get_scale(kFirstCurrentChannel),
          .cycle_ns = from_us(plant.timing.cycle_us),
          .phase_ns = get_unit_phase_ns(plant, unit),
          .first_cycle = plant.timing.first_cycle,
          .sensor_count = static_cast<std::uint16_t>(plant.layout.sensors_per_unit),
          .field_scale_exponent = static_cast<std::uint16_t>(compute_field_scale_exponent(plant.units[unit].regulator)),
          .retention_count = plant.recorder.retention_count};
}

void encode_comtrade_rows(ByteView samples, std::uint32_t first_row_index, std::uint32_t sample_rate_hz,
                          ComtradeRow* rows) {
  // 32.32 fixed point avoids a division for each row.
  const std::uint64_t period_us = (std::uint64_t{1'000'000} << 32) / sample_rate_hz;
  std::uint64_t time_us = first_row_index * period_us + (std::uint64_t{1} << 31);
  for (std::size_t index = 0; index < samples.size() / sizeof(WaveformSample); ++index, time_us += period_us) {
    rows[index] = {static_cast<std::uint32_t>(first_row_index + index + 1), static_cast<std::uint32_t>(time_us >> 32),
                   load_value<WaveformSample>(samples.data() + index * sizeof(WaveformSample))};
  }
}

std::string format_comtrade_config(const RecordSettings& settings, const RecordKey& key, const RecordExtent& extent,
                                   std::uint32_t row_count, bool is_partial) {
  std::string text = fmt::format("peerex,{}.s{}{},2013\r\n", get_unit_name(key.unit), key.sensor_index + 1,
                                 is_partial ? " PARTIAL" : "");
  text += fmt::format("{0},{0}A,0D\r\n", kWaveformChannelCount);
  for (int number = 1; const WaveformChannel& channel : list_channels(settings)) {
    text += fmt::format("{},{},{},{},{},{},0,0,{},{},1,1,P\r\n", number++, channel.name, channel.phase, channel.circuit,
                        channel.unit, channel.scale, -kMaxWaveformCount, kMaxWaveformCount);
  }
  text += fmt::format("{}\r\n1\r\n{},{}\r\n", settings.frequency_hz, extent.sample_rate_hz, row_count);
  const WideTimeNs trigger_ns = WideTimeNs{key.trigger_cycle} * settings.cycle_ns + settings.phase_ns;
  text +=
      fmt::format("{}\r\n{}\r\n", format_timestamp(trigger_ns - extent.pre_trigger_ns), format_timestamp(trigger_ns));
  // File type; timestamp multiplier; both time zones UTC; clock locked and unable to handle leap seconds.
  return text + "BINARY\r\n1\r\n0,0\r\n0,3\r\n";
}

RecordExtent parse_comtrade_extent(std::string_view text) {
  const std::vector<std::string> lines = split_text(text, '\n');
  if (lines.size() <= kTriggerLine) return {};
  const auto parse_time_of_day_ns = [](std::string_view line) {
    const std::string time = get_field(line, 1);
    TimeNs seconds = 0;
    for (std::size_t index = 0; index < 3; ++index)
      seconds = 60 * seconds + parse_number<std::uint8_t>(get_field(time, index, ':'));
    return seconds * kSecond + parse_number<std::uint32_t>(get_field(time, 1, '.')) * kMicrosecond;
  };
  return {
      .pre_trigger_ns = floor_mod(
          parse_time_of_day_ns(lines[kTriggerLine]) - parse_time_of_day_ns(lines[kTriggerLine - 1]), 86'400 * kSecond),
      .sample_count = parse_number<std::uint32_t>(get_field(lines[kRateLine], 1)),
      .sample_rate_hz = parse_number<std::uint32_t>(lines[kRateLine])};
}

std::optional<RecordSettings> parse_comtrade_config(std::string_view text, const RecordKey& key,
                                                    const RecordExtent& extent, TimeNs cycle_ns) {
  const std::vector<std::string> lines = split_text(text, '\n');
  if (lines.size() <= kTriggerLine) return std::nullopt;
  const auto parse_scale = [&](std::size_t index) {
    const std::string& line = lines[kFirstChannelLine + index];
    return get_rated_scale(get_field(line, 4), parse_number<double>(get_field(line, 5)));
  };
  RecordSettings settings{.frequency_hz = parse_number<double>(lines[kFrequencyLine]),
                          .voltage_scale_kv = parse_scale(kFirstVoltageChannel),
                          .current_scale_ka = parse_scale(kFirstCurrentChannel),
                          .cycle_ns = cycle_ns,
                          .first_cycle = key.trigger_cycle};
  const double field_scale = parse_number<double>(get_field(lines[kFirstChannelLine + kFieldVoltageChannel], 5));
  settings.field_scale_exponent = static_cast<std::uint16_t>(
      std::clamp(std::ilogb(field_scale / kWaveformChannels[kFieldVoltageChannel].scale), 0, 64));
  const TimeNs fraction_ns = parse_number<std::uint32_t>(get_field(lines[kTriggerLine], 1, '.')) * kMicrosecond;
  const TimeNs rounded_phase_ns =
      floor_mod(fraction_ns - floor_mod(key.trigger_cycle, kSecond) * cycle_ns + kMicrosecond, kSecond) - kMicrosecond;
  const auto row_count = parse_number<std::uint32_t>(get_field(lines[kRateLine], 1));
  const bool is_partial = lines[0].find(" PARTIAL") != std::string::npos;
  // Each timestamp is rounded to microseconds, so the first sample's depends on the phase's lost digits.
  for (const TimeNs offset_ns : {TimeNs{0}, -kMicrosecond / 2, kMicrosecond / 2 - 1}) {
    settings.phase_ns = std::max<TimeNs>(rounded_phase_ns + offset_ns, 0);
    if (format_comtrade_config(settings, key, extent, row_count, is_partial) == text) return settings;
  }
  return std::nullopt;
}

}  // namespace peerex
