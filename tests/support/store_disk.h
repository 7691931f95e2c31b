#pragma once

#include <deque>

#include "nodes/controller/setpoint_store.h"

namespace peerex {

/// A controller's disk on which the test decides when each request completes, and how much of a write lands.
class StoreDisk final : public BootDisk, public StorageQueue {
 public:
  [[nodiscard]] std::vector<StoredFile> list_files() const override { return {}; }
  [[nodiscard]] std::optional<std::vector<std::byte>> read_file(std::string_view /*path*/) const override {
    return file.empty() ? std::nullopt : std::optional(file);
  }

  bool submit(const StorageRequest& request) override {
    requests.push_back({request.tag, request.operation, request.offset, {request.data.begin(), request.data.end()}});
    return true;
  }

  /// Completes the oldest request. A write of more than `byte_limit` bytes is torn, and fails.
  void complete_request(SetpointStore& store, std::size_t byte_limit = SIZE_MAX) {
    const Request request = std::move(requests.front());
    requests.pop_front();
    const std::size_t size = std::min(byte_limit, request.data.size());
    if (request.operation == StorageOperation::kRename) rejected_file = std::exchange(file, {});
    if (size != 0) file.resize(std::max(file.size(), request.offset + size));
    std::copy_n(request.data.data(), size, file.data() + request.offset);
    const StorageCompletion completion{request.tag,
                                       size < request.data.size() ? StorageStatus::kIoError : StorageStatus::kOk};
    store.handle_completions({&completion, 1});
  }

  /// Submits and completes requests until `store` has no change left.
  void sync_store(SetpointStore& store) {
    for (store.submit_writes(); !requests.empty(); store.submit_writes()) complete_request(store);
  }

  struct Request {
    std::uint64_t tag = 0;
    StorageOperation operation = StorageOperation::kWrite;
    std::size_t offset = 0;
    std::vector<std::byte> data;
  };

  std::vector<std::byte> file;
  std::vector<std::byte> rejected_file;
  std::deque<Request> requests;
};

}  // namespace peerex
