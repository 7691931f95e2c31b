#pragma once

#include <fmt/core.h>

#include <map>
#include <string_view>
#include <tuple>

#include "checker/evidence/station_evidence.h"
#include "checker/result.h"

namespace peerex {

/// One testable statement of a promise.
struct Clause {
  std::string_view name;
  /// It must hold beyond the premise too.
  bool is_safety = false;
  /// Nothing that the plant does can end the breach, so it does not count against recovery.
  bool is_irreparable = false;
};

/// One failed check.
struct Breach {
  Clause clause;
  /// kNoNode for the whole unit.
  NodeId node = kNoNode;
  TimeInterval interval;
  bool is_beyond_premise = false;
};

/// Counts the checks of one promise for one unit, merges consecutive breaches into violations, and keeps the verdict
/// current. The cap on violations never changes the verdict or a count.
class PromiseLog {
 public:
  static constexpr int kMaxViolationsPerClause = 8;

  /// `result` outlives the log. `unit` is kNoUnit for the gateways and archives.
  PromiseLog(const StationEvidence& station, UnitId unit, PromiseResult& result)
      : station_(station), unit_(unit), result_(result) {}

  /// While muted, the log ignores checks, values and breaches: an earlier check has judged those rows.
  void set_muted(bool is_muted) { is_muted_ = is_muted; }
  [[nodiscard]] bool is_muted() const { return is_muted_; }

  void add_checks(std::int64_t count) {
    if (is_muted_) return;
    result_.check_count += count;
    if (count > 0) result_.verdict = std::max(result_.verdict, Verdict::kPass);
  }

  /// Records how close a judged value came to its limit. It changes no verdict.
  template <typename Value>
  void add_value(std::string_view quantity, Value value, Value limit) {
    if (!is_muted_) result_.add_value({quantity, static_cast<double>(value), static_cast<double>(limit)});
  }

  /// Formats the message only if the breach starts a listed violation.
  template <typename... Arguments>
  void add_breach(const Breach& breach, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (is_muted_) return;
    if (Violation* const violation = merge_breach(breach)) {
      violation->message = fmt::format(format, std::forward<Arguments>(arguments)...);
    }
  }

  /// States that the run ended before the unit's promise could be judged.
  void add_open_question(std::string message) {
    result_.open_questions.push_back({get_unit_name(unit_), std::move(message)});
    result_.verdict = std::max(result_.verdict, Verdict::kUndecided);
  }

 private:
  struct Series {
    int violation_count = 0;
    std::size_t last_index = 0;
  };

  Violation* merge_breach(const Breach& breach);

  const StationEvidence& station_;
  UnitId unit_;
  PromiseResult& result_;
  bool is_muted_ = false;
  std::map<std::tuple<NodeId, bool, std::string_view>, Series> series_;
};

/// Raises `maximum` to `value` if that is larger or is the first value. Calls get_node_name() only then.
template <typename NameFunction>
void raise_maximum(Maximum& maximum, double value, TimeNs time_ns, NameFunction&& get_node_name) {
  if (value > maximum.value || maximum.node.empty()) [[unlikely]] {
    maximum = {value, get_node_name(), time_ns};
  }
}

}  // namespace peerex
