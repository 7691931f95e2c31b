#pragma once

#include <functional>
#include <optional>
#include <string_view>

#include "history/stored_run.h"

namespace peerex {

enum class HistoryTable : std::uint8_t {
  kBridges,
  kControllers,
  kMachines,
  kSetpoints,
  kRecords,
  kDeliveries,
  kEvents,
  kAlarms,
  kDeliveryFailures,
  kDiscovery,
  kRegulators,
};
constexpr auto get_enum_names(HistoryTable) {
  return make_names("bridges", "controllers", "machines", "setpoints", "records", "deliveries", "events", "alarms",
                    "delivery_failures", "discovery", "regulators");
}

/// A row is exported if it concerns both `unit` and `node`. In a table of units, `node` selects its unit.
struct ExportFilter {
  std::optional<UnitId> unit;
  std::optional<NodeId> node;
  TimeInterval window;
};

using TextSink = std::function<void(std::string_view)>;

/// Passes one table as CSV to `sink`, in pieces of bounded size. Throws EvidenceError if a row that it reads is
/// damaged. For the table of records, returns a message about each damaged copy.
std::vector<std::string> export_table(const StoredRun& run, HistoryTable table, const ExportFilter& filter,
                                      int job_count, const TextSink& sink);

}  // namespace peerex
