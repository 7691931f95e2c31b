#pragma once

#include <map>

#include "cluster/takeover/host_calls.h"
#include "nodes/sensor/spool_format.h"
#include "operator/plant/plant_directory.h"

namespace peerex {

struct SpoolFile {
  static constexpr int kReplica = -1;

  NodeId sensor = 0;
  /// The sensor's slot, or kReplica for a copy in operator/spools/.
  int slot_index = kReplica;
  std::uint64_t capture_id = 0;
  std::uintmax_t size = 0;
};

struct SpoolList {
  std::vector<SpoolFile> files;
  /// False after an error of the disk. A spool that `files` lacks may then not have been freed.
  bool is_complete = true;
};

/// The sensors of the station's host go with the simulator, and their spools must follow them. During a run other hosts
/// keep replicas of those files. The next run's host collects every spool and replica into its sensors' slots.
class SpoolReplication {
 public:
  /// `placement` is the file's. The arguments outlive the object. `calls` need not be constructed yet.
  SpoolReplication(const PlantDirectory& directory, const Layout& layout, const Placement& placement, HostCalls& calls);

  /// Copies what `owner` has spooled in run `run_number` if `adds_replicas`, and removes the replicas of what its
  /// sensors have freed. Throws std::system_error if a write fails.
  void update_replicas(HostId owner, std::uint64_t run_number, bool adds_replicas);
  // While the two collect_ functions run, this host's sensors must not. A file stays where it is if a call fails or its
  // sensor has no free slot. They throw std::system_error.

  /// Moves this host's replicas into its sensors' slots.
  void collect_own_replicas() const;
  /// Copies the files of `host`, which serves run `run_number`, into the slots. That host then removes its spools, and
  /// treats its replicas as those of this run.
  void collect_spools(HostId host, std::uint64_t run_number) const;
  /// Answers the call "access_spools". A simulator's host must not answer before it has collected. Thread-safe.
  [[nodiscard]] nlohmann::json serve_call(const nlohmann::json& call);

 private:
  /// How a replica relates to the simulator's spool of the same capture.
  enum class ReplicaState : std::uint8_t {
    kUnknown,
    kCollected,  ///< The simulator has all its samples, possibly in other segments.
    kPrefix,     ///< Its bytes begin the spool.
    kBetter,     ///< It has samples that the spool lacks.
  };
  using ReplicaStates = std::map<std::filesystem::path, ReplicaState>;

  /// Requires mutex_.
  [[nodiscard]] ReplicaStates& get_replica_states(std::uint64_t run_number);
  [[nodiscard]] std::optional<nlohmann::json> call_host(HostId host, std::uint64_t run_number,
                                                        nlohmann::json call) const;
  /// Returns false if `owner` did not reply.
  bool update_replica(HostId owner, std::uint64_t run_number, const SpoolFile& source, ReplicaState& state) const;
  /// Gives `slot` the content of `source` on `host` if that has more samples. Returns false if `host` did not reply.
  bool collect_spool(HostId host, std::uint64_t run_number, const SpoolFile& source, const SpoolFile& slot) const;
  /// Returns the bytes of `source` on `host` from `offset` on, or nullopt without a reply.
  [[nodiscard]] std::optional<std::string> fetch_file(HostId host, std::uint64_t run_number, const SpoolFile& source,
                                                      std::size_t offset) const;
  [[nodiscard]] SpoolList list_files() const;
  /// Returns the slot that has the capture of `file`, or else a free one with a size of 0. An unreadable one is
  /// neither.
  [[nodiscard]] std::optional<SpoolFile> find_slot(const SpoolFile& file) const;
  /// `file` is a result of inspect_file().
  [[nodiscard]] SpoolContent read_spool(const SpoolFile& file) const;
  /// Sets the capture_id and size of `file`. The size is 0 if it is absent or has no valid header. Returns nullopt if
  /// it cannot be read.
  [[nodiscard]] std::optional<SpoolFile> inspect_file(SpoolFile file) const;
  [[nodiscard]] std::filesystem::path get_path(const SpoolFile& file) const;

  const PlantDirectory& directory_;
  const Layout& layout_;
  HostCalls& calls_;
  std::vector<NodeId> sensors_;
  /// Guards the members below it.
  std::mutex mutex_;
  std::uint64_t replicated_run_ = 0;
  /// Of that run. Only a replica that is kCollected or kPrefix goes with its spool. Any other may be the only copy, and
  /// stays until a run has collected it.
  ReplicaStates replica_states_;
};

}  // namespace peerex
