#include "batch/shard_merge.h"

#include <fmt/format.h>

#include <map>

#include "core/error.h"
#include "history/checksum.h"
#include "history/run_origin.h"

namespace peerex {
namespace {

namespace fs = std::filesystem;

/// Returns the kinds whose document `directory` has, or may have if it is unreadable.
std::vector<BatchKind> list_stored_kinds(const fs::path& directory) {
  std::vector kinds{BatchKind::kCampaign, BatchKind::kSweep, BatchKind::kContingency};
  std::erase_if(kinds, [&](BatchKind kind) {
    std::error_code error;
    return !exists(get_document_path(directory, kind), error) && !error;
  });
  return kinds;
}

/// A job that was lost before its first checkpoint leaves a directory without a document. Its shard is missing.
bool is_unstarted_shard(const fs::path& directory) {
  std::error_code error;
  return is_directory(directory, error) && list_stored_kinds(directory).empty();
}

StoredShard read_shard(const fs::path& directory, const fs::path& output_directory) {
  std::error_code error;
  if (equivalent(directory, output_directory, error))
    throw InputError("{} is also the output directory; choose another --output", directory.string());
  const std::vector<BatchKind> kinds = list_stored_kinds(directory);
  if (kinds.empty())
    throw InputError("{} has neither campaign.json nor sweep.json nor contingency.json", directory.string());
  BatchDocument document = read_document(directory, kinds.front());
  if (kinds.size() > 1)
    throw InputError("{} has both {}.json and {}.json", directory.string(), get_name(kinds[0]), get_name(kinds[1]));
  return {directory, std::move(document)};
}

/// Returns a shard of the batch that has the most shards, so that messages name the exceptions.
StoredShard find_reference_shard(const std::vector<StoredShard>& shards) {
  const auto get_identity = [](const StoredShard& shard) {
    return std::pair(format_json_line(shard.document.definition), shard.document.shard.count);
  };
  std::map<std::pair<std::string, int>, int> counts;
  for (const StoredShard& shard : shards) ++counts[get_identity(shard)];
  return *std::ranges::max_element(shards, {}, [&](const StoredShard& shard) { return counts[get_identity(shard)]; });
}

std::string find_batch_difference(const BatchDocument& actual, const BatchDocument& expected) {
  std::string difference = find_definition_difference(actual, expected);
  if (!difference.empty() || actual.shard.count == expected.shard.count) return difference;
  return fmt::format("--shard {} instead of one of {} shards", actual.shard.format_text(), expected.shard.count);
}

/// The files' paths come from a document, and must not lead out of the batch's own subdirectory.
void validate_file(const StoredShard& shard, const fs::path& path) {
  const bool is_inside = !path.empty() && *path.begin() == get_scenario_directory_name(shard.document.kind) &&
                         path == path.lexically_normal();
  if (!is_inside || !is_regular_file(shard.directory / path))
    throw InputError("{} lacks its file {}; copy the shard's whole directory", shard.directory.string(), path.string());
  const auto checksum = shard.document.file_checksums.find(path);
  if (checksum == shard.document.file_checksums.end()) return;
  if (checksum->second != compute_checksum_text(read_file(shard.directory / path)))
    throw InputError("{} does not match its checksum: it was edited or damaged", (shard.directory / path).string());
}

}  // namespace

ShardMerge::ShardMerge(const std::vector<fs::path>& directories, const fs::path& output_directory) {
  std::vector<std::string> errors;
  std::vector<StoredShard> candidates;
  const bool has_results = !std::ranges::all_of(directories, is_unstarted_shard);
  for (const fs::path& directory : directories) {
    if (has_results && is_unstarted_shard(directory)) continue;
    try {
      candidates.push_back(read_shard(directory, output_directory));
    } catch (const InputError& error) {
      errors.emplace_back(error.what());
    }
  }
  if (candidates.empty()) throw InputError("cannot merge:\n  {}", fmt::join(errors, "\n  "));

  const StoredShard reference = find_reference_shard(candidates);
  const int shard_count = reference.document.shard.count;
  std::map<int, StoredShard> numbered_shards;
  for (const StoredShard& shard : candidates) {
    const Shard& position = shard.document.shard;
    if (const std::string difference = find_batch_difference(shard.document, reference.document); !difference.empty()) {
      errors.push_back(fmt::format("{} is foreign: compared with {}, it has {}", shard.directory.string(),
                                   reference.directory.string(), difference));
    } else if (const auto [first, is_new] = numbered_shards.try_emplace(position.number, shard); !is_new) {
      errors.push_back(fmt::format("shard {} is repeated: {} and {}", position.format_text(),
                                   first->second.directory.string(), shard.directory.string()));
    }
  }

  IndexSet present_numbers;
  for (auto& [number, shard] : numbered_shards) {
    present_numbers.add_index(number);
    const BatchDocument& document = shards_.emplace_back(std::move(shard)).document;
    if (document.is_complete) continue;
    gaps_.push_back(fmt::format("shard {} in {} is unfinished; repeat its command with --resume",
                                document.shard.format_text(), shards_.back().directory.string()));
  }
  const IndexSet missing_numbers = IndexSet(1, shard_count).subtract_set(present_numbers);
  const std::string missing_text = missing_numbers.format_text();
  if (missing_numbers.count_indices() == 1)
    gaps_.push_back(fmt::format("shard {}/{} is missing", missing_text, shard_count));
  if (missing_numbers.count_indices() > 1)
    gaps_.push_back(fmt::format("missing shards of {}: {}", shard_count, missing_text));
  if (errors.empty()) return;
  errors.insert(errors.end(), gaps_.begin(), gaps_.end());
  throw InputError("cannot merge:\n  {}", fmt::join(errors, "\n  "));
}

nlohmann::json ShardMerge::make_origin(const std::string& scenario_path) const {
  nlohmann::json origin = make_run_origin(scenario_path);
  const std::string program = shards_.front().document.definition.value("program", "");
  origin["version"] = program.substr(0, program.find(' '));
  origin["is_merged"] = true;
  return origin;
}

BatchRun ShardMerge::start_merged_run(
    const BatchOptions& options, const BatchJson& empty_results,
    const std::function<std::vector<fs::path>(const StoredShard&)>& list_files) const {
  const BatchDocument& first = shards_.front().document;
  BatchDocument merged{
      .kind = first.kind, .definition = first.definition, .task_count = first.task_count, .results = empty_results};
  BatchOptions merged_options = options;
  merged_options.job_count = 0;
  for (const StoredShard& shard : shards_) {
    for (const fs::path& path : list_files(shard)) validate_file(shard, path);
    merged_options.job_count += shard.document.job_count;
    merged.program_checksums.insert(shard.document.program_checksums.begin(), shard.document.program_checksums.end());
    merged.wall_s = std::max(merged.wall_s, shard.document.wall_s);
  }
  BatchRun run(merged_options, merged);
  for (const StoredShard& shard : shards_) {
    for (const fs::path& path : list_files(shard)) run.write_scenario_file(path, read_file(shard.directory / path));
    for (const auto& [first_index, last_index] : shard.document.finished_tasks.get_ranges())
      run.mark_finished(first_index, last_index);
  }
  return run;
}

}  // namespace peerex
