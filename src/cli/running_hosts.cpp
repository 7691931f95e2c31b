#include "cli/running_hosts.h"

#include <sys/socket.h>

#include <thread>

#include "cluster/link/host_sockets.h"
#include "cluster/link/tls_connection.h"
#include "config/scenario.h"
#include "core/diagnostic.h"
#include "core/error.h"
#include "operator/distributed/plant_status.h"

namespace peerex {
namespace {

constexpr TimeNs kHandshakeTimeoutNs = 2 * kSecond;
constexpr std::uint64_t kUnknownRun = UINT64_MAX;
constexpr int kRetryCount = 5;
constexpr std::chrono::milliseconds kRetryInterval{200};

std::filesystem::path get_placement_record_path(const PlantDirectory& directory) {
  return directory.get_state_directory() / "placement_path";
}

/// Returns nullopt unless `host` has the key of `context`. A host of release 0.4.0 does not reply, and has kUnknownRun.
std::optional<PlantStatus> request_status(const TlsContext& context, const HostAddress& host) {
  const sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(host.port), .sin_addr = {try_resolve_host(host)}};
  if (address.sin_addr.s_addr == INADDR_ANY) return std::nullopt;
  FileDescriptor file(check_system_call(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket"));
  std::ignore = connect(file.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address);
  TlsConnection connection(context, std::move(file), TlsConnection::Role::kClient);
  // See HostNetwork::set_plant_status().
  connection.send_message(get_bytes(char{}));
  const std::optional<ByteView> reply = connection.receive_message(kHandshakeTimeoutNs);
  if (reply && reply->size() == sizeof(PlantStatus)) return load_value<PlantStatus>(reply->data());
  // The request leaves the queue only after a successful handshake.
  return connection.flush_output() ? std::optional(PlantStatus{.run_number = kUnknownRun}) : std::nullopt;
}

bool has_later_run(const TlsContext& context, const HostAddress& host, const PlantStatus& own_status) {
  std::optional<PlantStatus> status = request_status(context, host);
  // A host that is exiting can also close the connection without a reply.
  for (int count = 0; count < kRetryCount && status && status->run_number == kUnknownRun; ++count) {
    std::this_thread::sleep_for(kRetryInterval);
    status = request_status(context, host);
  }
  return status && status->run_number > own_status.run_number &&
         (status->identifier == own_status.identifier || status->identifier == 0 || own_status.identifier == 0);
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
  const PlantStatus own_status = read_plant_status(directory);
  std::vector<HostAddress> hosts = placement->hosts;
  for (const HostAddress& host : read_shared_state(directory).added_hosts) {
    if (std::ranges::count(hosts, host) == 0) hosts.push_back(host);
  }
  for (const HostAddress& host : hosts) {
    if (!host.name.empty() && has_later_run(context, host, own_status))
      return fmt::format("{}:{}", host.address, host.port);
  }
  return std::nullopt;
}

}  // namespace peerex
