#include "operator/service/cascade_link.h"

#include "core/error.h"

namespace peerex {
namespace {

constexpr std::chrono::milliseconds kLossPollInterval{50};

}  // namespace

CascadeLink::CascadeLink(int station_count)
    : memory_(sizeof(State) + station_count * sizeof(Station)),
      stations_(memory_.get_pointer<Station>(sizeof(State)), station_count) {
  state_->stop_time_ns = kNever;
}

void CascadeLink::exchange_injections(int station, const StationInjection& own,
                                      std::span<StationInjection> injections) {
  Station& source = stations_[station];
  const std::uint32_t exchange = source.exchange_count;
  source.injections[exchange % kSlotCount] = own;
  ++source.exchange_count;
  wake_futex(source.exchange_count);

  const bool is_first = !std::exchange(has_started_, true);
  const std::uint32_t required_count = is_first ? 1 : exchange;
  for (int index = 0; index < std::ssize(stations_); ++index) {
    const Station& other = stations_[index];
    // No station is further behind.
    while (!other.is_lost && other.exchange_count == required_count - 1)
      wait_on_futex(other.exchange_count, required_count - 1, kLossPollInterval);
    if (other.is_lost && other.exchange_count == required_count - 1) ended_stations_.set(index);
    if (!is_first && !ended_stations_[index]) injections[index] = other.injections[(exchange - 1) % kSlotCount];
  }
}

std::int64_t CascadeLink::mark_lost(int station) {
  stations_[station].is_lost = true;
  return stations_[station].exchange_count;
}

void CascadeLink::add_notice(int station, const GridNotice& notice) {
  Station& source = stations_[station];
  source.notices[source.notice_count % kMaxNoticeCount] = notice;
  ++source.notice_count;
}

std::vector<GridNotice> CascadeLink::read_notices(int station, std::uint64_t& index) const {
  const Station& source = stations_[station];
  const std::uint64_t first_index = index;
  std::vector<GridNotice> notices;
  while (index < source.notice_count) notices.push_back(source.notices[index++ % kMaxNoticeCount]);
  check_invariant(source.notice_count - first_index < kMaxNoticeCount, "no unread grid notice is overwritten");
  return notices;
}

void CascadeLink::propose_stop(TimeNs end_ns) {
  TimeNs previous_ns = kNever;
  state_->stop_time_ns.compare_exchange_strong(previous_ns, end_ns);
}

}  // namespace peerex
