#pragma once

#include <map>

#include "nodes/controller/store_format.h"
#include "nodes/interface/node.h"

// What a runtime needs to know about the kinds of node.

namespace peerex {

[[nodiscard]] std::unique_ptr<Node> create_node(const BootContext& context);

/// Returns the files, by path, that creating a plant writes to the node's data directory.
[[nodiscard]] std::map<std::string, std::vector<std::byte>> get_initial_files(const PlantConfig& plant, NodeId node);

/// Replaces the value in an encoded command frame and updates its checksum. Leaves any other frame unchanged.
void overwrite_command_value(std::span<std::byte> frame, double value);

}  // namespace peerex
