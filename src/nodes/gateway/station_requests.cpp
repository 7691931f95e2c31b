#include "nodes/gateway/station_requests.h"

#include <algorithm>

#include "nodes/messages/setpoint_messages.h"

namespace peerex {
namespace {

bool is_part(const ClientRequest& request) { return is_station_mode(request.mode) && has_request_id(request.kind); }

std::uint64_t hash_request(const ClientRequest& request) {
  return mix_bits(request.request_key) ^ hash_content(request.mode, request.value_pu);
}

}  // namespace

void StationRequests::add_part(const ClientRequest& request, bool may_be_bound) {
  if (is_part(request)) requests_[hash_request(request)].pending_lookups[request.attempt_id] = may_be_bound;
}

void StationRequests::remove_part(const ClientRequest& request) {
  if (find_parts(request) == nullptr) return;
  const auto parts = requests_.find(hash_request(request));
  parts->second.pending_lookups.erase(request.attempt_id);
  if (parts->second.pending_lookups.empty()) requests_.erase(parts);
}

void StationRequests::finish_lookup(const ClientRequest& request) {
  if (find_parts(request) != nullptr) requests_[hash_request(request)].pending_lookups[request.attempt_id] = false;
}

bool StationRequests::is_lookup_pending(const ClientRequest& request) const {
  const Parts* const parts = find_parts(request);
  return parts != nullptr && std::ranges::any_of(parts->pending_lookups, [](const auto& part) { return part.second; });
}

bool StationRequests::needs_lookup(const ClientRequest& request) const {
  const Parts* const parts = find_parts(request);
  return parts != nullptr && parts->pending_lookups.at(request.attempt_id);
}

void StationRequests::cancel_parts(const ClientRequest& request, ReplyReason reason) {
  if (find_parts(request) != nullptr) requests_[hash_request(request)].cancellation_reason = reason;
}

ReplyReason StationRequests::get_cancellation_reason(const ClientRequest& request) const {
  const Parts* const parts = find_parts(request);
  return parts != nullptr ? parts->cancellation_reason : ReplyReason::kNone;
}

const StationRequests::Parts* StationRequests::find_parts(const ClientRequest& request) const {
  if (!is_part(request)) return nullptr;
  const auto parts = requests_.find(hash_request(request));
  return parts != requests_.end() && parts->second.pending_lookups.contains(request.attempt_id) ? &parts->second
                                                                                                : nullptr;
}

}  // namespace peerex
