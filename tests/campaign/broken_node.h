#pragma once

#include "nodes/factory/factory.h"
#include "pubsub/wire.h"

namespace peerex {

/// One of the product's nodes, into whose inputs, outputs or storage requests a subclass introduces a defect.
class BrokenNode : public Node, public StorageQueue {
 public:
  explicit BrokenNode(const BootContext& context)
      : layout_(context.plant.layout),
        storage_(context.storage),
        node_(create_node({context.plant, context.flows, context.node, context.incarnation, context.disk, *this})) {}

  void step(const StepInput& input, std::span<const StorageCompletion> completions, StepOutput& output) override {
    std::vector<ReceivedFrame> frames;
    std::ranges::copy_if(input.frames, std::back_inserter(frames), [this](const ReceivedFrame& frame) {
      const auto decoded = decode_frame(frame.get_payload());
      return decoded && accept_frame(*decoded);
    });
    StepInput filtered_input = input;
    filtered_input.frames = frames;
    node_->step(filtered_input, completions, output);
    edit_output(input, output);
  }

  bool submit(const StorageRequest& request) override { return storage_.submit(request); }

 protected:
  struct OutgoingFrame {
    FrameEnvelope envelope;
    std::vector<std::byte> payload;
  };

  /// Sees each valid frame before the step. The product's node gets only the accepted ones.
  virtual bool accept_frame(const DecodedFrame& /*frame*/) { return true; }
  virtual void edit_output(const StepInput& /*input*/, StepOutput& /*output*/) {}

  static std::vector<OutgoingFrame> extract_frames(StepOutput& output) {
    std::vector<OutgoingFrame> frames;
    const std::byte* payload = output.frames.get_payloads().data();
    for (const FrameEnvelope& envelope : output.frames.get_envelopes()) {
      frames.push_back({envelope, {payload, payload + envelope.size}});
      payload += envelope.size;
    }
    output.frames.clear();
    return frames;
  }

  static void add_frame(const OutgoingFrame& frame, StepOutput& output) {
    std::ranges::copy(frame.payload, output.frames.add_frame(frame.envelope));
  }

  const Layout& layout_;

 private:
  StorageQueue& storage_;
  std::unique_ptr<Node> node_;
};

/// Returns a factory that creates a `Broken` for every node or, if `role` is given, for the nodes of that role.
template <typename Broken>
NodeFactory make_broken_factory(std::optional<NodeRole> role = std::nullopt) {
  return [role](const BootContext& context) -> std::unique_ptr<Node> {
    if (role && context.plant.layout.get_role(context.node) != role) return create_node(context);
    return std::make_unique<Broken>(context);
  };
}

}  // namespace peerex
