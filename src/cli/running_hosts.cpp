#include "cli/running_hosts.h"

#include <sys/socket.h>

#include <thread>

#include "cluster/agreement/agreement_file.h"
#include "cluster/link/host_sockets.h"
#include "cluster/link/tls_connection.h"
#include "cluster/replication/shared_state.h"
#include "config/scenario.h"
#include "core/diagnostic.h"
#include "core/error.h"

namespace peerex {
namespace {

constexpr TimeNs kHandshakeTimeoutNs = 2 * kSecond;
/// The hosts of one `down` do not exit at the same instant.
constexpr TimeNs kExitTimeoutNs = 10 * kSecond;
constexpr std::chrono::milliseconds kRetryInterval{200};

std::filesystem::path get_placement_record_path(const PlantDirectory& directory) {
  return directory.get_state_directory() / "placement_path";
}

/// Returns SharedState::identifier, or 0 if the host has none.
std::uint64_t read_plant_identifier(const PlantDirectory& directory) {
  const auto state = AgreementFile{directory.get_state_directory() / "replication/agreement", "up"}.load_state();
  return state && state->decision.version > 0 ? decode_shared_state(state->decision.value).identifier : 0;
}

/// Returns whether `host` has the key of `context`, and reports no other plant than `identifier`.
bool is_host_running(const TlsContext& context, const HostAddress& host, std::uint64_t identifier) {
  const sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(host.port), .sin_addr = {try_resolve_host(host)}};
  if (address.sin_addr.s_addr == INADDR_ANY) return false;
  FileDescriptor file(check_system_call(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket"));
  std::ignore = connect(file.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address);
  TlsConnection connection(context, std::move(file), TlsConnection::Role::kClient);
  // See HostNetwork::set_plant_identifier().
  connection.send_message(get_bytes(char{}));
  const std::optional<ByteView> reply = connection.receive_message(kHandshakeTimeoutNs);
  // The request leaves the queue only after a successful handshake.
  if (!reply || reply->size() != sizeof identifier) return connection.flush_output();
  const auto host_identifier = load_value<std::uint64_t>(reply->data());
  return host_identifier == identifier || host_identifier == 0 || identifier == 0;
}

std::optional<Placement> load_recorded_placement(const PlantDirectory& directory) try {
  return load_placement(read_file(get_placement_record_path(directory)),
                        load_scenario(directory.get_scenario_path()).plant, LauncherSettings::kNone, true);
} catch (const std::runtime_error& error) {
  print_diagnostic("peerex: warning: cannot ask whether other hosts run the plant: {}\n", error.what());
  return std::nullopt;
}

}  // namespace

void record_placement_path(const PlantDirectory& directory, const std::filesystem::path& placement_path) {
  const std::filesystem::path path = get_placement_record_path(directory);
  const std::string text = absolute(placement_path);
  if (try_read_file(path) != text) replace_file_durably(path, text);
}

std::optional<std::string> find_running_host(const PlantDirectory& directory) {
  const std::optional<Placement> placement = load_recorded_placement(directory);
  if (!placement) return std::nullopt;
  const TlsContext context(placement->key);
  const std::uint64_t identifier = read_plant_identifier(directory);
  for (const HostAddress& host : placement->hosts) {
    const TimeNs deadline_ns = read_monotonic_clock_ns() + kExitTimeoutNs;
    for (; !host.name.empty() && is_host_running(context, host, identifier);
         std::this_thread::sleep_for(kRetryInterval)) {
      if (read_monotonic_clock_ns() > deadline_ns) return fmt::format("{}:{}", host.address, host.port);
    }
  }
  return std::nullopt;
}

}  // namespace peerex
