#pragma once

#include <chrono>
#include <functional>
#include <nlohmann/json.hpp>
#include <optional>

#include "operator/plant/plant_directory.h"

// The simulator of a running plant listens on a Unix packet socket that only its user can open. A connection carries
// one JSON request, whose "command" is a SimulatorCommand, and one JSON reply, which has "error" if it was refused.
// A request that changes the plant has a report for the audit log in "audit"; see AuditService::add_report().

namespace peerex {

enum class SimulatorCommand : std::uint8_t {
  kSetpoint,
  kFault,
  kTelemetry,
  kEcho,
  kStop,
  kClear,
  kTrend,
  /// On several hosts: answered once this host has come as far as the plant had when the request was made.
  kSynchronize,
  kListFaults,
  /// The next four are for several hosts. Repeat one until its reply has "is_done".
  kDrain,
  kAddHost,
  kRemoveHost,
  kDeclareLost,
  /// These take "path" or "name", and are answered when they are done.
  kBackup,
  kSaveSnapshot,
  kRestoreSnapshot,
  /// Logs "audit", with any "acknowledgements" of alarms, and is answered when that is durable.
  kAudit,
  kChangeUser,
};
constexpr auto get_enum_names(SimulatorCommand) {
  return make_names("setpoint", "fault", "telemetry", "echo", "stop", "clear", "trend", "synchronize", "list_faults",
                    "drain", "add_host", "remove_host", "declare_lost", "backup", "save_snapshot", "restore_snapshot",
                    "audit", "change_user");
}

inline constexpr int kControlProtocolVersion = 1;
inline constexpr std::size_t kMaxControlPacketBytes = 196'608;

/// A setpoint request that waited longer, as in the socket of a paused gateway, is not injected: its client may have
/// timed out and written a newer value through the other gateway.
inline constexpr std::chrono::seconds kMaxRequestAge{1};
/// No client gives a write up sooner, so a write for the same unit that arrives this much later supersedes it.
inline constexpr std::chrono::milliseconds kMinClientTimeout{250};

/// The simulator or its host could not take a request, which has therefore changed nothing.
struct RefusedRequest : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// After the reply to kEcho, each packet holds frames: this header, and then `size` bytes of payload.
struct EchoFrameHeader {
  TimeNs time_ns = 0;
  /// Frames that were discarded before this one because the client read too slowly.
  std::uint32_t skipped_count = 0;
  /// 0 in a header that ends its packet and only reports `skipped_count`.
  std::uint32_t size = 0;
};

/// Returns a non-blocking listener. Requires the directory's lock.
[[nodiscard]] FileDescriptor open_control_listener(const PlantDirectory& directory);
/// Returns a non-blocking connection, or an invalid descriptor if none is waiting.
[[nodiscard]] FileDescriptor accept_control_connection(const FileDescriptor& listener);

/// Connects with the socket type flags `flags`, passes the socket to `on_connect`, and sends a request. If that needs
/// an "audit" and has none, it is this process's. Throws std::system_error.
[[nodiscard]] FileDescriptor send_simulator_request(
    const PlantDirectory& directory, SimulatorCommand command, nlohmann::json arguments = {}, int flags = 0,
    const std::function<void(int)>& on_connect = [](int) {});
/// Throws InputError if the simulator refused the request, and std::runtime_error if `packet` is empty or the simulator
/// was unavailable; that is a RefusedRequest for format_refusal_reply().
nlohmann::json parse_simulator_reply(std::string_view packet);
/// Waits for the reply on a blocking connection, and parses it.
nlohmann::json receive_simulator_reply(int connection);

/// Waits until this host has all that any host of the plant has confirmed. Throws as receive_simulator_reply() does.
void synchronize_host(const PlantDirectory& directory);

/// Never blocks. Returns false, with errno set, on failure.
bool send_control_packet(int connection, std::string_view packet);
/// Returns nullopt if a non-blocking connection has no packet, and an empty string if the connection has ended.
[[nodiscard]] std::optional<std::string> receive_control_packet(int connection, int flags = 0);

/// Serialises `value`, replacing invalid UTF-8, which an error message can quote from its input.
[[nodiscard]] inline std::string format_json(const nlohmann::json& value) {
  return value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

/// Returns one object with the members of two JSON objects, which are not empty and have no common key.
[[nodiscard]] inline std::string join_json_objects(std::string_view first, std::string_view second) {
  return std::string(first.substr(0, first.size() - 1)).append(",").append(second.substr(1));
}

/// Returns the reply for a failure that is not the request's fault.
[[nodiscard]] inline std::string format_unavailable_reply(std::string_view message) {
  return format_json({{"error", message}, {"is_unavailable", true}});
}

/// The same, if the request has certainly changed nothing.
[[nodiscard]] inline std::string format_refusal_reply(std::string_view message) {
  return format_json({{"error", message}, {"is_unavailable", true}, {"is_refused", true}});
}

/// Returns whether `command` injects or ends faults.
[[nodiscard]] constexpr bool changes_faults(SimulatorCommand command) {
  return command == SimulatorCommand::kFault || command == SimulatorCommand::kClear;
}

/// Returns whether a request changes the plant, and has no id that makes its repetition safe. After its sender has
/// given up, at its "expiry_time", it takes effect before any later request or not at all.
[[nodiscard]] inline bool is_unrepeatable(SimulatorCommand command, const nlohmann::json& request) {
  return changes_faults(command) || command == SimulatorCommand::kChangeUser || request.contains("acknowledgements");
}

[[nodiscard]] constexpr bool is_host_command(SimulatorCommand command) {
  return command >= SimulatorCommand::kDrain && command <= SimulatorCommand::kDeclareLost;
}

/// Returns whether a plant on several hosts executes `command` in the order of its log.
[[nodiscard]] constexpr bool is_logged(SimulatorCommand command) {
  using enum SimulatorCommand;
  return changes_faults(command) || command == kSetpoint || command == kStop || command == kSynchronize ||
         command == kAudit || command == kChangeUser;
}

/// Sends the reply {"needs_file": true}, and waits for the client's send_control_file(). A path could name another file
/// for the plant than for its client. Throws std::runtime_error.
[[nodiscard]] FileDescriptor request_control_file(int connection);
void send_control_file(int connection, const FileDescriptor& file);

}  // namespace peerex
