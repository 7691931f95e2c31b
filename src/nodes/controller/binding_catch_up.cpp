#include "nodes/controller/binding_catch_up.h"

#include <algorithm>

namespace peerex {
namespace {

using Kind = BindingTransfer::Kind;

constexpr int kSourceCount = kQuorumSize - 1;
constexpr std::uint64_t kKeysPerRange = UINT64_MAX / BindingTransfer::kKeyRangeCount + 1;
/// A silent peer can hold the only copy of a binding after several lost disks. It is queried in one cycle of this many,
/// which is odd, so that each range has its turn.
constexpr int kSilentQueryPeriodCycles = 25;

}  // namespace

BindingCatchUp::BindingCatchUp(SetpointStore& store, std::size_t controller_index, std::uint64_t incarnation,
                               int timeout_cycles)
    : store_(&store), controller_index_(controller_index), incarnation_(incarnation), timeout_cycles_(timeout_cycles) {
  for (Source& source : sources_) {
    for (int range = 0; range < kRangeCount; ++range) source.next_keys[range] = range * kKeysPerRange;
  }
}

void BindingCatchUp::handle_page(std::size_t source_index, const Page& page) {
  const BindingTransfer& header = page.header;
  if (header.incarnation != incarnation_) return;
  Source& source = sources_[source_index];
  store_->raise_epoch(header.epoch);
  if (phase_ == Phase::kReadingEpochs) {
    source.has_sent_epoch = true;
    if (std::ranges::count(sources_, true, &Source::has_sent_epoch) >= kSourceCount) choose_epoch();
    return;
  }
  // In a lower epoch the source can still accept a binding for which this controller voted before it booted.
  if (header.kind == Kind::kEpoch || header.epoch < epoch_) return;

  source.last_page_cycle = cycle_count_;
  source.was_caught_up &= header.is_caught_up != 0;
  source.was_complete &= header.is_complete != 0;
  if (header.kind == Kind::kEqualTable && !source.copied_ranges.all()) {
    source.copied_ranges.set();
    store_->set_sync_barrier();
  }
  const std::uint64_t first_key = header.first_keys[source_index];
  const std::size_t range = first_key / kKeysPerRange;
  if (source.copied_ranges[range] || first_key != source.next_keys[range]) return;
  for (const Binding& binding : page.items) {
    if (binding.version != 0 && !store_->get_bindings().is_evicted(binding.version)) store_->merge_binding(binding);
    source.next_keys[range] = binding.request_key + 1;
  }
  source.copied_ranges[range] = header.kind == Kind::kLastPage;
  if (source.copied_ranges.all()) store_->set_sync_barrier();
}

void BindingCatchUp::choose_epoch() {
  epoch_ = store_->get_epoch() + 1;
  store_->raise_epoch(epoch_);
  phase_ = Phase::kCopying;
  for (Source& source : sources_) source.last_page_cycle = cycle_count_;
}

bool BindingCatchUp::has_enough_copies() const {
  int copy_count = 0;
  int caught_up_count = 0;
  bool is_waiting = false;
  for (std::size_t index = 0; index < sources_.size(); ++index) {
    const Source& source = sources_[index];
    if (source.copied_ranges.all()) {
      ++copy_count;
      caught_up_count += source.was_caught_up;
    } else {
      is_waiting |= index != controller_index_ && !is_silent(source);
    }
  }
  return caught_up_count >= kSourceCount || (copy_count >= kSourceCount && !is_waiting);
}

bool BindingCatchUp::are_copies_complete() const {
  int copy_count = 0;
  int complete_count = 0;
  for (const Source& source : sources_) {
    copy_count += source.copied_ranges.all();
    complete_count += source.copied_ranges.all() && source.was_complete;
  }
  return complete_count >= kSourceCount || copy_count == kControllersPerUnit - 1;
}

std::uint8_t BindingCatchUp::get_pending_mask() const {
  if (phase_ == Phase::kCaughtUp) return 0;
  unsigned pending_mask = 0;
  unsigned silent_mask = 0;
  for (std::size_t index = 0; index < sources_.size(); ++index) {
    if (index == controller_index_ || sources_[index].copied_ranges.all()) continue;
    pending_mask |= 1U << index;
    silent_mask |= static_cast<unsigned>(is_silent(sources_[index])) << index;
  }
  return std::has_single_bit(silent_mask) ? pending_mask & ~silent_mask : pending_mask;
}

std::optional<BindingTransfer> BindingCatchUp::advance_cycle() {
  ++cycle_count_;
  if (store_->has_passed_sync_barrier()) {
    if (phase_ == Phase::kCopying && has_enough_copies()) phase_ = Phase::kCaughtUp;
    if (are_copies_complete()) store_->mark_complete();
  }

  // The ranges take turns, so that one page of each is in flight.
  const std::size_t range = cycle_count_ % kRangeCount;
  BindingTransfer query{
      .incarnation = incarnation_, .epoch = epoch_, .table_digest = store_->get_bindings().get_digest()};
  is_finished_ = phase_ == Phase::kCaughtUp && store_->is_complete();
  const int period_cycles = phase_ == Phase::kCaughtUp ? kSilentQueryPeriodCycles : kUnansweredQueryPeriodCycles;
  for (std::size_t index = 0; index < sources_.size(); ++index) {
    const Source& source = sources_[index];
    if (index == controller_index_ || source.copied_ranges.all()) continue;
    is_finished_ = false;
    const bool is_skipped = is_silent(source) && cycle_count_ % period_cycles != 0;
    if (is_skipped || source.copied_ranges[range]) continue;
    query.source_mask |= 1U << index;
    query.first_keys[index] = source.next_keys[range];
  }
  return query.source_mask != 0 ? std::optional(query) : std::nullopt;
}

std::optional<BindingCatchUp::Page> BindingCatchUp::answer_query(const BindingTransfer& query) {
  store_->raise_epoch(query.epoch);
  if ((query.source_mask >> controller_index_ & 1U) == 0) return std::nullopt;
  Page page{{.incarnation = query.incarnation,
             .epoch = store_->get_synced_epoch(),
             .first_keys = query.first_keys,
             .kind = Kind::kEqualTable,
             .is_caught_up = phase_ == Phase::kCaughtUp,
             .is_complete = store_->is_complete()},
            {}};
  const BindingTable& table = store_->get_bindings();
  if (query.epoch == 0) {
    page.header.epoch = store_->get_epoch();
    page.header.kind = Kind::kEpoch;
  } else if (query.table_digest != table.get_digest()) {
    const std::uint64_t first_key = query.first_keys[controller_index_];
    const bool is_last = table.list_bindings(first_key, first_key | (kKeysPerRange - 1), page.items);
    page.header.kind = is_last ? Kind::kLastPage : Kind::kPage;
  }
  return page;
}

}  // namespace peerex
