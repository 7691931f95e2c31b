#include "operator/plant/exit_report.h"

#include <fcntl.h>
#include <sys/socket.h>

#include <algorithm>
#include <mutex>

#include "core/diagnostic.h"
#include "operator/plant/control_socket.h"

namespace peerex {
namespace {

/// JSON escapes a byte with at most 6.
constexpr std::size_t kMaxMessageBytes = kMaxControlPacketBytes / 8;

std::mutex listeners_mutex;
std::vector<FileDescriptor> listeners;

}  // namespace

void add_exit_listener(int connection) {
  const std::scoped_lock lock(listeners_mutex);
  listeners.emplace_back(fcntl(connection, F_DUPFD_CLOEXEC, 0));
}

bool has_exit_listener() {
  const std::scoped_lock lock(listeners_mutex);
  return !listeners.empty();
}

bool send_exit_report(const ExitReport& report) {
  const std::string packet =
      format_json({{"exit_status", report.exit_status}, {"message", report.message.substr(0, kMaxMessageBytes)}});
  const std::scoped_lock lock(listeners_mutex);
  bool is_sent = false;
  for (const FileDescriptor& listener : listeners) is_sent |= send_control_packet(listener.get(), packet);
  return is_sent;
}

void store_or_report_exit(const PlantDirectory& directory, const PlantState& state, std::string_view verdict_text) {
  std::string message;
  try {
    directory.write_state(state);
    // A full disk can have kept the verdict out of the log.
    if (exists(directory.get_log_path())) message = verdict_text;
  } catch (const std::system_error& error) {
    message = fmt::format("The exit status could not be stored: {}\n", error.what());
    print_diagnostic("{}", message);
    message += verdict_text;
  }
  send_exit_report({state.exit_status, message});
}

std::optional<ExitReport> receive_exit_report(int connection) {
  for (std::optional<ExitReport> report;;) {
    const std::string packet = receive_control_packet(connection, MSG_DONTWAIT).value_or("");
    if (packet.empty()) return report;
    const nlohmann::json reply = nlohmann::json::parse(packet);
    if (reply.contains("exit_status")) report = {reply.at("exit_status"), reply.at("message")};
  }
}

}  // namespace peerex
