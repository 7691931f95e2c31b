#pragma once

#include "nodes/archive/catalog_exchange.h"
#include "nodes/archive/receive_window.h"
#include "nodes/archive/record_store.h"

namespace peerex {

/// A record whose sensor does not answer for this many of the archive's steps is reported lost.
inline constexpr std::int64_t kSourceTimeoutSteps = 1000;

/// Fetches the records that the catalog lacks, from their sensors or from the other archive.
///
/// Each sensor's records are fetched one at a time, oldest first; in a backlog, the offered ones first. In each round
/// every open transfer gets a credit for an equal share of recorder.dump_rate_mbit_s. O(1) in a step without a record
/// to fetch.
class Collector {
 public:
  Collector(const BootContext& context, Participant& participant, const RecordDisk& disk, Catalog& catalog,
            RecordStore& store, CatalogExchange& exchange);

  /// Queues the record if a source can improve it. Call it whenever its entry or the knowledge of its sources changes.
  void schedule_record(const CatalogRecord& record);
  /// As schedule_record(), for a record that its sensor has just offered.
  void schedule_offered_record(const CatalogRecord& record);
  /// Lets the pending records of `key`'s unsettled trigger start before the peer's catalog is read.
  void schedule_unsettled_trigger(RecordKey key);
  /// Returns whether the peer's catalog is still being read, and has taken too long for new records to wait.
  [[nodiscard]] bool is_catch_up_overdue() const;
  /// Requires a valid key.
  void receive_chunk(const RecordChunk& chunk, ByteView samples, bool is_from_peer);
  void step(std::span<const StorageCompletion> completions);

  /// Call it after that of the store.
  template <typename Archive>
  void serialize(Archive& archive);

 private:
  enum class Source : std::uint8_t { kSensor, kPeer };
  enum class Ending : std::uint8_t { kNone, kUnavailable, kTimeout };

  struct Transfer {
    CatalogRecord* record = nullptr;
    RecordKey key;
    Source source = Source::kSensor;
    Ending ending = Ending::kNone;
    RecordLossReason reason = RecordLossReason::kNone;
    /// A repair that gives way to the sensor's next record.
    bool is_preemptible = false;
    std::int64_t deadline_step = 0;
    RecordStore::JobId job_id = 0;
    /// What a transfer from the peer must result in.
    CatalogEntry expected_entry;

    template <typename Archive>
    void serialize(Archive& archive) {
      archive(key, source, ending, reason, is_preemptible, deadline_step, job_id, expected_entry);
    }
  };

  /// Indexed by Source.
  using RecordQueues = std::array<std::set<RecordKey>, 2>;

  /// The records of one sensor that are waiting or in transfer.
  struct Channel {
    ReceiveWindow window;
    /// When the sensor last sent data, to either archive.
    std::int64_t last_data_step = kNoCycle;
    bool is_flush_queued = false;
    /// Whether the last transfer that was opened was from the sensor.
    bool was_sensor_served = false;
    /// Until this step, repairs come before the sensor's records.
    std::int64_t repair_priority_end_step = 0;
    std::optional<Transfer> transfer;
    RecordQueues queues;
    /// The offered records and those of unsettled triggers. Only these are fetched while a long catalog of the peer is
    /// read. A sensor would report any other record lost, although the peer may have it. Later it has
    /// the offered records of a backlog.
    std::set<RecordKey> priority_keys;
  };

  [[nodiscard]] Channel& get_channel(const RecordKey& key);
  /// Returns the one channel of all sensors that only an earlier plant file had.
  [[nodiscard]] Channel& get_removed_sensor_channel() { return channels_[channels_.size() / 2 - 1]; }
  /// Returns the channel that takes the repairs of `channel` while that repairs, or waits for a silent sensor or for
  /// the end of a capture.
  [[nodiscard]] Channel& get_spare_channel(const Channel& channel);
  [[nodiscard]] std::optional<Source> choose_source(const CatalogRecord& record) const;
  [[nodiscard]] static bool has_backlog(const Channel& channel);
  [[nodiscard]] bool is_rate_limited(const Transfer& repair, std::size_t repair_count) const;
  [[nodiscard]] bool is_capturing(const RecordKey& key) const;
  void start_round();
  void open_channel(Channel& channel, bool may_repair);
  void open_next_transfer(Channel& channel, RecordQueues& queues, Source source);
  void open_first_transfer(Channel& channel, std::set<RecordKey>& queue, Source source);
  void open_transfer(Channel& channel, CatalogRecord& record, Source source);
  void send_credit(Channel& channel);
  /// Frees `channel` without discarding the progress of its repair. Requires an idle spare channel.
  void move_to_spare_channel(Channel& channel);
  void end_transfer(Channel& channel, Ending ending);
  void queue_flush(Channel& channel);
  void flush_channels();
  void commit_transfer(Channel& channel);
  void abort_transfer(Channel& channel);
  void report_queue_unreachable(Channel& channel);
  /// Transfers a sequence of pointers to channels_.
  void transfer_channel_list(auto& archive, auto& channels);

  const Layout& layout_;
  Participant& participant_;
  const RecordDisk& disk_;
  Catalog& catalog_;
  RecordStore& store_;
  CatalogExchange& exchange_;
  unsigned archive_bit_;
  float chunks_per_cycle_;
  float chunk_sample_count_;
  int max_flushes_per_step_;
  std::size_t max_repair_count_;
  Cycle post_trigger_cycles_;
  std::int64_t step_count_ = 0;
  std::int64_t round_step_ = kNever;
  bool was_peer_reachable_ = false;
  std::vector<Channel> channels_;
  /// The channels that this round has yet to credit, and the share of each.
  std::vector<Channel*> round_;
  float round_share_ = 0;
  std::deque<Channel*> flush_queue_;
};

}  // namespace peerex
