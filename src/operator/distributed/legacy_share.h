#pragma once

#include <mutex>
#include <thread>

#include "cluster/membership/host_calls.h"
#include "operator/distributed/host_directory.h"
#include "operator/distributed/run_start.h"

namespace peerex {

/// The host's directory has data that is no part of the plant which the other hosts run.
struct ForeignShareError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// The nodes' disks from which a run starts, and how their last run ended.
struct RunSource {
  PlantDirectory directory;
  RunEnd end;
  /// Some files are damaged, and a host that may have had them was declared lost.
  bool has_gap = false;
};

/// The data that a host has from before the plant's first replicated run: its share of the disks, as release 0.3.0 and
/// earlier left it, or a whole plant that was restored into its directory. The host keeps and serves it unchanged until
/// a run has ended, so any number of executors can collect it.
class LegacyShare {
 public:
  /// Serves the share to the other hosts. The arguments outlive the object.
  LegacyShare(const HostDirectory& host, HostNetwork& network);

  /// On the executor, before the first run: joins the data of all hosts in a temporary directory. Returns nullopt if a
  /// host does not answer. Throws InputError if the hosts have different plants.
  [[nodiscard]] std::optional<RunSource> collect_shares();
  /// Call it before the checkpoint in `store` replaces the directory's files. Throws ForeignShareError if its plant
  /// has not got this share.
  void preserve_share(const CheckpointStore& store);
  /// Returns whether preserve_share() has been called, and no run has ended since.
  [[nodiscard]] bool is_preserved() const;
  /// Call it whenever a replica starts. Deletes what only earlier releases used, and the result of collect_shares().
  void remove_files() const;
  /// Call it when a run has ended.
  void remove_preserved_share();

  // For a run that no build can continue; see has_repaired_inputs().

  /// Makes the nodes' present disks this host's share. Returns false if that has been done before.
  bool offer_interrupted_run();
  /// On the executor: returns a copy of the disks that have come furthest, once each of `hosts` has offered its own.
  [[nodiscard]] std::optional<PlantDirectory> collect_interrupted_run(const HostSet& hosts);

 private:
  /// An empty `path` asks for the list of the share's files.
  struct Request {
    std::string path;
    std::uint64_t offset = 0;
  };
  using FileLists = std::map<HostId, std::vector<std::string>>;

  /// Both require mutex_.
  [[nodiscard]] PlantDirectory get_share() const;
  [[nodiscard]] std::vector<std::string> list_files() const;
  [[nodiscard]] StateBytes serve_call(ByteView message) const;
  /// Returns a function that gives the reply of `host`, or false if there is none.
  [[nodiscard]] auto connect_to_host(HostId host) const;
  [[nodiscard]] std::optional<FileLists> fetch_lists(const HostSet& hosts) const;
  [[nodiscard]] std::optional<std::map<HostId, PlantDirectory>> fetch_shares(const FileLists& lists) const;

  const HostDirectory& host_;
  HostNetwork& network_;
  /// Held while the share is read, and while it moves.
  mutable std::mutex mutex_;
  std::jthread thread_;
};

}  // namespace peerex
