#pragma once

#include <deque>
#include <string_view>
#include <vector>

#include "core/bytes.h"
#include "core/identifiers.h"
#include "core/random.h"

namespace peerex {

/// In each gateway's directory. docs/formats.md gives the layout.
inline constexpr std::string_view kRequestIdLogPath = "request_ids.store";

/// What a gateway knows of one request id. It has the same layout in memory, in the file and in frames.
struct RequestIdRecord {
  static constexpr std::uint8_t kFormatVersion = 1;
  /// An attempt has been queued, and so can have a binding.
  static constexpr std::uint8_t kQueued = 1;
  /// An attempt was answered `unknown`.
  static constexpr std::uint8_t kUnknown = 2;

  /// make_record_key().
  std::uint64_t key = 0;
  /// No binding of the id has a lower version, and each setpoint that was requested after an attempt has a higher one.
  std::uint64_t version = 0;
  /// Orders the records of both gateways by age. It decides only which ones a full log keeps.
  std::uint64_t sequence = 0;
  /// The record's position in the log, divided by the capacity.
  std::uint16_t wrap_count = 0;
  std::uint8_t flags = 0;
  /// 0 in a vacant slot.
  std::uint8_t format_version = 0;
  /// CRC32C of the bytes before it.
  std::uint32_t checksum = 0;

  [[nodiscard]] std::uint32_t compute_checksum() const;
  [[nodiscard]] bool is_valid() const { return format_version == kFormatVersion && checksum == compute_checksum(); }
};
static_assert(sizeof(RequestIdRecord) == 32, "a record must lie within one sector");

[[nodiscard]] constexpr std::uint64_t make_record_key(UnitId unit, std::uint64_t request_key) {
  return request_key + mix_bits(unit);
}

/// The newest records of a plant's request ids, as a ring buffer. A record has a *position*, which counts from 0, and
/// lies in slot position mod capacity. A change of an id appends a record. Memory grows to 36 bytes for each slot.
///
/// Copied records arrive out of their order of age. So a full log replaces only a record that is outdated or among the
/// oldest eighth by sequence. Any other keeps its slot, and gets that slot's next position.
class RequestIdLog {
 public:
  /// Seven eighths of it exceed the 1,728,000 ids of 24 hours at 20 requests a second.
  static constexpr std::size_t kCapacity = std::size_t{1} << 21;

  /// Loads the intact records of `file`, which may have any content.
  explicit RequestIdLog(ByteView file = {}, std::size_t capacity = kCapacity);

  /// Returns the newest record of `key`, or nullptr. A full log compares 32 records on average.
  [[nodiscard]] const RequestIdRecord* find_record(std::uint64_t key) const;
  /// Adds the `flags` to those of `key`, and lowers its version to `version`. A new record's sequence is at least
  /// `min_sequence`.
  void add_record(std::uint64_t key, std::uint64_t version, std::uint8_t flags, std::uint64_t min_sequence);
  /// Does the same for a record of another log. A full log ignores one that is no newer than the record that it would
  /// replace, so that two logs cannot evict and copy each other's records forever.
  void merge_record(RequestIdRecord record);

  [[nodiscard]] std::size_t get_capacity() const { return capacity_; }
  [[nodiscard]] std::uint64_t get_begin() const { return end_ - std::min<std::uint64_t>(end_, capacity_); }
  [[nodiscard]] std::uint64_t get_end() const { return end_; }
  /// Returns what the slot of `position` holds now, which can be a vacant record.
  [[nodiscard]] RequestIdRecord get_slot(std::uint64_t position) const {
    return position % capacity_ < slots_.size() ? slots_[position % capacity_] : RequestIdRecord{};
  }
  /// Returns the file's content for the slots of the positions from `first` up to `end`.
  [[nodiscard]] std::vector<std::byte> encode_slots(std::uint64_t first, std::uint64_t end) const;

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(slots_, max_evictable_sequence_, eviction_count_);
    if constexpr (Archive::kIsLoading) {
      archive.require(slots_.size() <= capacity_, "the request id log exceeds its capacity");
      index_slots();
    }
  }

 private:
  static constexpr std::size_t kBucketCount = std::size_t{1} << 16;

  /// Derives the positions and the index from slots_, and vacates the slots that are damaged or outdated.
  void index_slots();
  void index_record(std::uint64_t position);
  /// Stores `record` at the position end_, whose slot must exist.
  void append_record(RequestIdRecord record);
  /// Advances end_ of a full log to the next slot that may be replaced. Returns the sequence of the information that
  /// this would lose, or 0.
  [[nodiscard]] std::uint64_t skip_recent_records();

  std::size_t capacity_;
  std::deque<RequestIdRecord> slots_;
  std::uint64_t end_ = 0;
  std::uint64_t highest_sequence_ = 0;
  /// The highest sequence of the oldest eighth, and how many records were replaced since it was computed.
  std::uint64_t max_evictable_sequence_ = 0;
  std::uint64_t eviction_count_ = capacity_;
  /// By key mod kBucketCount: 1 + the position of the newest record, or 0. Empty until the log has a record.
  std::vector<std::uint64_t> bucket_ends_;
  /// By slot: the distance to the position of the bucket's previous record, at most capacity_.
  std::deque<std::uint32_t> chain_distances_;
};

}  // namespace peerex
