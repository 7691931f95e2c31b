#include "operator/audit/audit_state.h"

#include <ranges>

#include "core/error.h"

namespace peerex {
namespace {

/// Returns the newest of `numbers` that has the whole state, or else the oldest.
std::uint64_t find_start_segment(const PlantDirectory& directory, const std::vector<std::uint64_t>& numbers) {
  for (const std::uint64_t number : std::views::reverse(numbers)) {
    const std::string text = read_audit_segment(directory, number);
    std::size_t damaged_count = 0;
    const std::vector<AuditLine> lines = parse_audit_lines(text, damaged_count);
    if (!lines.empty() && lines.front().is_header()) return number;
  }
  return numbers.front();
}

}  // namespace

std::size_t AuditState::apply_lines(std::string_view text) {
  const std::size_t size = text.rfind('\n') + 1;
  std::size_t intact_size = 0;
  for (const AuditLine& line : parse_audit_lines(text, damaged_count_)) {
    // A removal would have taken the next id.
    if (line.id != last_id_ + 1) remove_doubtful_users(line.preceding_damage);
    intact_size = line.patch.data() + line.patch.size() + 1 - text.data();
    last_id_ = std::max(last_id_, line.id);
    if (line.patch.empty()) continue;
    const auto patch = nlohmann::json::parse(line.patch);
    if (line.is_header()) {
      if (patch.at("format_version") != kFormatVersion) {
        throw InputError("the audit log: expected format_version {}, got {}", kFormatVersion,
                         patch["format_version"].dump());
      }
      document_ = AuditState().document_;
      doubtful_users_.clear();
    }
    document_.merge_patch(patch);
  }
  const std::size_t doubtful_count = doubtful_users_.size();
  remove_doubtful_users(text.substr(intact_size, size - intact_size));
  // The next entry skips the id of the possible removal, so each later reader removes the same users.
  if (doubtful_users_.size() > doubtful_count) ++last_id_;
  return size;
}

void AuditState::remove_doubtful_users(std::string_view damaged_text) {
  if (damaged_text.size() <= 1 || is_single_audit_line(damaged_text)) return;
  std::erase_if(document_["users"].get_ref<nlohmann::json::object_t&>(), [&](const auto& user) {
    if (damaged_text.size() < kRemovalBytes && user.second.contains("is_removal_padded")) return false;
    doubtful_users_.push_back(user.first);
    return true;
  });
}

void AuditState::read_changes(const PlantDirectory& directory) {
  const std::vector<std::uint64_t> numbers = list_audit_segments(directory);
  // A header makes all earlier segments unnecessary.
  if (!numbers.empty() && numbers.back() > segment_number_) {
    if (const std::uint64_t start_number = find_start_segment(directory, numbers); start_number > segment_number_) {
      segment_number_ = start_number;
      offset_ = 0;
    }
  }
  for (const std::uint64_t number : numbers) {
    if (number < segment_number_) continue;
    if (std::exchange(segment_number_, number) != number) offset_ = 0;
    std::string text = read_audit_segment(directory, number, offset_);
    terminate_damaged_audit_line(text);
    offset_ += apply_lines(text);
  }
}

std::string AuditState::format_header() const { return format_audit_line({{"id", last_id_}}, document_); }

}  // namespace peerex
