#include "checkpoint/checkpoint_directory.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <charconv>
#include <ranges>

#include "core/file.h"
#include "core/parallel_tasks.h"

namespace peerex {
namespace {

namespace fs = std::filesystem;

/// If the newest is damaged, the one before it is used.
constexpr std::size_t kMinKeptCount = 2;

struct KeptCheckpoint {
  TimeNs time_ns;
  std::uint64_t file_size;
  std::map<ContentId, std::uint64_t> content_sizes;
};

/// Omits the contents of the newest one, which are the nodes' present files.
std::uint64_t count_bytes(const std::vector<KeptCheckpoint>& checkpoints) {
  std::uint64_t byte_count = 0;
  std::set<ContentId> counted_ids;
  for (const KeptCheckpoint& checkpoint : std::views::reverse(checkpoints)) {
    byte_count += checkpoint.file_size;
    for (const auto& [id, size] : checkpoint.content_sizes) {
      if (counted_ids.insert(id).second && &checkpoint != &checkpoints.back()) byte_count += size;
    }
  }
  return byte_count;
}

/// Returns the index of the checkpoint whose deletion leaves the shortest gap. The start of the run needs none.
std::size_t find_least_useful(const std::vector<KeptCheckpoint>& checkpoints) {
  return std::ranges::min(std::views::iota(std::size_t{0}, checkpoints.size() - kMinKeptCount), {},
                          [&](std::size_t index) {
                            return checkpoints[index + 1].time_ns - (index > 0 ? checkpoints[index - 1].time_ns : 0);
                          });
}

void compare_inputs(const std::map<std::string, std::string>& expected,
                    const std::map<std::string, std::string>& saved) {
  std::vector<std::pair<std::string, std::string>> differences;
  std::ranges::set_symmetric_difference(expected, saved, std::back_inserter(differences));
  std::set<std::string> names;
  for (const auto& [name, value] : differences) names.insert(fmt::format("{:?}", name));
  if (!names.empty())
    throw ForeignCheckpointError("these inputs have changed since the checkpoint: {}", fmt::join(names, ", "));
}

}  // namespace

CheckpointDirectory::CheckpointDirectory(fs::path path, CheckpointDirectoryOptions options)
    : path_(std::move(path)),
      options_(std::move(options)),
      contents_(std::make_shared<DirectoryContentStore>(path_ / "contents")) {}

std::shared_ptr<ContentStore> CheckpointDirectory::open_contents(bool verifies_contents) {
  wait_for_write();
  if (verifies_contents) contents_->forget_contents();
  return contents_;
}

void CheckpointDirectory::write_checkpoint(Checkpoint checkpoint, std::function<void(Checkpoint&)> before_commit,
                                           std::function<void(const Checkpoint&)> after_commit) {
  check_invariant(checkpoint.contents == contents_ && !write_.valid(), "open_contents() precedes each write");
  checkpoint.inputs = options_.inputs;
  write_time_ns_ = checkpoint.time_ns;
  const auto write_file = [this, after_commit = std::move(after_commit)](
                              Checkpoint written, const std::function<void(Checkpoint&)>& prepare) {
    // The simulator's threads are pinned.
    set_allowed_cpus(cpus_);
    written.disks.wait();
    try {
      if (prepare) prepare(written);
      commit_checkpoint(written);
      if (after_commit) after_commit(written);
    } catch (const std::exception&) {
      // On a full disk, the rest of the run needs the space.
      apply_limits();
      throw;
    }
    apply_limits();
  };
  write_ = std::async(std::launch::async, write_file, std::move(checkpoint), std::move(before_commit));
}

bool CheckpointDirectory::is_writing() const {
  return write_.valid() && write_.wait_for(std::chrono::seconds(0)) != std::future_status::ready;
}

bool CheckpointDirectory::wait_for_write() try {
  if (write_.valid()) write_.get();
  return true;
} catch (const std::exception& error) {
  options_.on_warning(
      fmt::format("cannot save the checkpoint at {:.3f} ms: {}\n", to_ms(write_time_ns_), error.what()));
  return false;
}

fs::path CheckpointDirectory::get_file_path(TimeNs time_ns) const {
  return path_ / fmt::format("{:016}.checkpoint", time_ns);
}

std::vector<TimeNs> CheckpointDirectory::list_times() const {
  std::vector<TimeNs> times_ns;
  if (!exists(path_)) return times_ns;
  for (const fs::directory_entry& entry : fs::directory_iterator(path_)) {
    const std::string name = entry.path().filename();
    TimeNs time_ns = 0;
    std::from_chars(name.data(), name.data() + name.size(), time_ns);
    if (entry.path() == get_file_path(time_ns) && time_ns > -kNever && time_ns < kNever) times_ns.push_back(time_ns);
  }
  std::ranges::sort(times_ns);
  return times_ns;
}

std::optional<Checkpoint> CheckpointDirectory::read_newest(TimeNs max_time_ns) const {
  const std::vector<TimeNs> times_ns = list_times();
  for (const TimeNs time_ns : std::views::reverse(times_ns)) {
    if (time_ns > max_time_ns) continue;
    try {
      return read_checkpoint(time_ns);
    } catch (const ForeignCheckpointError&) {
      throw;
    } catch (const std::runtime_error& error) {
      options_.on_warning(
          fmt::format("the checkpoint {} is damaged: {}\n", get_file_path(time_ns).string(), error.what()));
    }
  }
  return std::nullopt;
}

Checkpoint CheckpointDirectory::read_checkpoint(TimeNs time_ns) const {
  Checkpoint checkpoint =
      decode_checkpoint(read_file_bytes(get_file_path(time_ns), kMaxCheckpointBytes), options_.job_count);
  if (checkpoint.time_ns != time_ns) throw StateError("its name is not its plant time");
  if (!options_.inputs.empty()) compare_inputs(options_.inputs, checkpoint.inputs);
  checkpoint.contents = contents_;
  std::vector<ContentId> ids;
  for (const auto& [id, size] : checkpoint.list_contents()) ids.push_back(id);
  run_parallel_tasks(ids.size(), options_.job_count,
                     [&](std::size_t index) { std::ignore = contents_->read_content(ids[index]); });
  return checkpoint;
}

void CheckpointDirectory::remove_after(TimeNs time_ns) {
  wait_for_write();
  for (const TimeNs file_time_ns : list_times()) {
    if (file_time_ns > time_ns && fs::remove(get_file_path(file_time_ns))) sync_directory(path_);
  }
}

void CheckpointDirectory::commit_checkpoint(const Checkpoint& checkpoint) const {
  const StateBytes bytes = encode_checkpoint(checkpoint, options_.job_count);
  create_durable_directories(path_);
  contents_->sync_contents();
  replace_file(get_file_path(checkpoint.time_ns), {reinterpret_cast<const char*>(bytes.data()), bytes.size()},
               checkpoint.file_mode);
  sync_directory(path_);
}

void CheckpointDirectory::apply_limits() const {
  if (!is_directory(path_)) return;
  for (const fs::path& path : std::vector<fs::path>(fs::directory_iterator(path_), {})) {
    if (path.string().ends_with(".checkpoint.tmp")) fs::remove(path);
  }
  std::vector<KeptCheckpoint> checkpoints;
  for (const TimeNs time_ns : list_times()) {
    const fs::path path = get_file_path(time_ns);
    try {
      checkpoints.push_back({time_ns, file_size(path), read_content_list(path)});
    } catch (const StateError&) {
      fs::remove(path);
    } catch (const ForeignCheckpointError&) {
      fs::remove(path);
    }
  }
  while (checkpoints.size() > kMinKeptCount &&
         (checkpoints.size() > options_.max_count || count_bytes(checkpoints) > options_.max_bytes)) {
    const auto removed = checkpoints.begin() + static_cast<std::ptrdiff_t>(find_least_useful(checkpoints));
    fs::remove(get_file_path(removed->time_ns));
    checkpoints.erase(removed);
  }
  sync_directory(path_);
  std::set<ContentId> kept_ids;
  for (const KeptCheckpoint& checkpoint : checkpoints) {
    for (const auto& [id, size] : checkpoint.content_sizes) kept_ids.insert(id);
  }
  contents_->retain_contents(kept_ids);
}

}  // namespace peerex
