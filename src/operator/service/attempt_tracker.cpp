#include "operator/service/attempt_tracker.h"

#include <ranges>

#include "core/random.h"
#include "operator/plant/control_socket.h"

namespace peerex {
namespace {

using nlohmann::json;

/// More than the gateways can have in progress. Only the attempts of a gateway that has ended stay this long.
constexpr std::size_t kMaxAttemptCount = 4096;

}  // namespace

void AttemptTracker::add_attempt(const json& report, NodeId gateway, UnitId unit, const std::string& request_id) {
  const std::scoped_lock lock(mutex_);
  const auto [position, is_new] = numbers_.try_emplace(report.at("key"), attempt_count_);
  unread_parts_.push_back({position->second, derive_seed(0, request_id), gateway, unit});
  if (!is_new) return;
  const bool is_for_station = !report.contains("unit");
  attempts_[attempt_count_++] = {position->first, format_json(report), is_for_station ? unit_count_ : 1,
                                 is_for_station};
  if (attempts_.size() > kMaxAttemptCount) remove_attempt(attempts_.begin()->first);
}

void AttemptTracker::add_request(NodeId gateway, const ClientRequest& request) {
  if (request.kind == AttemptKind::kRead || is_notice(request.kind)) return;
  const std::scoped_lock lock(mutex_);
  // A crash of the gateway can have discarded an older attempt with the same id.
  const auto part = std::ranges::find_if(std::views::reverse(unread_parts_), [&](const Part& candidate) {
    return candidate.request_key == request.request_key && candidate.gateway == gateway &&
           candidate.unit == request.unit;
  });
  if (part == unread_parts_.rend()) return;
  read_parts_[request.attempt_id] = {part->number, {.value_pu = request.value_pu, .mode = request.mode}};
  unread_parts_.erase(std::prev(part.base()));
}

void AttemptTracker::add_reply(const ClientReply& reply) {
  const std::scoped_lock lock(mutex_);
  const auto part = read_parts_.extract(reply.attempt_id);
  if (part.empty()) return;
  const bool is_acknowledged = reply.result == SetpointResult::kAcknowledged;
  if (!is_acknowledged && reply.reason != ReplyReason::kNotParticipating) return;
  auto& [number, setpoint] = part.mapped();
  Attempt& attempt = attempts_.at(number);
  setpoint.version = reply.version;
  if (is_acknowledged && attempt.is_for_station) station_setpoints_.emplace_back(reply.unit, setpoint);
  if (is_acknowledged) attempt.version = std::max(attempt.version, reply.version);
  if (--attempt.open_part_count == 0) acknowledged_numbers_.push_back(number);
}

std::vector<json> AttemptTracker::take_acknowledged_reports() {
  const std::scoped_lock lock(mutex_);
  std::ranges::sort(acknowledged_numbers_);
  std::vector<json> reports;
  for (const std::uint64_t number : std::exchange(acknowledged_numbers_, {})) {
    Attempt& attempt = attempts_.at(number);
    json report = json::parse(attempt.report);
    // Joint control that no unit is in has ended already.
    if (attempt.version == 0 && (report.contains("unit") || report["new_mode"] != get_name(StationMode::kOff)))
      continue;
    report["result"] = get_name(SetpointResult::kAcknowledged);
    if (report.contains("unit")) report["version"] = attempt.version;
    attempt.report = format_json(report);
    reports.push_back(std::move(report));
  }
  return reports;
}

std::vector<std::pair<UnitId, Setpoint>> AttemptTracker::take_station_setpoints() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(station_setpoints_, {});
}

bool AttemptTracker::finish_attempt(const json& report) {
  const std::scoped_lock lock(mutex_);
  const auto position = numbers_.find(report.at("key"));
  if (position == numbers_.end()) return false;
  const bool is_repetition = attempts_.at(position->second).report == format_json(report);
  remove_attempt(position->second);
  return is_repetition;
}

void AttemptTracker::remove_attempt(std::uint64_t number) {
  numbers_.erase(attempts_.at(number).key);
  attempts_.erase(number);
  std::erase_if(unread_parts_, [&](const Part& part) { return part.number == number; });
  std::erase_if(read_parts_, [&](const auto& part) { return part.second.number == number; });
  std::erase(acknowledged_numbers_, number);
}

}  // namespace peerex
