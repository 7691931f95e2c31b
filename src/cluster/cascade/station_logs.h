#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "cluster/link/placement.h"

namespace peerex {

using LogPayload = std::string;

struct LogEntry {
  int station = 0;
  std::int64_t index = 0;
  bool is_final = false;
  LogPayload payload;
};

struct LogMessage {
  std::vector<LogEntry> entries;
  /// The hosts from which the sender accepts nothing any more.
  std::set<HostId> excluded_hosts;
  /// The sender knows the end of every log.
  bool is_complete = false;
};

/// One host's replica of every station's log, which has an entry for each round and then a final one. It does no I/O,
/// and requires reliable ordered messages between each pair of hosts.
///
/// A host that excludes another tells the remaining hosts, which exclude it too, and each forwards the last entries
/// that it holds of the excluded stations. Those logs end once all remaining hosts have done so. Hosts that never
/// exclude each other therefore take identical rounds, whichever other hosts fail, and whenever.
class StationLogs {
 public:
  using SendFunction = std::function<void(const std::set<HostId>& receivers, const LogMessage&)>;

  /// `station_hosts` is indexed by station.
  StationLogs(const std::vector<HostId>& station_hosts, HostId self, SendFunction send);

  /// Requires a station of this host whose log has not ended. A station may append entry k once round k - 2 is taken.
  void append_entry(int station, bool is_final, LogPayload payload);
  void receive_message(HostId sender, const LogMessage& message);
  void exclude_hosts(const std::set<HostId>& hosts);
  /// Returns the next round's entries, without those of logs that ended earlier. Returns none if the round is
  /// incomplete, or if this host's logs have ended.
  [[nodiscard]] std::vector<LogEntry> take_round();

  /// The other hosts that are not excluded.
  [[nodiscard]] const std::set<HostId>& get_members() const { return members_; }
  /// True once every log has ended and no member can need this host any more.
  [[nodiscard]] bool is_finished() const;
  [[nodiscard]] bool has_ended(int station) const { return logs_[station].has_ended; }
  [[nodiscard]] std::int64_t get_round_count(int station) const { return logs_[station].round_count; }
  /// Returns nullopt if the log ended by the exclusion of its host.
  [[nodiscard]] const std::optional<LogPayload>& get_final_payload(int station) const {
    return logs_[station].final_payload;
  }

 private:
  struct Log {
    HostId host = 0;
    std::map<std::int64_t, LogEntry> recent_entries;
    std::int64_t round_count = 0;
    std::optional<LogPayload> final_payload;
    bool has_ended = false;
  };

  void store_entry(const LogEntry& entry);
  void decide_ends();

  HostId self_;
  SendFunction send_;
  std::vector<Log> logs_;
  std::int64_t next_round_ = 0;
  std::set<HostId> members_;
  std::set<HostId> excluded_hosts_;
  bool is_complete_ = false;
  /// From each member's newest message.
  std::map<HostId, std::set<HostId>> reported_exclusions_;
  std::set<HostId> complete_hosts_;
};

}  // namespace peerex
