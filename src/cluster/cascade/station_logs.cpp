#include "cluster/cascade/station_logs.h"

#include <algorithm>

namespace peerex {
namespace {

/// Entry k exists only if every running station has appended entry k - 2, and so has taken round k - 4. Four entries
/// and a final one would therefore suffice.
constexpr std::size_t kRetainedEntryCount = 8;

}  // namespace

StationLogs::StationLogs(const std::vector<HostId>& station_hosts, HostId self, SendFunction send)
    : self_(self), send_(std::move(send)), members_(station_hosts.begin(), station_hosts.end()) {
  members_.erase(self);
  for (const HostId host : station_hosts) logs_.push_back({host});
}

void StationLogs::append_entry(int station, bool is_final, LogPayload payload) {
  const LogMessage message{{{station, logs_[station].round_count, is_final, std::move(payload)}}, excluded_hosts_};
  send_(members_, message);
  store_entry(message.entries.front());
  decide_ends();
}

void StationLogs::receive_message(HostId sender, const LogMessage& message) {
  if (!members_.contains(sender)) return;
  // A host that receives nothing excludes all others, which must not then exclude each other.
  if (message.excluded_hosts.contains(self_)) return exclude_hosts({sender});
  for (const LogEntry& entry : message.entries) store_entry(entry);
  reported_exclusions_[sender] = message.excluded_hosts;
  if (message.is_complete) complete_hosts_.insert(sender);
  exclude_hosts(message.excluded_hosts);
}

void StationLogs::exclude_hosts(const std::set<HostId>& hosts) {
  if (!std::ranges::includes(excluded_hosts_, hosts)) {
    excluded_hosts_.insert(hosts.begin(), hosts.end());
    LogMessage message{{}, excluded_hosts_, is_complete_};
    for (const Log& log : logs_) {
      if (!excluded_hosts_.contains(log.host)) continue;
      for (const auto& [index, entry] : log.recent_entries) message.entries.push_back(entry);
    }
    // The excluded hosts get the message too, in case they are still running.
    send_(members_, message);
    for (const HostId host : hosts) members_.erase(host);
  }
  decide_ends();
}

std::vector<LogEntry> StationLogs::take_round() {
  if (std::ranges::none_of(logs_, [&](const Log& log) { return log.host == self_ && !log.has_ended; })) return {};
  std::vector<LogEntry> entries;
  for (const Log& log : logs_) {
    if (next_round_ < log.round_count) {
      entries.push_back(log.recent_entries.at(next_round_));
    } else if (!log.has_ended) {
      return {};
    }
  }
  ++next_round_;
  return entries;
}

bool StationLogs::is_finished() const { return is_complete_ && std::ranges::includes(complete_hosts_, members_); }

void StationLogs::store_entry(const LogEntry& entry) {
  Log& log = logs_.at(entry.station);
  if (log.has_ended) return;
  log.recent_entries.emplace(entry.index, entry);
  if (log.recent_entries.size() > kRetainedEntryCount) log.recent_entries.erase(log.recent_entries.begin());
  log.round_count = std::max(log.round_count, entry.is_final ? entry.index : entry.index + 1);
  if (entry.is_final) log.final_payload = entry.payload;
  log.has_ended = entry.is_final;
}

void StationLogs::decide_ends() {
  if (std::ranges::all_of(members_, [&](HostId host) { return reported_exclusions_[host] == excluded_hosts_; })) {
    for (Log& log : logs_) log.has_ended |= excluded_hosts_.contains(log.host);
  }
  if (is_complete_ || !std::ranges::all_of(logs_, &Log::has_ended)) return;
  is_complete_ = true;
  send_(members_, {{}, excluded_hosts_, true});
}

}  // namespace peerex
