#pragma once

namespace peerex {

/// Makes SIGINT and SIGTERM set has_stop_signal() instead of ending the process.
void install_stop_handlers();
[[nodiscard]] bool has_stop_signal();

}  // namespace peerex
