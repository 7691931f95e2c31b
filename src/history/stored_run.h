#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "config/scenario.h"
#include "history/reader.h"
#include "history/run_details.h"

namespace peerex {

struct HistoryManifest;

/// What to do with the recoverable history of a run that was killed.
enum class UnfinishedRun : std::uint8_t { kRefuse, kRecover };

/// A finished run whose manifest, scenario and segment indices match their checksums, or a recovered run.
class StoredRun {
 public:
  /// Throws EvidenceError.
  explicit StoredRun(const std::filesystem::path& run_directory, UnfinishedRun policy = UnfinishedRun::kRefuse);
  ~StoredRun();

  [[nodiscard]] const std::filesystem::path& get_directory() const { return directory_; }
  /// A recovered run has rows and a scenario, but no digest or details, and supports no verdict.
  [[nodiscard]] bool is_recovered() const { return is_recovered_; }
  /// For each damaged file of a recovered run, a message with its path, the cause and what is missing.
  [[nodiscard]] const std::vector<std::string>& get_damage() const { return damage_; }
  [[nodiscard]] const Scenario& get_scenario() const { return scenario_; }
  [[nodiscard]] const PlantConfig& get_plant() const { return scenario_.plant; }
  [[nodiscard]] const Layout& get_layout() const { return scenario_.plant.layout; }
  [[nodiscard]] const HistoryReader& get_history() const { return *history_; }
  /// Its `details` are empty; read_details() returns them as JSON text.
  [[nodiscard]] const RunInfo& get_info() const;
  [[nodiscard]] RunDetails read_details() const;
  [[nodiscard]] std::string get_digest() const;
  /// The plant time of which the history holds every row.
  [[nodiscard]] TimeInterval get_window() const;
  /// False for a history of format version 1.
  [[nodiscard]] bool has_regulator_snapshots() const { return history_->get_format_version() > 1; }

 private:
  void recover_run();

  std::filesystem::path directory_;
  bool is_recovered_;
  std::vector<std::string> damage_;
  std::unique_ptr<HistoryManifest> manifest_;
  Scenario scenario_;
  std::unique_ptr<const HistoryReader> history_;
};

}  // namespace peerex
