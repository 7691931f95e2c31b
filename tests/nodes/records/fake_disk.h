#pragma once

#include <algorithm>
#include <deque>
#include <map>

#include "nodes/interface/storage.h"

namespace peerex {

/// A disk in memory whose requests take effect when they complete. A power loss or a failed sync corrupts the data
/// that was written but not synced.
class FakeDisk final : public StorageQueue, public BootDisk {
 public:
  using Files = std::map<std::string, std::vector<std::byte>, std::less<>>;

  bool submit(const StorageRequest& request) override {
    if (queue_.size() >= queue_capacity) return false;
    const Cycle delay_cycles = std::max(2 + extra_delay_cycles, request.write_back_ns / kMillisecond);
    queue_.push_back({request, std::string(request.path), std::string(request.new_path),
                      std::vector(request.data.begin(), request.data.end()), cycle_ + delay_cycles,
                      buffers_.contains(request.data.data())});
    return true;
  }

  void* allocate_buffer(std::size_t size) override {
    if (buffers_.size() == kMaxBufferCount) return nullptr;
    std::vector<std::byte> buffer(size);
    std::byte* const address = buffer.data();
    buffers_[address] = std::move(buffer);
    return address;
  }

  [[nodiscard]] std::vector<StoredFile> list_files() const override {
    std::vector<StoredFile> stored_files;
    stored_files.reserve(files.size());
    for (const auto& [path, content] : files) stored_files.push_back({path, content.size()});
    return stored_files;
  }

  [[nodiscard]] std::optional<std::vector<std::byte>> read_file(std::string_view path) const override {
    const auto file = files.find(path);
    return file != files.end() ? std::optional(file->second) : std::nullopt;
  }

  /// The result is valid until the next call.
  std::vector<StorageCompletion> complete_requests(Cycle cycle) {
    cycle_ = cycle;
    read_results_.clear();
    std::vector<StorageCompletion> completions;
    for (; !queue_.empty() && queue_.front().due_cycle <= cycle; queue_.pop_front()) {
      QueuedRequest& queued = queue_.front();
      if (queued.is_in_place) queued.data.assign(queued.request.data.begin(), queued.request.data.end());
      completions.push_back(execute_request(queued));
    }
    return completions;
  }

  void cut_power() {
    queue_.clear();
    buffers_.clear();
    while (!unsynced_ranges_.empty()) corrupt_unsynced_data(std::string(unsynced_ranges_.begin()->first));
  }

  Files files;
  /// kNoSpace fails writes; kIoError fails everything but reads.
  StorageStatus fault = StorageStatus::kOk;
  Cycle extra_delay_cycles = 0;
  std::size_t queue_capacity = 1024;
  /// The request with this number, counted from 0, fails with kIoError.
  int failing_request_number = -1;
  int request_count = 0;
  /// The requests other than reads.
  int change_count = 0;

 private:
  /// So few that a dump also uses heap buffers.
  static constexpr std::size_t kMaxBufferCount = 4;

  struct QueuedRequest {
    /// Its views have expired, except data that is in place.
    StorageRequest request;
    std::string path;
    std::string new_path;
    std::vector<std::byte> data;
    Cycle due_cycle;
    bool is_in_place;
  };

  StorageCompletion execute_request(const QueuedRequest& queued) {
    const StorageRequest& request = queued.request;
    const bool is_write = request.operation == StorageOperation::kWrite;
    if (request.operation != StorageOperation::kRead) ++change_count;
    if (request_count++ == failing_request_number ||
        (fault == StorageStatus::kIoError && request.operation != StorageOperation::kRead)) {
      corrupt_unsynced_data(queued.path);
      return {request.tag, StorageStatus::kIoError};
    }
    if (is_write && fault == StorageStatus::kNoSpace) return {request.tag, fault};
    if (!is_write && !files.contains(queued.path)) return {request.tag, StorageStatus::kNotFound};

    std::vector<std::byte>& file = files[queued.path];
    if (is_write) {
      file.resize(std::max(file.size(), request.offset + queued.data.size()));
      std::ranges::copy(queued.data, std::span(file).subspan(request.offset).begin());
      unsynced_ranges_[queued.path].emplace_back(request.offset, queued.data.size());
      if (!request.defers_sync) unsynced_ranges_.erase(queued.path);
    } else if (request.operation == StorageOperation::kRead) {
      const ByteView data = ByteView(read_results_.emplace_back(file)).subspan(request.offset);
      return {request.tag, StorageStatus::kOk, data.first(std::min(data.size(), request.read_size))};
    } else {
      corrupt_unsynced_data(queued.path);
      unsynced_ranges_.erase(queued.new_path);
      if (request.operation == StorageOperation::kRename) files[queued.new_path] = std::move(file);
      files.erase(queued.path);
    }
    return {request.tag};
  }

  void corrupt_unsynced_data(const std::string& path) {
    for (const auto& [offset, size] : unsynced_ranges_[path]) {
      std::ranges::fill(std::span(files.at(path)).subspan(offset, size), std::byte{0x55});
    }
    unsynced_ranges_.erase(path);
  }

  Cycle cycle_ = 0;
  std::deque<QueuedRequest> queue_;
  std::map<const std::byte*, std::vector<std::byte>> buffers_;
  std::vector<std::vector<std::byte>> read_results_;
  std::map<std::string, std::vector<std::pair<std::size_t, std::size_t>>> unsynced_ranges_;
};

}  // namespace peerex
