#pragma once

#include "operator/audit/audit_format.h"

namespace peerex {

/// The copies of a user's removal take at least this much, which is two blocks of a disk.
inline constexpr std::size_t kRemovalBytes = 8192;

/// What the lines of the audit log add up to: the users, and the acknowledgements of alarms.
class AuditState {
 public:
  /// Applies the complete lines of `text`, and returns their size. Throws InputError for another format version.
  /// Damage that can have had every line of a user's removal removes that user.
  std::size_t apply_lines(std::string_view text);
  /// Applies what the files have gained since the last call, which takes a few system calls if that is nothing.
  /// Throws std::system_error.
  void read_changes(const PlantDirectory& directory);

  /// Returns the first line of a new segment.
  [[nodiscard]] std::string format_header() const;

  /// By name: "role", "token_hash" and, unless release 0.4.0 added the user, "is_removal_padded".
  [[nodiscard]] const nlohmann::json& get_users() const { return document_["users"]; }
  /// By condition; see operator/view/alarm_acknowledgements.h.
  [[nodiscard]] const nlohmann::json& get_acknowledgements() const { return document_["acknowledgements"]; }
  /// See AuditRetention. Only a header stores it; release 0.4.0 wrote none, which gives null.
  [[nodiscard]] nlohmann::json get_retention() const { return document_.value("retention", nlohmann::json()); }
  void update_retention(const nlohmann::json& patch) { document_["retention"].merge_patch(patch); }
  [[nodiscard]] std::uint64_t get_last_id() const { return last_id_; }
  [[nodiscard]] std::size_t get_damaged_count() const { return damaged_count_; }
  /// The users that damage has removed.
  [[nodiscard]] const std::vector<std::string>& get_doubtful_users() const { return doubtful_users_; }

 private:
  void remove_doubtful_users(std::string_view damaged_text);

  static constexpr int kFormatVersion = 1;

  nlohmann::json document_{{"format_version", kFormatVersion},
                           {"users", nlohmann::json::object()},
                           {"acknowledgements", nlohmann::json::object()}};
  std::uint64_t last_id_ = 0;
  std::size_t damaged_count_ = 0;
  std::vector<std::string> doubtful_users_;
  /// How far read_changes() has come.
  std::uint64_t segment_number_ = 0;
  std::size_t offset_ = 0;
};

}  // namespace peerex
