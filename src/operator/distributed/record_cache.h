#pragma once

#include "cluster/takeover/host_calls.h"
#include "operator/plant/plant_directory.h"

namespace peerex {

/// Copies files of the archives on other hosts to the same paths on this one, where its gateway and its checker read
/// them. It copies only what they ask for. Thread-safe.
class RecordCache {
 public:
  /// The arguments outlive the cache. `calls` need not be constructed yet.
  RecordCache(const PlantDirectory& directory, const Layout& layout, const Placement& placement, HostId self,
              HostCalls& calls);

  /// Copies each archive's index, the list of unarchived records from `owner`, and the complete record `name` unless
  /// that is empty. Returns false if an archive's host did not answer.
  bool fetch_for_gateway(const std::string& name, HostId owner);
  /// Copies the complete records whose trigger is at `first_cycle` or later, and marks each archive for which that
  /// fails.
  void fetch_for_checker(Cycle first_cycle);

  /// Answers another host's "read_file". Throws unless the file is a record or an index of this host.
  [[nodiscard]] nlohmann::json serve_file(const nlohmann::json& request) const;

 private:
  using RecordFilter = std::function<bool(const std::string& name, Cycle trigger_cycle)>;
  enum class FetchResult : std::uint8_t { kCopied, kMissing, kNoReply };

  struct Archive {
    HostId host = 0;
    /// Relative to the plant's directory.
    std::filesystem::path path;
  };

  /// Returns false if the archive's host did not answer or has no index.
  bool fetch_archive(const Archive& archive, const RecordFilter& is_selected);
  FetchResult fetch_file(HostId host, const std::filesystem::path& path);

  const PlantDirectory& directory_;
  /// See get_widest_layout().
  Layout layout_;
  HostId self_;
  HostCalls& calls_;
  std::vector<Archive> archives_;
  /// Serialises the changes of files.
  std::mutex mutex_;
};

}  // namespace peerex
