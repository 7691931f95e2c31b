#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "config/scenario.h"
#include "history/reader.h"

namespace peerex {

struct HistoryManifest;

/// A finished run whose manifest, scenario and segment indices match their checksums.
class StoredRun {
 public:
  /// Throws EvidenceError.
  explicit StoredRun(const std::filesystem::path& run_directory);
  ~StoredRun();

  [[nodiscard]] const std::filesystem::path& get_directory() const { return directory_; }
  [[nodiscard]] const Scenario& get_scenario() const { return scenario_; }
  [[nodiscard]] const PlantConfig& get_plant() const { return scenario_.plant; }
  [[nodiscard]] const Layout& get_layout() const { return scenario_.plant.layout; }
  [[nodiscard]] const HistoryReader& get_history() const { return history_; }
  /// Its `details` are empty; read_details() returns them as JSON text.
  [[nodiscard]] const RunInfo& get_info() const;
  [[nodiscard]] std::string read_details() const;
  [[nodiscard]] std::string get_digest() const;
  /// The plant time of which the history holds every row.
  [[nodiscard]] TimeInterval get_window() const;

 private:
  std::filesystem::path directory_;
  std::unique_ptr<const HistoryManifest> manifest_;
  Scenario scenario_;
  HistoryReader history_;
};

}  // namespace peerex
