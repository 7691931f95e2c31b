#pragma once

#include <array>
#include <boost/mp11/algorithm.hpp>
#include <cstdint>

#include "history/rows.h"

namespace peerex {

inline constexpr int kHistoryFormatVersion = 4;

/// A row's index in this list, and the list's size, are part of the stored format. Version 1 ends with EventRow.
using RowTypes = boost::mp11::mp_list<Firing, ControllerObservation, AlarmChange, RecordObservation,
                                      DiscoveryObservation, ClientReply, WaveformChecksum, MachineObservation,
                                      DeliverySummary, DeliveryFailure, RequestRow, EventRow, RegulatorSnapshot>;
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

/// Returns the present id of a stream that a history of `format_version` stores as `stored_id`.
[[nodiscard]] constexpr StreamId migrate_stream_id(StreamId stored_id, int format_version) {
  const std::size_t type_count = format_version == 1 ? get_stream_id<EventRow>(0) + 1 : kRowTypeCount;
  return static_cast<StreamId>(stored_id / type_count * kRowTypeCount + stored_id % type_count);
}

/// This many streams of one row type share a buffer, in which their rows alternate. Nodes that step together then write
/// to one page.
inline constexpr std::size_t kBufferLaneCount = 4;

/// Returns sizeof(Timed<Row>) for the stream's row type.
[[nodiscard]] constexpr std::size_t get_row_size(StreamId stream) {
  constexpr auto kSizes = []<typename... Rows>(boost::mp11::mp_list<Rows...>) {
    return std::array{sizeof(Timed<Rows>)...};
  }(RowTypes{});
  return kSizes[stream % kRowTypeCount];
}

}  // namespace peerex
