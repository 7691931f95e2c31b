#include "operator/audit/audit_format.h"

#include <fcntl.h>
#include <unistd.h>

#include <charconv>

#include "core/error.h"
#include "core/file_tree.h"
#include "operator/plant/control_socket.h"

namespace peerex {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kChecksumDigitCount = 8;
constexpr std::size_t kTabCount = kAuditColumns.size() + 1;
constexpr std::size_t kMaxTextBytes = 1024;

std::uint64_t parse_number(std::string_view text, int base = 10) {
  std::uint64_t number = 0;
  std::from_chars(text.begin(), text.end(), number, base);
  return number;
}

std::uint32_t compute_checksum(std::string_view text) { return compute_crc32c(std::as_bytes(std::span(text))); }

/// `text` has no newline.
bool is_intact_line(std::string_view text) {
  return text.size() > kChecksumDigitCount + 1 && parse_number(text.substr(0, kChecksumDigitCount), 16) ==
                                                      compute_checksum(text.substr(kChecksumDigitCount + 1));
}

/// Returns the offset of the intact line with which the damaged `text` ends, or its size.
std::size_t find_final_line(std::string_view text) {
  std::size_t offset = text.size();
  for (std::size_t count = 0; count < kTabCount; ++count) {
    offset = text.substr(0, offset).rfind('\t');
    if (offset == std::string_view::npos || offset < kChecksumDigitCount) return text.size();
  }
  offset -= kChecksumDigitCount;
  return is_intact_line(text.substr(offset)) ? offset : text.size();
}

bool is_foreign_character(unsigned char character) { return character < ' ' && character != '\t'; }

std::string format_field(const nlohmann::json& value) {
  if (!value.is_string()) return value.is_null() ? "" : format_json(value);
  const auto& text = value.get_ref<const std::string&>();
  if (text.size() > kMaxTextBytes) return format_json(text.substr(0, kMaxTextBytes) + "…");
  return text.empty() ? "" : format_json(value);
}

}  // namespace

std::size_t AuditLine::get_size() const { return kChecksumDigitCount + fields_text.size() + patch.size() + 2; }

AuditFields AuditLine::split_fields() const {
  AuditFields fields;
  std::string_view rest = fields_text;
  for (std::string_view& field : fields) {
    field = rest.substr(0, rest.find('\t'));
    rest.remove_prefix(std::min(field.size() + 1, rest.size()));
  }
  return fields;
}

std::string format_audit_line(const nlohmann::json& entry, const nlohmann::json& patch, std::size_t padding_size) {
  std::string text;
  for (const std::string_view column : kAuditColumns) {
    if (const auto value = entry.find(column); value != entry.end()) text += format_field(*value);
    text += '\t';
  }
  if (!patch.is_null()) text += format_json(patch).append(padding_size, ' ');
  return add_audit_checksum(text);
}

std::string add_audit_checksum(std::string_view content) {
  return fmt::format("{:08x}\t{}\n", compute_checksum(content), content);
}

std::vector<AuditLine> parse_audit_lines(std::string_view text, std::size_t& damaged_count) {
  std::vector<AuditLine> lines;
  const char* damage_begin = text.data();
  const auto add_line = [&](std::string_view line) {
    const std::string_view content = line.substr(kChecksumDigitCount + 1);
    const std::size_t patch_offset = content.rfind('\t') + 1;
    lines.push_back({parse_number(content),
                     content.substr(0, patch_offset),
                     content.substr(patch_offset),
                     {damage_begin, line.data()}});
    damage_begin = line.data() + line.size() + 1;
  };
  for (std::size_t size = 0; (size = text.find('\n')) != std::string_view::npos; text.remove_prefix(size + 1)) {
    const std::string_view line = text.substr(0, size);
    if (is_intact_line(line)) {
      add_line(line);
      continue;
    }
    ++damaged_count;
    const std::size_t offset = find_final_line(line);
    if (offset > 0 && is_intact_line(line.substr(0, offset - 1))) add_line(line.substr(0, offset - 1));
    if (offset < size) add_line(line.substr(offset));
  }
  return lines;
}

bool is_single_audit_line(std::string_view damaged_text) {
  const std::size_t tab_count = std::ranges::count(damaged_text, '\t');
  return tab_count + 1 >= kTabCount && tab_count <= kTabCount + 1 &&
         std::ranges::count_if(damaged_text, is_foreign_character) <= 2;
}

void terminate_damaged_audit_line(std::string& text) {
  const std::string_view rest = std::string_view(text).substr(text.rfind('\n') + 1);
  if (rest.empty()) return;
  if (std::ranges::any_of(rest, is_foreign_character) ||
      static_cast<std::size_t>(std::ranges::count(rest, '\t')) > kTabCount ||
      is_intact_line(rest.substr(0, rest.size() - 1)))
    text += '\n';
}

fs::path get_audit_segment_path(const PlantDirectory& directory, std::uint64_t number) {
  return directory.get_audit_directory() / fmt::format("{:08}.log", number);
}

std::vector<std::uint64_t> list_audit_segments(const PlantDirectory& directory) {
  std::vector<std::uint64_t> numbers;
  if (!is_present(directory.get_audit_directory())) return numbers;
  for (const fs::path& path : fs::directory_iterator(directory.get_audit_directory())) {
    const std::uint64_t number = parse_number(path.filename().native());
    if (number > 0 && path == get_audit_segment_path(directory, number)) numbers.push_back(number);
  }
  std::ranges::sort(numbers);
  return numbers;
}

std::string read_audit_segment(const PlantDirectory& directory, std::uint64_t number, std::size_t offset,
                               std::size_t max_size) {
  const fs::path path = get_audit_segment_path(directory, number);
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (file.get() < 0 && errno == ENOENT) return {};
  const std::string operation = "cannot read " + path.string();
  const auto size = static_cast<std::size_t>(
      check_system_call(lseek(check_system_call(file.get(), operation), 0, SEEK_END), operation));
  std::string text(std::min(size - std::min(size, offset), max_size), '\0');
  text.resize(check_system_call(pread(file.get(), text.data(), text.size(), static_cast<off_t>(offset)), operation));
  return text;
}

void copy_audit_log(const PlantDirectory& source, const PlantDirectory& destination) {
  clear_directory(destination.get_audit_directory());
  const std::vector<std::uint64_t> numbers = list_audit_segments(source);
  for (const std::uint64_t number : numbers) {
    create_directories(destination.get_audit_directory());
    const fs::path source_path = get_audit_segment_path(source, number);
    const fs::path path = get_audit_segment_path(destination, number);
    if (number == numbers.back()) {
      copy_file(source_path, path);
    } else {
      link_or_copy_file(source_path, path);
    }
  }
}

}  // namespace peerex
