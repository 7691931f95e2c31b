#include <fmt/core.h>

#include "cli/plant_command.h"
#include "operator/plant/control_socket.h"

namespace peerex {
namespace {

class DownCommand : public PlantCommand {
  int run_on_plant(const PlantDirectory& directory) override {
    if (directory.has_state() && !directory.is_running()) {
      fmt::print("The plant in {} has already stopped.\n", directory.get_path().string());
      return 0;
    }
    directory.require_running();
    const auto read_log = [&] { return exists(directory.get_log_path()) ? read_file(directory.get_log_path()) : ""; };
    const std::size_t log_size = read_log().size();
    const FileDescriptor connection = send_simulator_request(directory, SimulatorCommand::kStop);
    directory.wait_until_stopped();
    fmt::print("{}The plant in {} has stopped.\n", read_log().erase(0, log_size), directory.get_path().string());
    return directory.read_state().exit_status;
  }
};

const CommandRegistration<DownCommand> kRegistration("down", "Stop the running plant and check its history");

}  // namespace
}  // namespace peerex
