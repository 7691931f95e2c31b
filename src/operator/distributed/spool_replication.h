#pragma once

#include <map>
#include <set>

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
  /// Of the first segment, where it may be only proposed.
  Cycle trigger_cycle = 0;

  [[nodiscard]] SpoolFile get_replica() const { return {.sensor = sensor, .capture_id = capture_id}; }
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
  /// For a sensor and a trigger's cycle, the number of archives that have the complete record.
  using CopyCounts = std::map<std::pair<NodeId, Cycle>, int>;

  /// `placement` is the file's. The arguments outlive the object. `calls` need not be constructed yet.
  SpoolReplication(const PlantDirectory& directory, const Layout& layout, const Placement& placement, HostCalls& calls);

  /// Copies what `owner` has spooled in run `run_number` if `adds_replicas`, and removes the replicas of what its
  /// sensors have freed. Throws std::system_error if a write fails.
  void update_replicas(HostId owner, std::uint64_t run_number, bool adds_replicas);
  /// Stores `segment`, which follows the first `offset` bytes of this host's `file`, in the replica on `host`. Returns
  /// whether that is durable. Thread-safe.
  [[nodiscard]] bool send_segment(HostId host, std::uint64_t run_number, const SpoolFile& file, std::size_t offset,
                                  const std::string& segment) const;
  /// Fills the slots of this host's sensors, which must not be running, from its replicas and the files of `hosts`.
  /// Those serve run `run_number`; they then remove their spools, and treat their replicas as those of this run. A file
  /// stays where it is if a call fails or select_captures() omits it. Throws std::system_error.
  void collect_spools(const std::vector<HostId>& hosts, std::uint64_t run_number,
                      const std::function<CopyCounts()>& count_copies) const;
  /// Answers the call "access_spools". A simulator's host must not answer before it has collected. A list includes
  /// `pending_replicas`. Thread-safe.
  [[nodiscard]] nlohmann::json serve_call(const nlohmann::json& call, const std::vector<SpoolFile>& pending_replicas);

  [[nodiscard]] bool has_sensor(NodeId node) const { return std::ranges::count(sensors_, node) > 0; }
  /// Returns nullopt unless the node's file `name` is a spool that follows the simulator.
  [[nodiscard]] std::optional<SpoolFile> parse_spool_name(NodeId node, std::string_view name) const;

 private:
  /// How a replica relates to the simulator's spool of the same capture.
  enum class ReplicaState : std::uint8_t {
    kUnknown,
    kCollected,  ///< The simulator has all its samples, possibly in other segments.
    kPrefix,     ///< Its bytes begin the spool.
    kBetter,     ///< It has samples that the spool lacks.
  };
  /// By capture id.
  using ReplicaStates = std::map<std::uint64_t, ReplicaState>;
  /// A sensor and a capture id.
  using CaptureKey = std::pair<NodeId, std::uint64_t>;

  struct SensorReplicas {
    /// Guards the other members and the replicas' files.
    std::mutex mutex;
    std::uint64_t run_number = 0;
    /// Of that run. Only a replica that is kCollected or kPrefix goes with its spool. Any other may be the only copy,
    /// and stays until a run has collected it.
    ReplicaStates states;

    [[nodiscard]] ReplicaStates& get_states(std::uint64_t current_run_number);
  };

  /// Selects as many captures of each sensor as it has slots: those that the fewest archives have, and then the newest.
  /// A host that was absent can hold files that their sensor has long freed.
  [[nodiscard]] static std::set<CaptureKey> select_captures(const std::vector<std::vector<SpoolFile>>& lists,
                                                            const std::function<CopyCounts()>& count_copies);
  /// Turns a spool of this host into a replica.
  void free_slot(const SpoolFile& slot) const;
  void collect_own_replicas(const std::vector<SpoolFile>& files) const;
  void collect_remote_files(HostId host, std::uint64_t run_number, const std::vector<SpoolFile>& files) const;
  [[nodiscard]] std::optional<nlohmann::json> call_host(HostId host, std::uint64_t run_number,
                                                        nlohmann::json call) const;
  /// Returns false if `owner` did not reply.
  bool update_replica(HostId owner, std::uint64_t run_number, const SpoolFile& source);
  /// Returns false if the replica lacks the segments before that of `call`.
  bool append_segment(const nlohmann::json& call);
  /// Replaces what follows the first `offset` bytes of `stored_content`, the replica of `source`, unless that loses
  /// samples. Returns false if `suffix` has no valid segment.
  bool store_replica(const SpoolFile& source, const std::string& stored_content, std::size_t offset,
                     const std::string& suffix, ReplicaState& state) const;
  [[nodiscard]] std::string read_replica(const SpoolFile& source) const;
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
  /// Sets the capture_id, trigger_cycle and size of `file`. The size is 0 if it is absent or has no valid header.
  /// Returns nullopt if it cannot be read.
  [[nodiscard]] std::optional<SpoolFile> inspect_file(SpoolFile file) const;
  [[nodiscard]] std::filesystem::path get_path(const SpoolFile& file) const;

  const PlantDirectory& directory_;
  const Layout& layout_;
  HostCalls& calls_;
  std::vector<NodeId> sensors_;
  /// Its keys are constant.
  std::map<NodeId, SensorReplicas> replicas_;
  /// Only one whole spool is sent at a time, so that it fits into a session's send queue.
  mutable std::mutex resend_mutex_;
};

}  // namespace peerex
