#include "operator/audit/users.h"

#include "core/error.h"
#include "operator/audit/audit_log.h"
#include "operator/plant/token.h"

namespace peerex {
namespace {

using nlohmann::json;

constexpr std::size_t kMaxUserCount = 1000;
constexpr std::size_t kMaxNameBytes = 64;
constexpr std::size_t kRemovalLineCount = 8;

bool is_name_character(unsigned char character) {
  return std::isalnum(character) != 0 ||
         std::string_view("._-@").find(static_cast<char>(character)) != std::string::npos;
}

void validate_change(const json& users, const std::string& name, bool is_addition) {
  if (name.empty() || name.size() > kMaxNameBytes || std::isalnum(static_cast<unsigned char>(name[0])) == 0 ||
      !std::ranges::all_of(name, is_name_character)) {
    throw InputError("NAME: expected 1 to {} ASCII letters, digits, ., _, - and @, with a letter or digit first",
                     kMaxNameBytes);
  }
  if (name == kPlantTokenUser) throw InputError("NAME: {} stands for the token in operator/token", name);
  if (!is_addition && !users.contains(name))
    throw InputError("there is no user {}; `peerex user list` names them", name);
  if (is_addition && users.contains(name))
    throw InputError("the user {} exists; for another token or role, remove the user first", name);
  if (is_addition && users.size() >= kMaxUserCount) throw InputError("the plant already has {} users", kMaxUserCount);
}

}  // namespace

std::optional<User> find_user(const AuditState& state, std::string_view token) {
  const std::string token_hash = hash_token(token);
  for (const auto& [name, user] : state.get_users().get_ref<const json::object_t&>()) {
    if (user.at("token_hash").get_ref<const std::string&>() == token_hash)
      return User{name, parse_enum<Role>(user.at("role").get<std::string>()).value(), token_hash};
  }
  return std::nullopt;
}

bool is_revoked(const AuditState& state, const std::string& name, const std::string& token_hash) {
  const auto user = state.get_users().find(name);
  return !token_hash.empty() && (user == state.get_users().end() || user->at("token_hash") != token_hash);
}

void change_user(AuditLog& log, const json& request, json entry) {
  if (!log.get_open_error().empty())
    throw InputError("the users could not be read; repair that and restart the plant: {}", log.get_open_error());
  const json& users = log.get_state().get_users();
  const std::string name = request.at("name");
  const bool is_addition = request.contains("role");
  entry.update({{"action", is_addition ? "user_add" : "user_remove"},
                {"target", name},
                {"old_value", users.contains(name) ? users[name].at("role") : json()},
                {"new_value", request.value("role", "")},
                {"result", "applied"}});
  try {
    validate_change(users, name, is_addition);
  } catch (const InputError& error) {
    entry.update({{"result", "refused"}, {"reason", error.what()}});
    log.append_entry(entry);
    throw;
  }
  const std::string old_token_hash = is_addition ? "" : users[name].at("token_hash");
  json patch;
  patch["users"][name] =
      is_addition
          ? json{{"role", request["role"]}, {"token_hash", request.at("token_hash")}, {"is_removal_padded", true}}
          : json();
  // A damaged line loses no change, and a damaged block no removal.
  const std::size_t padding_size = is_addition ? 0 : kRemovalBytes / kRemovalLineCount;
  for (std::size_t index = 0; index < (is_addition ? 2 : kRemovalLineCount); ++index)
    entry["id"] = log.append_entry(entry, patch, padding_size);
  if (!is_addition) log.revoke_token(old_token_hash);
}

}  // namespace peerex
