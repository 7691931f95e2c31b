#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <set>

#include "batch/shard.h"
#include "checker/result.h"

// A batch is a campaign, a sweep or a contingency study. Its document, such as sweep.json, is its report, its
// checkpoint and the input of a merge. docs/sweeps.md describes the format.

namespace peerex {

using BatchJson = nlohmann::ordered_json;

enum class BatchKind : std::uint8_t { kCampaign, kSweep, kContingency };
constexpr auto get_enum_names(BatchKind) { return make_names("campaign", "sweep", "contingency"); }
/// Returns the noun for messages.
[[nodiscard]] std::string_view describe_kind(BatchKind kind);

struct BatchDocument {
  BatchKind kind = BatchKind::kCampaign;
  /// Everything that decides the results, by the name that an error message gives it. Equal in all shards.
  BatchJson definition;
  int task_count = 0;
  Shard shard;
  IndexSet finished_tasks;
  /// Nothing remains to be done for this shard.
  bool is_complete = false;
  /// Of the programs that have run tasks. Empty for a batch of release 0.3.0 or earlier.
  std::set<std::string> program_checksums;
  /// Of the scenario files, by their paths in the directory. Empty for a batch of release 0.4.0 or earlier.
  std::map<std::string, std::string> file_checksums;
  /// The text of a ResultConflict, if there was one. Such a document cannot be read again.
  std::string conflict;
  int job_count = 1;
  /// The time of the tasks, over all starts of the batch.
  double wall_s = 0;
  /// The members that are particular to `kind`.
  BatchJson results = BatchJson::object();

  /// Returns the member `verdict` of the results, or kNoVerdict unless is_complete.
  [[nodiscard]] Verdict get_verdict() const;
  /// Returns a blank and a sentence if the results cover only some of the tasks, which are `unit_name`.
  [[nodiscard]] std::string describe_scope(std::string_view unit_name) const;
};

[[nodiscard]] std::filesystem::path get_document_path(const std::filesystem::path& directory, BatchKind kind);
[[nodiscard]] std::filesystem::path get_page_path(const std::filesystem::path& directory, BatchKind kind);
/// Only a contingency study writes this file.
[[nodiscard]] std::filesystem::path get_csv_path(const std::filesystem::path& directory, BatchKind kind);
/// The subdirectory for scenario files.
[[nodiscard]] std::string get_scenario_directory_name(BatchKind kind);

/// Makes the scenario files durable, and then replaces the document atomically and durably.
void write_document(const std::filesystem::path& directory, const BatchDocument& document);
/// Throws InputError if the document is missing, damaged or of another format version.
[[nodiscard]] BatchDocument read_document(const std::filesystem::path& directory, BatchKind kind);

/// Returns the first difference between the definitions, such as "--seed 2 instead of 1", or an empty string.
[[nodiscard]] std::string find_definition_difference(const BatchDocument& actual, const BatchDocument& expected);

/// Returns the program's version and the digest of a short run, which also reveals most other builds and C libraries.
[[nodiscard]] std::string identify_program();

/// Returns compact JSON, in which U+FFFD replaces invalid UTF-8.
[[nodiscard]] std::string format_json_line(const BatchJson& value);

}  // namespace peerex
