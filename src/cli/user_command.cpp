#include "cli/plant_command.h"
#include "core/error.h"
#include "operator/audit/audit_log.h"
#include "operator/audit/users.h"
#include "operator/plant/actor.h"
#include "operator/plant/control_socket.h"
#include "operator/plant/token.h"

namespace peerex {
namespace {

using nlohmann::json;

void print_users(const PlantDirectory& directory) {
  if (directory.is_running() && exists(directory.get_host_path())) synchronize_host(directory);
  AuditState state;
  state.read_changes(directory);
  if (state.get_users().empty()) return fmt::print("The plant has no named user; `peerex user add` creates one.\n");
  fmt::print("{:24} {}\n", "Name", "Role");
  for (const auto& [name, user] : state.get_users().items())
    fmt::print("{:24} {}\n", name, user.at("role").get<std::string>());
}

void change_user_of_stopped_plant(const PlantDirectory& directory, const json& request) {
  if (exists(directory.get_host_path()))
    throw InputError("the users of a plant on several hosts can change only while it runs");
  const FileDescriptor lock = directory.acquire_lock();
  AuditLog log(directory);
  try {
    change_user(log, request, make_audit_entry(make_command_actor()));
  } catch (const InputError&) {
    std::ignore = log.sync_lines();
    throw;
  }
  if (const std::string error = log.sync_lines(); !error.empty()) throw std::runtime_error(error);
}

void request_user_change(const PlantDirectory& directory, const json& request) {
  if (!directory.is_running()) return change_user_of_stopped_plant(directory, request);
  receive_simulator_reply(send_simulator_request(directory, SimulatorCommand::kChangeUser, request).get());
}

/// Adds a user that no station has to all of them, or removes one from those that have it.
void change_user_of_stations(std::span<const PlantDirectory> stations, const json& request) {
  const std::string name = request.at("name");
  std::vector<PlantDirectory> selected;
  std::ranges::copy_if(stations, std::back_inserter(selected), [&](const PlantDirectory& station) {
    AuditState state;
    state.read_changes(station);
    return state.get_users().contains(name);
  });
  if (request.contains("role") && !selected.empty())
    throw InputError("station {} already has a user {}", selected.front().get_path().filename().string(), name);
  if (selected.empty()) selected.assign(stations.begin(), stations.end());
  for (const PlantDirectory& station : selected) request_user_change(station, request);
}

class UserCommand : public PlantCommand {
  [[nodiscard]] CascadeScope get_cascade_scope() const override { return CascadeScope::kStationOrCascade; }

  void add_plant_options(std::vector<Option>& options) override {
    options = {{"ACTION", &action_, "", true, std::nullopt, {"add", "remove", "list"}},
               {"NAME", &name_, "The user to add or remove"},
               {"--role", &role_,
                "A viewer reads the audit log, an operator also writes setpoints and acknowledges alarms, and an "
                "engineer also injects faults (default: viewer)",
                false, std::nullopt, list_choices<Role>()}};
  }

  int run_on_plant(const PlantDirectory& directory) override {
    if (name_.empty() != (action_ == "list"))
      throw InputError("`peerex user {}` takes {} NAME", action_, name_.empty() ? "a" : "no");
    if (!role_.empty() && action_ != "add") throw InputError("`peerex user {}` takes no --role", action_);
    std::ignore = directory.read_state();
    const std::vector<PlantDirectory> stations = directory.list_stations();
    if (action_ == "list") {
      if (stations.empty()) print_users(directory);
      for (const PlantDirectory& station : stations) {
        fmt::print("Station {}\n", station.get_path().filename().string());
        print_users(station);
      }
      return 0;
    }
    const std::string token = generate_token();
    if (role_.empty()) role_ = get_name(Role::kViewer);
    json request{{"name", name_}};
    if (action_ == "add") request.update({{"role", role_}, {"token_hash", hash_token(token)}});
    stations.empty() ? request_user_change(directory, request) : change_user_of_stations(stations, request);
    if (action_ == "add") {
      fmt::print("Added {} as {}. The token is shown only now.\nToken: {}\n", name_, role_, token);
    } else {
      fmt::print("Removed {}, whose token is no longer valid.\n", name_);
    }
    return 0;
  }

  std::string action_;
  std::string name_;
  std::string role_;
};

const CommandRegistration<UserCommand> kRegistration(
    "user", "Add, remove or list the plant's users, who have tokens of their own");

}  // namespace
}  // namespace peerex
