#include "checker/record_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <vector>

#include "core/error.h"
#include "core/file.h"
#include "core/waveform_channels.h"

namespace peerex {
namespace {

/// A row of a binary .dat file.
struct DataRow {
  std::uint32_t sample_number;
  std::uint32_t timestamp;
  WaveformSample sample;
};

constexpr std::uintmax_t kMaxConfigurationBytes = 1 << 16;
constexpr std::size_t kBlocksPerRead = 256;
constexpr double kSecondsPerDay = 86'400;

/// Zero-based line numbers of a .cfg file with one sampling rate.
constexpr std::size_t kFirstChannelLine = 2;
constexpr std::size_t kRateCountLine = kFirstChannelLine + kWaveformChannelCount + 1;
constexpr std::size_t kRateLine = kRateCountLine + 1;
constexpr std::size_t kStartTimeLine = kRateLine + 1;
constexpr std::size_t kTriggerTimeLine = kStartTimeLine + 1;
constexpr std::size_t kFileTypeLine = kTriggerTimeLine + 1;
constexpr std::size_t kTimeMultiplierLine = kFileTypeLine + 1;
constexpr std::size_t kLineCount = kTimeMultiplierLine + 3;

std::vector<std::string_view> split_text(std::string_view text, std::string_view separator) {
  std::vector<std::string_view> parts;
  for (std::size_t end = text.find(separator); end != std::string_view::npos; end = text.find(separator)) {
    parts.push_back(text.substr(0, end));
    text.remove_prefix(end + separator.size());
  }
  parts.push_back(text);
  return parts;
}

/// Returns NaN unless the line has a field `index` that is a number.
double parse_field(std::string_view line, std::size_t index, std::string_view separator = ",") {
  const std::vector<std::string_view> fields = split_text(line, separator);
  double value = std::numeric_limits<double>::quiet_NaN();
  if (index < fields.size()) std::from_chars(fields[index].begin(), fields[index].end(), value);
  return value;
}

/// Parses "dd/mm/yyyy,hh:mm:ss.ssssss".
double parse_time_of_day_s(std::string_view line) {
  const std::string_view time = split_text(line, ",").back();
  return 3600 * parse_field(time, 0, ":") + 60 * parse_field(time, 1, ":") + parse_field(time, 2, ":");
}

std::optional<std::string> find_configuration_defect(std::span<const std::string_view> lines,
                                                     const ExpectedRecord& expected, std::uint64_t sample_count) {
  if (lines.size() != kLineCount + 1 || !lines.back().empty()) {
    return fmt::format("the .cfg file does not have {} lines that end with CRLF", kLineCount);
  }
  std::array<bool, kLineCount> is_wrong{};
  is_wrong[0] = !lines[0].ends_with("," + expected.sensor_name + ",2013");
  is_wrong[1] = lines[1] != fmt::format("{0},{0}A,0D", kWaveformChannelCount);
  for (std::size_t index = 0; index < kWaveformChannelCount; ++index) {
    const std::string_view line = lines[kFirstChannelLine + index];
    is_wrong[kFirstChannelLine + index] =
        !line.starts_with(fmt::format("{},{},", index + 1, kWaveformChannels[index].name)) ||
        parse_field(line, 5) != kWaveformChannels[index].scale || parse_field(line, 6) != 0;
  }
  is_wrong[kRateCountLine] = lines[kRateCountLine] != "1";
  is_wrong[kRateLine] = parse_field(lines[kRateLine], 0) != expected.sample_rate_hz ||
                        parse_field(lines[kRateLine], 1) != static_cast<double>(sample_count);
  const double pre_trigger_s =
      parse_time_of_day_s(lines[kTriggerTimeLine]) - parse_time_of_day_s(lines[kStartTimeLine]);
  const double error_s = std::remainder(pre_trigger_s - to_seconds(expected.pre_trigger_ns), kSecondsPerDay);
  is_wrong[kTriggerTimeLine] = !(std::abs(error_s) <= to_seconds(expected.tolerance_ns));
  is_wrong[kFileTypeLine] = lines[kFileTypeLine] != "BINARY";
  const auto wrong_index = static_cast<std::size_t>(std::ranges::find(is_wrong, true) - is_wrong.begin());
  if (wrong_index == kLineCount) return std::nullopt;
  return fmt::format("line {} of the .cfg file does not describe the record", wrong_index + 1);
}

std::optional<std::string> find_data_defect(const FileDescriptor& file, std::span<const WaveformChecksum> blocks,
                                            double ticks_per_sample) {
  thread_local std::vector<DataRow> rows(kBlocksPerRead * kMaxWaveformSamplesPerCycle);
  std::uint32_t sample_index = 0;
  while (!blocks.empty()) {
    const auto batch = blocks.first(std::min(blocks.size(), kBlocksPerRead));
    blocks = blocks.subspan(batch.size());
    std::size_t byte_count = 0;
    for (const WaveformChecksum& block : batch) byte_count += block.sample_count * sizeof(DataRow);
    if (read(file.get(), rows.data(), byte_count) != static_cast<ssize_t>(byte_count))
      return "the .dat file cannot be read";

    const DataRow* row = rows.data();
    for (const WaveformChecksum& block : batch) {
      std::array<WaveformSample, kMaxWaveformSamplesPerCycle> samples;
      bool has_valid_headers = true;
      for (std::size_t index = 0; index < block.sample_count; ++index, ++row, ++sample_index) {
        samples[index] = row->sample;
        has_valid_headers &= row->sample_number == sample_index + 1;
        has_valid_headers &= std::abs(row->timestamp - sample_index * ticks_per_sample) < 1;
      }
      if (!has_valid_headers ||
          compute_crc32c(std::as_bytes(std::span(samples.data(), block.sample_count))) != block.crc32c) {
        return fmt::format("rows {} to {} of the .dat file differ from what the converter sampled",
                           sample_index - block.sample_count + 1, sample_index);
      }
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> find_record_defect(const std::filesystem::path& base_path, const ExpectedRecord& expected) {
  std::uint64_t sample_count = 0;
  for (const WaveformChecksum& block : expected.blocks) {
    if (block.sample_count > kMaxWaveformSamplesPerCycle)
      return fmt::format("a block has {} samples", block.sample_count);
    sample_count += block.sample_count;
  }
  const std::string configuration_path = base_path.string() + ".cfg";
  const std::string data_path = base_path.string() + ".dat";
  std::error_code error;
  if (std::filesystem::file_size(configuration_path, error) > kMaxConfigurationBytes) {
    return fmt::format("the .cfg file is missing or has more than {} bytes", kMaxConfigurationBytes);
  }
  if (std::filesystem::file_size(data_path, error) != sample_count * sizeof(DataRow)) {
    return fmt::format("the .dat file is missing or does not have {} bytes", sample_count * sizeof(DataRow));
  }
  const std::string configuration = read_file(configuration_path);
  const std::vector<std::string_view> lines = split_text(configuration, "\r\n");
  if (auto defect = find_configuration_defect(lines, expected, sample_count)) return defect;
  const double tick_us = parse_field(lines[kTimeMultiplierLine], 0);
  return find_data_defect(open_file(data_path, O_RDONLY), expected.blocks, 1e6 / expected.sample_rate_hz / tick_us);
}

}  // namespace peerex
