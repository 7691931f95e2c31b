#pragma once

#include <map>
#include <mutex>
#include <nlohmann/json.hpp>

#include "core/setpoint.h"

namespace peerex {

/// Derives from the gateways' steps which audited attempts have been acknowledged. Every replica repeats those steps,
/// so an entry gets that result even if the gateway's own report of it is lost.
class AttemptTracker {
 public:
  explicit AttemptTracker(int unit_count) : unit_count_(unit_count) {}

  /// Takes an attempt that is about to reach `gateway`, or one unit's part of a station's, with its audit report.
  void add_attempt(const nlohmann::json& report, NodeId gateway, UnitId unit, const std::string& request_id);
  /// These two take what a gateway's step has read and answered. Any thread may call them.
  void add_request(NodeId gateway, const ClientRequest& request);
  void add_reply(const ClientReply& reply);

  /// Returns the reports, with their results, of the attempts that have been acknowledged since the last call, in the
  /// order of the attempts.
  [[nodiscard]] std::vector<nlohmann::json> take_acknowledged_reports();
  /// Returns what the units have acknowledged of station requests since the last call.
  [[nodiscard]] std::vector<std::pair<UnitId, Setpoint>> take_station_setpoints();
  /// Forgets the attempt of a gateway's `report`. Returns whether take_acknowledged_reports() has returned the same.
  bool finish_attempt(const nlohmann::json& report);

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(attempts_, numbers_, unread_parts_, read_parts_, acknowledged_numbers_, station_setpoints_, attempt_count_);
  }

 private:
  struct Attempt {
    std::string key;
    std::string report;
    /// The units that have neither acknowledged it nor been skipped.
    int open_part_count = 0;
    bool is_for_station = false;
    /// The highest that a unit has acknowledged.
    std::uint64_t version = 0;
  };
  struct Part {
    std::uint64_t number = 0;
    std::uint64_t request_key = 0;
    NodeId gateway = kNoNode;
    UnitId unit = 0;
  };
  struct ReadPart {
    std::uint64_t number = 0;
    /// Without a version.
    Setpoint setpoint;
  };

  void remove_attempt(std::uint64_t number);

  int unit_count_;
  std::mutex mutex_;
  /// By their numbers, which count in the order of arrival; and the numbers by the reports' keys.
  std::map<std::uint64_t, Attempt> attempts_;
  std::map<std::string, std::uint64_t> numbers_;
  /// Oldest first.
  std::vector<Part> unread_parts_;
  /// By ClientRequest::attempt_id.
  std::map<std::uint64_t, ReadPart> read_parts_;
  std::vector<std::uint64_t> acknowledged_numbers_;
  std::vector<std::pair<UnitId, Setpoint>> station_setpoints_;
  std::uint64_t attempt_count_ = 0;
};

}  // namespace peerex
