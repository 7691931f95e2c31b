#pragma once

#include <deque>
#include <map>

#include "core/setpoint.h"
#include "operator/audit/audit_log.h"

namespace peerex {

/// Turns the requests of a running plant into entries of its audit log. An entry depends only on the requests and their
/// order, so every replica writes the same.
class AuditService {
 public:
  /// `log` outlives the service. If it is replicated, the hosts' log already makes each request durable.
  AuditService(AuditLog& log, int unit_count) : log_(log), setpoints_(unit_count) {}

  /// Takes the setpoint with which `unit` starts, which a gateway learns only from the unit's first status.
  void set_initial_setpoint(UnitId unit, const Setpoint& setpoint) { setpoints_.at(unit) = setpoint; }
  /// Call it in each cycle, before the requests. A replicated log throws if its disk fails, and DamagedFileError if a
  /// closed segment has changed.
  void advance(TimeNs time_ns);
  /// Call it after the requests, before they can have an effect. Waits briefly until the files have their entries, so
  /// that a kill loses none.
  void wait_for_new_entries();
  /// Holds the plant until the entries so far are durable, or for a limited time. Use it only where a reply cannot
  /// wait.
  void wait_until_durable();
  /// Ends the run of a replicated log: makes it durable and verifies it. Throws as advance() does.
  void finish_replicated_log();

  /// Logs a report of the entry report["key"]. Until a report has a "result", that is `unknown`. A setpoint's report
  /// has its "unit", and the setpoint that the gateway knows as "old_mode", "old_value" and "old_version". Returns the
  /// entry, with its id.
  nlohmann::json add_report(nlohmann::json report, const nlohmann::json& patch = nullptr);
  /// Takes a gateway's last report of an entry. `is_logged`: add_report() has had the same.
  void add_gateway_result(const nlohmann::json& report, bool is_logged);
  /// Returns whether the log can take `report`. Otherwise its request must have no effect.
  [[nodiscard]] bool has_room(const nlohmann::json& report);
  /// Takes a setpoint that `unit` has acknowledged as a part of a station request.
  void add_station_setpoint(UnitId unit, const Setpoint& setpoint);
  /// Logs `report`, and adds `acknowledgements` to the stored ones.
  void acknowledge_alarms(nlohmann::json report, const nlohmann::json& acknowledgements);
  /// See change_user().
  void change_user(const nlohmann::json& request);

  /// Sends `packet` once the entries so far are durable or the disk has failed. With a `failure_message`, a failure
  /// gives an error.
  void send_reply(FileDescriptor socket, std::string packet, std::string failure_message = "");

  /// Returns whether the token with which `report` was authorised has been revoked since.
  [[nodiscard]] bool is_revoked(const nlohmann::json& report) const;
  /// Empty unless the disk refuses the log.
  [[nodiscard]] std::string get_error() const { return log_.get_error(); }
  [[nodiscard]] AuditLog& get_log() { return log_; }

  /// The log is no part of this state, because a return to a snapshot must not shorten it.
  template <typename Archive>
  void serialize(Archive& archive) {
    archive(recent_entries_, recent_keys_, overdue_keys_);
    archive.transfer_fixed(setpoints_);
  }

 private:
  /// What a later report takes from the first.
  struct RecentEntry {
    std::uint64_t id = 0;
    TimeNs time_ns = 0;
    std::optional<Setpoint> old_setpoint;
    bool awaits_gateway = false;
    bool is_acknowledged = false;
  };

  /// Sets the old value of a setpoint's `report` to the newest one that precedes it.
  void update_setpoints(nlohmann::json& report, RecentEntry& entry, bool is_first);

  void forget_old_entries();
  void rethrow_damage();

  AuditLog& log_;
  bool has_new_entry_ = false;
  TimeNs time_ns_ = 0;
  std::chrono::steady_clock::time_point next_check_time_;
  /// By key, and the keys in the order of their first reports.
  std::map<std::string, RecentEntry> recent_entries_;
  std::deque<std::string> recent_keys_;
  /// Older keys, whose gateway had not reported a result when they left recent_keys_.
  std::deque<std::string> overdue_keys_;
  /// By UnitId, the newest acknowledged setpoint. One gateway can learn of the other's a few cycles after its client.
  std::vector<std::optional<Setpoint>> setpoints_;
};

}  // namespace peerex
