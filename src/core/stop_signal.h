#pragma once

namespace peerex {

/// Makes SIGINT and SIGTERM set has_stop_signal() instead of ending the process. With `allows_abort`, a signal that
/// comes over a second after the first does end it. `timeout` sends two at once, to its child and to the group.
void install_stop_handlers(bool allows_abort = false);
[[nodiscard]] bool has_stop_signal();

}  // namespace peerex
