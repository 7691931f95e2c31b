#pragma once

#include <map>
#include <set>
#include <tuple>

#include "checker/result.h"
#include "config/scenario.h"
#include "core/temporary_directory.h"
#include "history/stream.h"
#include "history/writer.h"

namespace peerex {

/// The history of an ideal plant, made without any node or simulator code, which a test edits row by row.
///
/// The scenario's events get their rows. A crashed or paused node has no rows; a controller is then declared dead after
/// 15 ms, and is joining for 4 ms when it returns. Events have no other effect. Times are in milliseconds.
class SyntheticRun {
 public:
  /// `scenario_text` is TOML. One unit and 400 ms apply unless `overrides` set them.
  explicit SyntheticRun(std::string_view scenario_text = "", const std::vector<std::string>& overrides = {});

  [[nodiscard]] const std::filesystem::path& get_directory() const { return directory_.get_path(); }
  /// Returns the id of a node or a unit, or 0 for an empty name.
  [[nodiscard]] std::uint16_t get_id(std::string_view name) const;

  template <typename Row>
  void add_row(std::string_view source, double time_ms, const Row& row) {
    get_rows<Row>(get_id(source)).push_back({from_ms(time_ms), row});
  }

  /// Calls edit(row) or edit(time_ns, row) for each row of `source` in [start_ms, end_ms).
  template <typename Row>
  void edit_rows(std::string_view source, double start_ms, double end_ms, auto edit) {
    for (auto& [time_ns, row] : get_rows<Row>(get_id(source))) {
      if (time_ns < from_ms(start_ms) || time_ns >= from_ms(end_ms)) continue;
      if constexpr (std::is_invocable_v<decltype(edit), Row&>) {
        edit(row);
      } else {
        edit(time_ns, row);
      }
    }
  }

  template <typename Row>
  void erase_rows(std::string_view source, double start_ms, double end_ms) {
    const TimeInterval interval{from_ms(start_ms), from_ms(end_ms)};
    std::erase_if(get_rows<Row>(get_id(source)),
                  [&](const Timed<Row>& timed) { return interval.contains(timed.time_ns); });
  }

  void set_joining(std::string_view controller, double start_ms, double end_ms);
  /// Makes the bridge repeat its last command, without an alarm.
  void set_holding(std::string_view bridge, double start_ms, double end_ms);
  void add_alarm(std::string_view observer, Alarm alarm, std::string_view subject, double start_ms, double end_ms);
  /// Adds the failure row and counts it in its cycle's summary.
  void add_delivery_failure(std::string_view sender, std::string_view receiver, double time_ms,
                            std::uint32_t latency_ns = DeliveryFailure::kLost);
  /// Adds a request for u01 to gateway1, and its reply 6 ms later.
  void add_request(std::string_view request_id, double sent_ms, double value_pu, SetpointResult result,
                   std::uint64_t version);
  /// Sets the target of one controller or, for an empty name, of all those of u01, from `start_ms` on.
  void set_target(std::string_view controller, double start_ms, std::uint64_t version, double value_pu);
  /// Adds the archive's report of a complete record, and writes the files.
  void add_complete_record(std::string_view archive, std::string_view sensor, Cycle trigger_cycle, double time_ms);
  void add_lost_record(std::string_view sensor, Cycle trigger_cycle, double time_ms, RecordLossReason reason);

  /// Writes the run directory and returns the digest. `details_json` becomes RunInfo::details.
  std::string write_run(const HistoryOptions& options = {}, std::string_view details_json = "{}");
  void set_runtime(std::string runtime) { runtime_ = std::move(runtime); }
  [[nodiscard]] CheckResult write_and_check();

 private:
  template <typename Row>
  using Streams = std::map<int, std::vector<Timed<Row>>>;

  template <typename Row>
  std::vector<Timed<Row>>& get_rows(int source) {
    return std::get<Streams<Row>>(streams_)[source];
  }
  void add_unit_rows(UnitId unit);
  void add_event(std::uint32_t event_index);
  /// Returns the index of the first sample at or after the start of the unit's cycle.
  [[nodiscard]] std::int64_t get_sample_index(UnitId unit, Cycle cycle) const;

  TemporaryDirectory directory_;
  Scenario scenario_;
  std::string runtime_ = "inprocess";
  boost::mp11::mp_rename<boost::mp11::mp_transform<Streams, RowTypes>, std::tuple> streams_;
};

/// Returns "PROMISE CLAUSE VERDICT" for each kind of violation, or the evidence error.
[[nodiscard]] std::set<std::string> list_violations(const CheckResult& result);

}  // namespace peerex
