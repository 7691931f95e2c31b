#include "cluster/launch/local_hosts.h"

#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <map>

#include "core/diagnostic.h"
#include "core/error.h"
#include "core/file.h"
#include "core/parent_link.h"
#include "core/shared_value.h"

namespace peerex {
namespace {

/// Below Linux's ephemeral ports, and apart from the default port of a real host on this machine.
constexpr int kFirstPort = 27'450;
constexpr int kNodeHostStatus = 100;

/// Returns the process id. The child writes to `log` unless that is closed.
pid_t start_host(const FileDescriptor& log, const std::function<int()>& run_host) {
  const pid_t parent_id = getpid();
  std::fflush(nullptr);
  if (const pid_t process_id = check_system_call(fork(), "cannot start a host")) return process_id;
  link_to_parent(parent_id);
  for (const int descriptor : {STDOUT_FILENO, STDERR_FILENO}) {
    if (log.get() >= 0) dup2(log.get(), descriptor);
  }
  const int status = run_host();
  std::fflush(nullptr);
  _exit(status);
}

}  // namespace

int encode_node_host_status(std::optional<int> verdict_status) {
  return verdict_status ? kNodeHostStatus + 1 + *verdict_status : kNodeHostStatus;
}

std::vector<HostAddress> make_loopback_addresses(std::size_t count) {
  // A process id has at most 22 bits.
  const pid_t id = getpid();
  const std::string address = fmt::format("127.{}.{}.{}", 64 + (id >> 16), id >> 8 & 255, id & 255);
  std::vector<HostAddress> addresses;
  for (int port = kFirstPort; addresses.size() < count; ++port) addresses.push_back({"", address, port});
  return addresses;
}

int run_local_hosts(const Placement& placement, const std::filesystem::path& log_directory, int bad_input_status,
                    const HostFunction& run_host) {
  const auto exited_hosts = make_process_shared<std::array<std::atomic<bool>, kMaxHostCount>>();
  const auto has_exited = [&](HostId host) { return (*exited_hosts)[host].load(); };
  const HostId first_host = placement.station_hosts.front();
  const auto get_log_path = [&](HostId host) { return log_directory / (placement.hosts[host].name + ".log"); };
  std::map<pid_t, HostId> running_hosts;
  std::vector<HostId> preferred_hosts = placement.station_hosts;
  for (std::size_t host = 0; host < placement.hosts.size(); ++host) {
    const FileDescriptor log =
        host == first_host ? FileDescriptor() : open_file(get_log_path(host), O_WRONLY | O_CREAT | O_TRUNC);
    const pid_t process_id = start_host(log, [&] { return run_host(host, has_exited); });
    print_diagnostic("peerex: host {} is process {}\n", placement.hosts[host].name, process_id);
    running_hosts[process_id] = host;
    preferred_hosts.push_back(host);
  }

  std::map<HostId, int> statuses;
  std::vector<HostId> exit_order;
  std::optional<int> verdict_status;
  while (!running_hosts.empty()) {
    int status = 0;
    const auto ended = running_hosts.extract(check_system_call<pid_t>(TEMP_FAILURE_RETRY(wait(&status)), "wait"));
    if (ended.empty()) continue;
    (*exited_hosts)[ended.mapped()] = true;
    if (!WIFEXITED(status)) continue;
    if (WEXITSTATUS(status) > kNodeHostStatus) verdict_status = WEXITSTATUS(status) - kNodeHostStatus - 1;
    if (WEXITSTATUS(status) >= kNodeHostStatus) continue;
    exit_order.push_back(ended.mapped());
    statuses[ended.mapped()] = WEXITSTATUS(status);
    if (WEXITSTATUS(status) != bad_input_status) continue;
    preferred_hosts.insert(preferred_hosts.begin(), ended.mapped());
    for (const auto& [process_id, host] : running_hosts) kill(process_id, SIGKILL);
  }
  std::erase_if(preferred_hosts, [&](HostId host) { return !statuses.contains(host); });
  // A host that has ended with an error has no verdict, but another may have recomputed its station.
  const auto decisive_host =
      std::ranges::find_if(preferred_hosts, [&](HostId host) { return statuses[host] <= bad_input_status; });
  const auto has_verdict_status = [&](HostId host) { return statuses[host] == verdict_status; };
  if (decisive_host == preferred_hosts.end() && verdict_status &&
      std::ranges::none_of(exit_order, has_verdict_status)) {
    fmt::print("The host with the reports ended abnormally after the run. Its verdict has exit status {}.\n",
               *verdict_status);
    return *verdict_status;
  }
  if (preferred_hosts.empty()) throw std::runtime_error("every host with the run's verdict was killed");
  const HostId host = decisive_host != preferred_hosts.end() ? *decisive_host : exit_order.front();
  std::FILE* const stream = statuses[host] == bad_input_status ? stderr : stdout;
  if (host != first_host) fmt::print(stream, "Host {}:\n{}", placement.hosts[host].name, read_file(get_log_path(host)));
  return statuses[host];
}

}  // namespace peerex
