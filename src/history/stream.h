#pragma once

#include <array>
#include <boost/mp11/algorithm.hpp>
#include <cstdint>

#include "history/rows.h"

namespace peerex {

/// A row's index in this list is part of the stored format.
using RowTypes = boost::mp11::mp_list<Firing, ControllerObservation, AlarmChange, RecordObservation,
                                      DiscoveryObservation, ClientReply, WaveformChecksum, MachineObservation,
                                      DeliverySummary, DeliveryFailure, RequestRow, EventRow>;
inline constexpr std::size_t kRowTypeCount = boost::mp11::mp_size<RowTypes>::value;

/// A row with its true plant time, as it is hashed and stored.
template <typename Row>
struct Timed {
  static_assert(sizeof(Row) % sizeof(std::uint64_t) == 0, "Rows are encoded as 64-bit words");

  TimeNs time_ns = 0;
  Row row;
};

/// Identifies a row type and a source.
using StreamId = std::uint32_t;

template <typename Row>
[[nodiscard]] constexpr StreamId get_stream_id(int source) {
  static_assert(boost::mp11::mp_contains<RowTypes, Row>::value);
  return static_cast<StreamId>(source * kRowTypeCount + boost::mp11::mp_find<RowTypes, Row>::value);
}

/// Returns sizeof(Timed<Row>) for the stream's row type.
[[nodiscard]] constexpr std::size_t get_row_size(StreamId stream) {
  constexpr auto kSizes = []<typename... Rows>(boost::mp11::mp_list<Rows...>) {
    return std::array{sizeof(Timed<Rows>)...};
  }(RowTypes{});
  return kSizes[stream % kRowTypeCount];
}

}  // namespace peerex
