#pragma once

#include <deque>

#include "core/random.h"
#include "core/state_archive.h"
#include "nodes/factory/factory.h"

namespace peerex {

/// One of the product's nodes, which before random steps is saved, destroyed, constructed again and loaded.
class ReloadingNode final : public Node, public StorageQueue {
 public:
  /// `reload_count` outlives the node.
  ReloadingNode(const BootContext& context, int mean_interval_steps, std::int64_t& reload_count)
      : context_{context.plant, context.flows, context.node, context.incarnation, empty_disk_, *this},
        storage_(context.storage),
        mean_interval_steps_(mean_interval_steps),
        reload_count_(reload_count),
        random_(derive_seed(context.incarnation, "reload")),
        node_(create_node({context.plant, context.flows, context.node, context.incarnation, context.disk, *this})) {}

  void step(const StepInput& input, std::span<const StorageCompletion> completions, StepOutput& output) override {
    if (random_.draw_integer(1, mean_interval_steps_) == 1) reload_node();
    pending_data_.erase(pending_data_.begin(), pending_data_.begin() + std::ssize(completions));
    node_->step(input, completions, output);
  }

  bool submit(const StorageRequest& request) override {
    if (!storage_.submit(request)) return false;
    pending_data_.push_back(request.data.data());
    return true;
  }

  void* allocate_buffer(std::size_t size) override {
    if (allocated_count_ == buffers_.size()) {
      void* const memory = storage_.allocate_buffer(size);
      buffers_.emplace_back(static_cast<std::byte*>(memory), memory == nullptr ? 0 : size);
    }
    return buffers_[allocated_count_++].data();
  }

  [[nodiscard]] bool has_host_error() const override { return storage_.has_host_error(); }

 private:
  void reload_node() {
    const StateBytes bytes = save_node();
    node_.reset();
    // A checkpoint has only the buffers of pending writes.
    for (const std::span<std::byte> buffer : buffers_) {
      if (std::ranges::count(pending_data_, buffer.data()) == 0) std::ranges::fill(buffer, std::byte{0x5a});
    }
    allocated_count_ = 0;
    node_ = create_node(context_);
    read_state_bytes(bytes, [&](StateReader& reader) { node_->load_state(reader); });
    if (save_node() != bytes) throw StateError("a loaded node saves other bytes than it has loaded");
    ++reload_count_;
  }

  [[nodiscard]] StateBytes save_node() const {
    StateBytes bytes;
    StateWriter writer(bytes);
    node_->save_state(writer);
    return bytes;
  }

  EmptyDisk empty_disk_;
  BootContext context_;
  StorageQueue& storage_;
  int mean_interval_steps_;
  std::int64_t& reload_count_;
  Random random_;
  std::vector<std::span<std::byte>> buffers_;
  std::size_t allocated_count_ = 0;
  /// The address of each pending request's data, only for comparison.
  std::deque<const std::byte*> pending_data_;
  std::unique_ptr<Node> node_;
};

}  // namespace peerex
