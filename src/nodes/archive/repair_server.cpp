#include "nodes/archive/repair_server.h"

namespace peerex {
namespace {

constexpr int kMaxReadCount = 3;

}  // namespace

std::vector<CatalogRecord*> RepairServer::step(std::span<const StorageCompletion> completions) {
  ++step_count_;
  for_each_repair_message<RecordCredit>(
      participant_, [this](const RecordCredit& credit, const MessageInfo&) { receive_credit(credit); });
  std::vector<CatalogRecord*> damaged_records;
  for (const StorageCompletion& completion : completions) {
    if (CatalogRecord* record = complete_read(completion)) damaged_records.push_back(record);
  }
  for (auto session = sessions_.begin(); session != sessions_.end();) {
    if (session->window.is_open(step_count_)) {
      send_chunks(*session++);
    } else {
      session = sessions_.erase(session);
    }
  }
  return damaged_records;
}

void RepairServer::receive_credit(const RecordCredit& credit) {
  const CatalogRecord* record = catalog_.find_record(credit.key);
  if (record == nullptr || record->entry.rows.row_count == 0) {
    write_repair_message(participant_, RecordChunk{.key = credit.key, .kind = ChunkKind::kUnavailable});
    return;
  }
  write_repair_message(participant_, RecordChunk{.key = credit.key, .kind = ChunkKind::kOffer});
  const CatalogEntry& entry = record->entry;
  if (const auto session = std::ranges::find(sessions_, entry, &Session::entry); session != sessions_.end()) {
    sessions_.splice(sessions_.end(), sessions_, session);
  } else {
    // Two archives that are both replacing an unreadable copy must not wait for each other.
    const bool has_same_rows = record->peer_entry && record->peer_entry->rows == entry.rows;
    if (record->is_busy && !has_same_rows) return;
    // The peer does not say when a transfer ends, so finished sessions stay until they expire or are evicted.
    if (sessions_.size() == 2 * get_max_repair_transfer_count(plant_.recorder)) sessions_.pop_front();
    sessions_.push_back({.entry = entry});
  }
  sessions_.back().window.apply_credit(credit, step_count_, retransmission_timeout_steps_);
  if (!sessions_.back().read_tag) submit_read(sessions_.back());
}

void RepairServer::submit_read(Session& session) {
  const CatalogEntry& entry = session.entry;
  if (disk_.submit({.tag = next_read_tag_,
                    .operation = StorageOperation::kRead,
                    .path = get_stored_path(plant_.layout, entry.key, entry.stage) + ".dat",
                    .read_size = entry.rows.row_count * sizeof(ComtradeRow)})) {
    session.read_tag = next_read_tag_++;
  }
}

CatalogRecord* RepairServer::complete_read(const StorageCompletion& completion) {
  const auto session = std::ranges::find(sessions_, std::optional(completion.tag), &Session::read_tag);
  if (session == sessions_.end()) return nullptr;
  const CatalogEntry entry = session->entry;
  if (completion.status == StorageStatus::kOk && completion.data.size() == entry.rows.row_count * sizeof(ComtradeRow) &&
      compute_crc32c(completion.data) == entry.rows.crc32c) {
    session->samples.reserve(entry.rows.row_count);
    for (std::size_t offset = 0; offset < completion.data.size(); offset += sizeof(ComtradeRow)) {
      session->samples.push_back(load_value<ComtradeRow>(completion.data.data() + offset).values);
    }
    return nullptr;
  }
  if (completion.status == StorageStatus::kIoError && ++session->failed_read_count < kMaxReadCount) {
    session->read_tag.reset();
    return nullptr;
  }
  sessions_.erase(session);
  write_repair_message(participant_, RecordChunk{.key = entry.key, .kind = ChunkKind::kUnavailable});
  // An I/O error or a missing file may be temporary, and a file that a job has replaced meanwhile is not damaged.
  CatalogRecord* record = catalog_.find_record(entry.key);
  const bool is_unchanged = record != nullptr && !record->is_busy && record->entry == entry;
  return is_unchanged && completion.status == StorageStatus::kOk ? record : nullptr;
}

void RepairServer::send_chunks(Session& session) {
  session.chunk_tokens =
      add_chunk_tokens(session.chunk_tokens, std::min(session.window.get_chunks_per_cycle(), kMaxRepairChunksPerCycle));
  const std::uint32_t chunk_sample_count = get_chunk_sample_count(plant_.network);
  for (; session.chunk_tokens >= 1; session.chunk_tokens -= 1) {
    const auto chunk_index = session.window.find_due_chunk(ceil_div(std::ssize(session.samples), chunk_sample_count));
    if (!chunk_index ||
        !write_repair_message(participant_, RecordChunk{session.entry.key, session.entry.extent, *chunk_index},
                              get_chunk_bytes(session.samples, *chunk_index, chunk_sample_count),
                              {.is_retransmission = *chunk_index < session.unsent_chunk})) {
      return;
    }
    session.unsent_chunk = std::max(session.unsent_chunk, *chunk_index + 1);
    session.window.mark_sent(session.entry.key, *chunk_index, step_count_);
  }
}

}  // namespace peerex
