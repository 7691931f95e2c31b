#include "operator/service/audit_service.h"

#include <future>

#include "operator/audit/acknowledgement_changes.h"
#include "operator/audit/users.h"
#include "operator/plant/control_socket.h"
#include "storage/file_verifier.h"

namespace peerex {
namespace {

using nlohmann::json;

/// Of the newest entries, and of the older attempts that have no result yet. The gateways have fewer in progress.
constexpr std::size_t kMaxRecentEntryCount = 4096;
constexpr std::chrono::seconds kCheckInterval{1};
/// A write reaches only the page cache. Once one has taken longer, the plant continues without it.
constexpr std::chrono::milliseconds kWriteTimeout{250};
constexpr std::chrono::seconds kSyncTimeout{2};

}  // namespace

void AuditService::advance(TimeNs time_ns) {
  time_ns_ = time_ns;
  if (!log_.is_replicated()) return;
  const auto now = std::chrono::steady_clock::now();
  if (now < next_check_time_) return;
  next_check_time_ = now + kCheckInterval;
  if (const std::string error = log_.get_write_error(); !error.empty())
    throw std::runtime_error("this host's disk failed: " + error);
  rethrow_damage();
}

void AuditService::wait_for_new_entries() {
  if (std::exchange(has_new_entry_, false) && !log_.is_replicated()) log_.write_lines(kWriteTimeout);
}

void AuditService::wait_until_durable() {
  if (log_.is_replicated()) return;
  const auto promise = std::make_shared<std::promise<void>>();
  log_.call_when_durable([promise](const std::string& /*error*/) { promise->set_value(); });
  promise->get_future().wait_for(kSyncTimeout);
}

void AuditService::finish_replicated_log() {
  if (const std::string error = log_.sync_lines(); !error.empty() || !log_.get_write_error().empty())
    throw std::runtime_error("this host's disk failed: " + (error.empty() ? log_.get_write_error() : error));
  log_.get_verifier().verify_all_segments();
  rethrow_damage();
}

void AuditService::rethrow_damage() {
  if (const std::string damage = log_.get_verifier().get_damage(); !damage.empty()) throw DamagedFileError(damage);
}

json AuditService::add_report(json report, const json& patch) {
  const auto [position, is_first] = recent_entries_.try_emplace(report.at("key"), RecentEntry{.time_ns = time_ns_});
  RecentEntry& entry = position->second;
  if (is_first) {
    recent_keys_.push_back(position->first);
    has_new_entry_ = true;
    entry.awaits_gateway = !report.contains("result") && report.value("action", "") == "setpoint";
  } else {
    report["id"] = entry.id;
    // Each unit's part of a station's setpoint reports the attempt, and an attempt can arrive after its result.
    if (!report.contains("result") && patch.is_null()) return report;
    // A host that was cut off reports a timeout after the others have seen the acknowledgement.
    if (entry.is_acknowledged) return report;
  }
  report.emplace("result", "unknown");
  entry.is_acknowledged = report["result"] == get_name(SetpointResult::kAcknowledged);
  report["plant_ms"] = to_ms(entry.time_ns / kMicrosecond * kMicrosecond);
  if (report.contains("unit")) update_setpoints(report, entry, is_first);
  report["id"] = entry.id = log_.append_entry(report, patch);
  forget_old_entries();
  return report;
}

void AuditService::forget_old_entries() {
  for (; recent_keys_.size() > kMaxRecentEntryCount; recent_keys_.pop_front()) {
    if (recent_entries_.at(recent_keys_.front()).awaits_gateway) {
      overdue_keys_.push_back(recent_keys_.front());
    } else {
      recent_entries_.erase(recent_keys_.front());
    }
  }
  for (; overdue_keys_.size() > kMaxRecentEntryCount; overdue_keys_.pop_front())
    recent_entries_.erase(overdue_keys_.front());
}

void AuditService::add_gateway_result(const json& report, bool is_logged) {
  if (const auto entry = recent_entries_.find(report.at("key")); entry != recent_entries_.end())
    entry->second.awaits_gateway = false;
  // Without an entry, the attempt has had no effect.
  if (!is_logged && has_room(report)) add_report(report);
}

bool AuditService::has_room(const json& report) {
  return recent_entries_.contains(report.at("key")) || log_.has_room();
}

void AuditService::add_station_setpoint(UnitId unit, const Setpoint& setpoint) {
  std::optional<Setpoint>& newest = setpoints_.at(unit);
  if (!newest || newest->version < setpoint.version) newest = setpoint;
}

void AuditService::update_setpoints(json& report, RecentEntry& entry, bool is_first) {
  const auto make_setpoint = [&](const char* version, const char* value, const char* mode) {
    return Setpoint{report.at(version), report.at(value),
                    parse_enum<ControlMode>(report.at(mode).get<std::string>()).value()};
  };
  std::optional<Setpoint>& newest = setpoints_.at(report["unit"]);
  std::optional<Setpoint>& old = entry.old_setpoint;
  const bool is_acknowledged = report["result"] == get_name(SetpointResult::kAcknowledged);
  if (is_first && report.contains("old_version")) old = make_setpoint("old_version", "old_value", "old_mode");
  const bool is_newest = is_acknowledged && (!newest || newest->version < report.value("version", std::uint64_t{0}));
  const bool precedes = newest && (is_first || is_newest);
  if (precedes && (!old || newest->version > old->version)) old = newest;
  if (old) report.update({{"old_mode", get_name(old->mode)}, {"old_value", old->value_pu}});
  if (is_newest) newest = make_setpoint("version", "new_value", "new_mode");
}

void AuditService::acknowledge_alarms(json report, const json& acknowledgements) {
  json changes = make_acknowledgement_patch(log_.get_state().get_acknowledgements(), acknowledgements);
  add_report(std::move(report), {{"acknowledgements", std::move(changes)}});
}

void AuditService::change_user(const json& request) {
  json entry = request.at("audit");
  entry["plant_ms"] = to_ms(time_ns_ / kMicrosecond * kMicrosecond);
  peerex::change_user(log_, request, std::move(entry));
  // `peerex user list` reads the files.
  log_.write_lines(kWriteTimeout);
}

void AuditService::send_reply(FileDescriptor socket, std::string packet, std::string failure_message) {
  auto send_result = [socket = std::make_shared<FileDescriptor>(std::move(socket)), packet = std::move(packet),
                      failure_message = std::move(failure_message)](const std::string& error) {
    const bool has_failed = !error.empty() && !failure_message.empty();
    send_control_packet(socket->get(), has_failed ? format_unavailable_reply(failure_message + error) : packet);
  };
  log_.is_replicated() ? send_result("") : log_.call_when_durable(std::move(send_result));
}

bool AuditService::is_revoked(const json& report) const {
  return peerex::is_revoked(log_.get_state(), report.at("user"), report.at("token_hash"));
}

}  // namespace peerex
