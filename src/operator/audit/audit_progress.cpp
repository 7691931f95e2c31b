#include "operator/audit/audit_progress.h"

#include "core/shared_memory.h"

namespace peerex {

AuditProgress& get_audit_progress() {
  static const SharedMemory kMemory(sizeof(AuditProgress));
  return *kMemory.get_pointer<AuditProgress>();
}

}  // namespace peerex
