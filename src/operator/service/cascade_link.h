#pragma once

#include <array>

#include "core/shared_memory.h"
#include "physics/cascade_grid.h"

namespace peerex {

/// The fields of an Event that a grid event uses. Trivially copyable.
struct GridEvent {
  EventType type;
  std::uint16_t target;
  FaultKind fault_kind;
  bool is_single_pole;
  TimeNs start_ns, duration_ns;
  double ramp_ms, value_pu, reactance_pu;

  bool operator==(const GridEvent&) const = default;
};

/// Announces the start of `event`, or its early end.
struct GridNotice {
  GridEvent event;
  /// kNever for the start.
  TimeNs end_ns;
};

/// The memory that the processes of a running cascade share. Construct it before they fork. A station that waits here
/// for one that has died waits until their parent calls mark_lost().
class CascadeLink {
 public:
  explicit CascadeLink(int station_count);

  /// The InjectionExchange of `station`. Exchange 0 waits for all stations, so that their pacing starts together.
  void exchange_injections(int station, const StationInjection& own, std::span<StationInjection> injections);

  /// For a station whose process has ended. The others keep its last injection. Returns how many it has published.
  std::int64_t mark_lost(int station);

  /// Only `station` may call it. A station that has passed a later exchange of that station can read the notice.
  void add_notice(int station, const GridNotice& notice);
  /// Returns the notices of `station` from `index` on, and advances `index`.
  [[nodiscard]] std::vector<GridNotice> read_notices(int station, std::uint64_t& index) const;

  /// Asks the stations to agree on a stop.
  void request_stop() { state_->is_stop_requested = true; }
  [[nodiscard]] bool is_stop_requested() const { return state_->is_stop_requested; }
  /// The first call sets the plant time at which all stations end.
  void propose_stop(TimeNs end_ns);
  /// kNever before that.
  [[nodiscard]] TimeNs get_stop_time_ns() const { return state_->stop_time_ns; }

  /// Each station calls it once, when it serves its clients.
  void mark_ready() { ++state_->ready_count; }
  [[nodiscard]] bool are_all_ready() const { return state_->ready_count == std::ssize(stations_); }

 private:
  /// While a station that has published exchange k waits to read k - 1, another can publish up to k + 2.
  static constexpr std::size_t kSlotCount = 4;
  /// A notice is read before its time. Until then its event is among a station's 16,384 open ones, or the scenario's.
  static constexpr std::size_t kMaxNoticeCount = 1 << 18;

  struct Station {
    /// Wraps around.
    FutexWord exchange_count;
    std::atomic<bool> is_lost;
    std::array<StationInjection, kSlotCount> injections;
    std::atomic<std::uint64_t> notice_count;
    std::array<GridNotice, kMaxNoticeCount> notices;
  };
  struct State {
    std::atomic<bool> is_stop_requested;
    std::atomic<TimeNs> stop_time_ns;
    std::atomic<int> ready_count;
  };

  /// A State, and then the stations.
  SharedMemory memory_;
  State* state_ = memory_.get_pointer<State>();
  std::span<Station> stations_;
  /// Whether this process has passed exchange 0.
  bool has_started_ = false;
  /// The lost stations whose last injection this process has read.
  StationSet ended_stations_;
};

}  // namespace peerex
