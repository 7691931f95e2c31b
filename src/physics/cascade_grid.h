#pragma once

#include <array>
#include <functional>

#include "config/scenario.h"
#include "physics/grid.h"

namespace peerex {

/// The plant's machines and the twin's are on separate grids.
enum class MachineSet : std::uint8_t { kPlant, kTwin };

/// What a station tells the others about its machines at one exchange instant. Trivially copyable.
struct StationInjection {
  /// Indexed by MachineSet.
  std::array<MachineEquivalent, 2> machines;
  TimeNs time_ns = 0;
  /// The trips and pole slips of the plant's machines so far.
  std::int64_t failure_count = 0;
};

/// Publishes the station's injection of exchange k, for k = 0, 1, ... in turn. For k > 0 it then waits for exchange
/// k - 1 and writes each station's injection to `injections`; the element of a lost station stays unchanged.
using InjectionExchange = std::function<void(const StationInjection& own, std::span<StationInjection> injections)>;

/// Returns grid.exchange_interval_ms, rounded up to whole cycles.
[[nodiscard]] TimeNs get_exchange_interval_ns(const PlantConfig& plant);

/// The rest of a cascade as one station sees it; see docs/cascade.md. The other stations' faults and line trips act at
/// their exact times. Their machines are as they were at the exchange before the last.
class CascadeGrid {
 public:
  /// Requires scenario.station. `generators` holds each station's machines in their initial state.
  CascadeGrid(const Scenario& scenario, std::span<const std::vector<Generator>> generators);

  void set_exchange(InjectionExchange exchange) { exchange_ = std::move(exchange); }
  /// Must be called at the start of each cycle from time 0. Blocks if an exchange is due.
  void begin_cycle(TimeNs time_ns, std::span<const Generator> plant, std::span<const Generator> twin,
                   std::int64_t failure_count);
  /// Returns the sum of StationInjection::failure_count over the other stations.
  [[nodiscard]] std::int64_t count_remote_failures() const;

  /// Applies the other stations' changes up to `time_ns`, and returns the time of the next one, or kNever.
  TimeNs apply_changes(TimeNs time_ns);
  /// Returns the grid at the station's bus. `isolated` is what the station's own GridSchedule gives.
  [[nodiscard]] GridEquivalent get_equivalent(const GridEquivalent& isolated, MachineSet set) const;

  template <typename Archive>
  void serialize(Archive& archive) {
    archive.transfer_fixed(schedules_, injections_);
  }

 private:
  int station_;
  TimeNs interval_ns_;
  TimeNs end_ns_;
  SharedLine shared_line_;
  InjectionExchange exchange_;
  /// Both are indexed by station. The own station's elements are unused.
  std::vector<GridSchedule> schedules_;
  std::vector<StationInjection> injections_;
};

}  // namespace peerex
