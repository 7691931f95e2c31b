#pragma once

#include <atomic>
#include <cstdint>

namespace peerex {

/// Tells the gateways how current the audit log's files are, so that they read them only after a change.
struct AuditProgress {
  /// How often the log has been appended to.
  std::atomic<std::uint64_t> append_count;
  /// append_count after the last change of the users or the acknowledgements.
  std::atomic<std::uint64_t> change_append_count;
  /// The files have this many of the appends.
  std::atomic<std::uint64_t> written_count;
  /// Rises before written_count whenever the files may give another AuditState.
  std::atomic<std::uint64_t> state_revision;
};

/// Returns the progress of this process's plant. The processes that are forked after the first call share it.
[[nodiscard]] AuditProgress& get_audit_progress();

}  // namespace peerex
