#pragma once

#include "iec104/asdu.h"
#include "operator/gateway/front_end.h"

namespace peerex {

/// The setpoint commands of one IEC 60870-5-104 connection, with select-before-operate. An execution is applied only
/// if the setpoint is still the one of its selection, so a late command cannot replace a newer setpoint.
class SetpointCommands {
 public:
  static constexpr std::chrono::seconds kSelectionTimeout{10};

  explicit SetpointCommands(FrontEnd& front_end) : front_end_(front_end) {}

  /// Returns the replies to a setpoint `command`: none if its result is unknown. `submission` says who sent it when.
  /// Calls may overlap.
  [[nodiscard]] Awaitable<std::vector<iec104::Bytes>> handle_command(iec104::Command command,
                                                                     SetpointSubmission submission);

 private:
  struct Selection {
    float value = 0;
    WallTime expiry_time;
    /// It names the version at the selection.
    std::string request_id;
    /// By UnitId, the versions at the selection.
    std::vector<std::uint64_t> versions;
  };

  /// `submission.unit` is kNoUnit for the station. Returns why the command could not be executed, or kNone.
  [[nodiscard]] ReplyReason select_point(const iec104::Command& command, const SetpointSubmission& submission);
  [[nodiscard]] Awaitable<ClientReply> execute_selection(Selection selection, SetpointSubmission submission,
                                                         nlohmann::json audit_report);

  FrontEnd& front_end_;
  /// By address.
  std::map<std::uint32_t, Selection> selections_;
  std::set<std::uint32_t> executing_addresses_;
};

}  // namespace peerex
