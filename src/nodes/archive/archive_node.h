#pragma once

#include "nodes/interface/node.h"

namespace peerex {

/// An archive collects every sensor's record of every trigger, stores it as COMTRADE, reports it complete or lost,
/// and supplies the other archive with the records that it lacks.
[[nodiscard]] std::unique_ptr<Node> create_archive_node(const BootContext& context);

}  // namespace peerex
