// The commands that change the hosts of a running plant.

#include <thread>

#include "cli/plant_command.h"
#include "cluster/link/host_sockets.h"
#include "config/text_input.h"
#include "core/error.h"
#include "operator/plant/control_socket.h"

namespace peerex {
namespace {

using nlohmann::json;

constexpr std::chrono::seconds kTimeout{30};
constexpr std::chrono::milliseconds kPollInterval{50};

/// Repeats the request until it is done, and returns that reply.
json change_hosts(const PlantDirectory& directory, SimulatorCommand command, json request) {
  directory.require_running();
  if (!exists(directory.get_host_path()))
    throw InputError("the plant in {} runs without --placement, so it has one host", directory.get_path().string());
  for (const auto deadline = std::chrono::steady_clock::now() + kTimeout; std::chrono::steady_clock::now() < deadline;
       std::this_thread::sleep_for(kPollInterval)) {
    json reply = receive_simulator_reply(send_simulator_request(directory, command, request).get());
    if (reply.at("is_done") == true) return reply;
    if (reply.contains("start_time")) request["start_time"] = reply["start_time"];
  }
  throw std::runtime_error(fmt::format(
      "no majority has agreed within {} s, or the hosts that must take over have not caught up or are drained. The "
      "change can still take effect; `peerex status` lists the hosts",
      kTimeout.count()));
}

class DrainCommand : public PlantCommand {
  void add_plant_options(std::vector<Option>& options) override {
    options = {{"HOST", &host_name_, "A host's name", true},
               {"--undo", &is_undone_, "Let the host execute the plant again"}};
  }

  int run_on_plant(const PlantDirectory& directory) override {
    const json reply =
        change_hosts(directory, SimulatorCommand::kDrain, {{"host", host_name_}, {"is_drained", !is_undone_}});
    fmt::print("Host {} is {}drained; host {} executes the plant.\n", host_name_, is_undone_ ? "not " : "",
               reply.at("executor").get<std::string>());
    return 0;
  }

  std::string host_name_;
  bool is_undone_ = false;
};

class AddHostCommand : public PlantCommand {
  void add_plant_options(std::vector<Option>& options) override {
    options = {{"HOST", &host_.name, "A new name, or that of a removed host", true},
               {"ADDRESS", &host_.address, "A new host's IPv4 address or DNS name"},
               {"--port", &host_.port, "A new host's port for the other hosts", false, Range{1, 65'535}}};
  }

  int run_on_plant(const PlantDirectory& directory) override {
    if (!is_host_name(host_.name)) throw InputError("HOST \"{}\": {}", abbreviate_text(host_.name), kHostNameSyntax);
    if (!host_.address.empty()) std::ignore = resolve_host(host_);
    const json reply = change_hosts(directory, SimulatorCommand::kAddHost,
                                    {{"host", host_.name}, {"address", host_.address}, {"port", host_.port}});
    fmt::print(
        "Host {0} is a member. Start it with `peerex up --name {0}` and the other hosts' options; it votes once it has "
        "caught up.\n",
        host_.name);
    if (reply.contains("entry"))
      fmt::print("Its placement file needs this further host:\n{}\n", reply["entry"].get<std::string>());
    return 0;
  }

  HostAddress host_;
};

class RemoveHostCommand : public PlantCommand {
  void add_plant_options(std::vector<Option>& options) override {
    options = {{"HOST", &host_name_, "The name of another host, which may be down", true}};
  }

  int run_on_plant(const PlantDirectory& directory) override {
    const json reply = change_hosts(directory, SimulatorCommand::kRemoveHost, {{"host", host_name_}});
    fmt::print("Host {} is removed; host {} executes the plant.\n", host_name_,
               reply.at("executor").get<std::string>());
    if (reply.at("voter_count") < 3) fmt::print("With fewer than three hosts, the loss of one can stop the plant.\n");
    return 0;
  }

  std::string host_name_;
};

class DeclareLostCommand : public PlantCommand {
  void add_plant_options(std::vector<Option>& options) override {
    options = {{"HOST", &host_names_, "Each host whose disk the plant waits for; operator/log names them", true}};
  }

  int run_on_plant(const PlantDirectory& directory) override {
    change_hosts(directory, SimulatorCommand::kDeclareLost, {{"hosts", host_names_}});
    fmt::print(
        "The plant continues from the other disks. Confirmed inputs may be missing, so check the setpoints and faults. "
        "The next `peerex down` cannot report `pass`.\n");
    return 0;
  }

  std::vector<std::string> host_names_;
};

const CommandRegistration<DrainCommand> kDrainRegistration("drain", "Move the running plant off one of its hosts");
const CommandRegistration<AddHostCommand> kAddRegistration("add-host", "Add a host to the running plant");
const CommandRegistration<RemoveHostCommand> kRemoveRegistration("remove-host", "Remove a host from the running plant");
const CommandRegistration<DeclareLostCommand> kDeclareLostRegistration(
    "declare-lost", "Let a plant that waits for a lost host's disk continue without it");

}  // namespace
}  // namespace peerex
