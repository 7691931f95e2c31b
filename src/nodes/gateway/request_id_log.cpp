#include "nodes/gateway/request_id_log.h"

#include <algorithm>

namespace peerex {

std::uint32_t RequestIdRecord::compute_checksum() const {
  return compute_crc32c(get_bytes(*this).first(offsetof(RequestIdRecord, checksum)));
}

RequestIdLog::RequestIdLog(ByteView file, std::size_t capacity) : capacity_(capacity) {
  for (; file.size() >= sizeof(RequestIdRecord) && slots_.size() < capacity_;
       file = file.subspan(sizeof(RequestIdRecord)))
    slots_.push_back(load_value<RequestIdRecord>(file.data()));
  index_slots();
}

void RequestIdLog::index_slots() {
  end_ = highest_sequence_ = 0;
  for (std::size_t slot = 0; slot < slots_.size(); ++slot) {
    if (slots_[slot].is_valid()) end_ = std::max(end_, slots_[slot].wrap_count * capacity_ + slot + 1);
  }
  slots_.resize(end_ - get_begin());
  chain_distances_.resize(slots_.size());
  bucket_ends_.clear();
  for (std::uint64_t position = get_begin(); position < end_; ++position) {
    RequestIdRecord& record = slots_[position % capacity_];
    if (record.is_valid() && record.wrap_count == position / capacity_) {
      index_record(position);
    } else {
      record = {};
    }
  }
}

void RequestIdLog::index_record(std::uint64_t position) {
  const RequestIdRecord& record = slots_[position % capacity_];
  highest_sequence_ = std::max(highest_sequence_, record.sequence);
  bucket_ends_.resize(kBucketCount);
  const std::uint64_t previous_end = std::exchange(bucket_ends_[record.key % kBucketCount], position + 1);
  chain_distances_[position % capacity_] = std::min<std::uint64_t>(position + 1 - previous_end, capacity_);
}

const RequestIdRecord* RequestIdLog::find_record(std::uint64_t key) const {
  if (bucket_ends_.empty()) return nullptr;
  // A chain leads to ever lower positions, so an overwritten record needs no unlinking.
  for (std::uint64_t end = bucket_ends_[key % kBucketCount]; end > get_begin();) {
    const std::size_t slot = (end - 1) % capacity_;
    if (slots_[slot].key == key) return &slots_[slot];
    end -= chain_distances_[slot];
  }
  return nullptr;
}

void RequestIdLog::add_record(std::uint64_t key, std::uint64_t version, std::uint8_t flags,
                              std::uint64_t min_sequence) {
  merge_record(
      {.key = key, .version = version, .sequence = std::max(highest_sequence_ + 1, min_sequence), .flags = flags});
}

void RequestIdLog::merge_record(RequestIdRecord record) {
  if (const RequestIdRecord* known = find_record(record.key)) {
    record.version = std::min(record.version, known->version);
    record.flags |= known->flags;
    if (record.version == known->version && record.flags == known->flags) return;
    record.sequence = std::max(record.sequence, known->sequence);
  }
  if (slots_.size() < capacity_) {
    slots_.emplace_back();
    chain_distances_.emplace_back();
  } else {
    if (record.sequence <= skip_recent_records()) return;
    ++eviction_count_;
  }
  append_record(record);
}

std::uint64_t RequestIdLog::skip_recent_records() {
  for (std::size_t count = 0; count < capacity_; ++count) {
    const RequestIdRecord& record = slots_[end_ % capacity_];
    if (find_record(record.key) != &record) return 0;
    // Until then, half of the oldest eighth is left.
    if (record.sequence > max_evictable_sequence_ && eviction_count_ >= capacity_ / 16) {
      std::vector<std::uint64_t> sequences;
      sequences.reserve(capacity_);
      for (const RequestIdRecord& slot : slots_) {
        if (slot.format_version != 0) sequences.push_back(slot.sequence);
      }
      const auto last_evictable =
          sequences.begin() + static_cast<std::ptrdiff_t>(std::min((capacity_ - 1) / 8, sequences.size() - 1));
      std::ranges::nth_element(sequences, last_evictable);
      max_evictable_sequence_ = *last_evictable;
      eviction_count_ = 0;
    }
    if (record.sequence <= max_evictable_sequence_) return record.sequence;
    append_record(record);
  }
  // Only a forged checkpoint has no such slot.
  return 0;
}

void RequestIdLog::append_record(RequestIdRecord record) {
  record.wrap_count = end_ / capacity_;
  record.format_version = RequestIdRecord::kFormatVersion;
  record.checksum = record.compute_checksum();
  slots_[end_ % capacity_] = record;
  index_record(end_++);
}

std::vector<std::byte> RequestIdLog::encode_slots(std::uint64_t first, std::uint64_t end) const {
  std::vector<std::byte> bytes((end - first) * sizeof(RequestIdRecord));
  for (std::uint64_t position = first; position < end; ++position) {
    const RequestIdRecord record = get_slot(position);
    std::ranges::copy(get_bytes(record), &bytes[(position - first) * sizeof record]);
  }
  return bytes;
}

}  // namespace peerex
