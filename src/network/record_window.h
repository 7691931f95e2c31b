#pragma once

#include <algorithm>
#include <deque>
#include <tuple>
#include <vector>

#include "network/port_model.h"

namespace peerex {

/// The most first-transmission record traffic in any 100 ms on one port that also carries control frames.
struct SharedRecordPeak {
  static constexpr TimeNs kWindowNs = 100 * kMillisecond;

  std::int64_t byte_count = 0;
  PortId port = 0;
  TimeNs end_time_ns = 0;

  /// The earliest of equal peaks is the highest, whatever the order in which the ports are swept.
  [[nodiscard]] bool is_higher_than(const SharedRecordPeak& other) const {
    return std::tie(byte_count, other.end_time_ns, other.port) > std::tie(other.byte_count, end_time_ns, port);
  }
  [[nodiscard]] double get_rate_mbit_s() const { return 8 * static_cast<double>(byte_count) / to_us(kWindowNs); }
};

/// Finds the SharedRecordPeak of a set of ports. One queue serves them all, so that its accesses are sequential.
class RecordWindow {
 public:
  explicit RecordWindow(std::size_t port_count) : byte_counts_(port_count) {}

  void add_transmission(PortId port, std::uint32_t wire_bytes, TimeNs start_ns) {
    new_transmissions_.push_back({start_ns, port, wire_bytes});
  }
  /// Includes the added transmissions in the peak. Requires that no later call adds one that starts before them.
  void update_peak();
  [[nodiscard]] const SharedRecordPeak& get_peak() const { return peak_; }

  /// Only after update_peak().
  template <typename Archive>
  void serialize(Archive& archive) {
    archive(transmissions_, peak_);
    archive.transfer_fixed(byte_counts_);
    const auto has_port = [this](const auto& entry) { return entry.port < byte_counts_.size(); };
    archive.require(has_port(peak_) && std::ranges::all_of(transmissions_, has_port),
                    "a record transmission has no port");
  }

 private:
  struct Transmission {
    TimeNs start_ns;
    PortId port;
    std::uint32_t wire_bytes;
  };

  std::vector<Transmission> new_transmissions_;
  /// Those of the last SharedRecordPeak::kWindowNs, by ascending start.
  std::deque<Transmission> transmissions_;
  /// Their sums, indexed by port.
  std::vector<std::int64_t> byte_counts_;
  SharedRecordPeak peak_;
};

}  // namespace peerex
