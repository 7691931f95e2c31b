#include "operator/audit/revoked_tokens.h"

#include <fcntl.h>

#include "core/file.h"
#include "operator/plant/token.h"

namespace peerex {
namespace {

/// Other accounts can read the name, so it is not the hash that the log has.
std::filesystem::path get_mark_path(const PlantDirectory& directory, const std::string& token_hash) {
  return directory.get_state_directory() / "revoked_tokens" / hash_token(token_hash);
}

}  // namespace

void mark_revoked_token(const PlantDirectory& directory, const std::string& token_hash) {
  const std::filesystem::path path = get_mark_path(directory, token_hash);
  create_durable_directories(path.parent_path());
  std::ignore = open_file(path, O_WRONLY | O_CREAT);
  sync_directory(path.parent_path());
}

bool is_token_marked(const PlantDirectory& directory, const std::string& token_hash) {
  return exists(get_mark_path(directory, token_hash));
}

}  // namespace peerex
