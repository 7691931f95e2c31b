#include "nodes/records/comtrade.h"

#include <fmt/format.h>

#include <chrono>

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

}  // namespace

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

std::string format_comtrade_config(const PlantConfig& plant, const RecordKey& key, const RecordExtent& extent,
                                   std::uint32_t row_count, bool is_partial) {
  std::string text = fmt::format("peerex,{}.s{}{},2013\r\n", get_unit_name(key.unit), key.sensor_index + 1,
                                 is_partial ? " PARTIAL" : "");
  text += fmt::format("{0},{0}A,0D\r\n", kWaveformChannelCount);
  for (int number = 1; const WaveformChannel& channel : list_record_channels(plant.units[key.unit].generator)) {
    text += fmt::format("{},{},{},{},{},{},0,0,{},{},1,1,P\r\n", number++, channel.name, channel.phase, channel.circuit,
                        channel.unit, channel.scale, -kMaxWaveformCount, kMaxWaveformCount);
  }
  text += fmt::format("{}\r\n1\r\n{},{}\r\n", plant.frequency_hz, extent.sample_rate_hz, row_count);
  const WideTimeNs trigger_ns =
      WideTimeNs{key.trigger_cycle} * from_us(plant.timing.cycle_us) + get_unit_phase_ns(plant, key.unit);
  text +=
      fmt::format("{}\r\n{}\r\n", format_timestamp(trigger_ns - extent.pre_trigger_ns), format_timestamp(trigger_ns));
  // File type; timestamp multiplier; both time zones UTC; clock locked and unable to handle leap seconds.
  return text + "BINARY\r\n1\r\n0,0\r\n0,3\r\n";
}

}  // namespace peerex
