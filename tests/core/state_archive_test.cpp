#include "core/state_archive.h"

#include <gtest/gtest.h>

#include <boost/circular_buffer.hpp>
#include <boost/container/flat_set.hpp>
#include <deque>
#include <list>
#include <map>

#include "core/histogram.h"
#include "core/identifiers.h"
#include "core/observations.h"
#include "core/random.h"
#include "core/setpoint.h"
#include "core/signals.h"
#include "core/static_vector.h"

namespace peerex {
namespace {

struct Padded {
  std::uint8_t tag = 0;
  double value = 0;
  bool operator==(const Padded&) const = default;
};

struct Packed {
  std::array<std::int32_t, 2> counts{};
  double value = 0;
  bool operator==(const Packed&) const = default;
};

struct Everything {
  struct Nested {
    std::optional<Padded> padded;
    int count = 0;
    bool operator==(const Nested&) const = default;
  };
  std::optional<int> number;
  std::optional<Nested> nested;
  std::variant<std::monostate, Padded, std::string> choice;
  std::vector<Packed> packed;
  std::vector<bool> flags;
  std::deque<Padded> queue;
  std::list<int> list;
  StaticVector<Nested, 3> inline_values;
  std::multimap<int, std::string> names;
  boost::container::flat_set<int> keys;
  std::bitset<70> bits;
  std::complex<double> phasor;
  std::pair<NodeRole, std::tuple<bool, std::byte>> pair;
  bool operator==(const Everything&) const = default;
};

Everything make_everything() {
  return {3,
          Everything::Nested{Padded{1, 2}, 4},
          "text",
          {{{1, 2}, 3}},
          {true, false, true},
          {{5, 6}, {7, 8}},
          {1, 2},
          {{std::nullopt, 1}},
          {{1, "first"}, {1, "second"}, {1, "third"}},
          {4, 2},
          std::bitset<70>(5) << 66,
          {1, 2},
          {NodeRole::kBridge, {true, std::byte{9}}}};
}

class ScaledCounter {
 public:
  explicit ScaledCounter(int scale) : scale_(scale) {}
  void increment() { ++count_; }
  [[nodiscard]] int get_value() const { return scale_ * count_; }
  template <typename Archive>
  void serialize(Archive& archive) {
    archive(count_);
  }

 private:
  int scale_;
  int count_ = 0;
};

static_assert(is_saved_bitwise<Packed>() && !is_saved_bitwise<Padded>());

TEST(StateArchive, RestoresContainersAndPlainStructures) {
  Everything loaded;
  loaded.list = {9, 9, 9};
  load_state_bytes(save_state_bytes(make_everything()), loaded);
  EXPECT_EQ(loaded, make_everything());
  load_state_bytes(save_state_bytes(Everything{}), loaded);
  EXPECT_EQ(loaded, Everything{});
}

TEST(StateArchive, RestoresTheValueTypesOfCore) {
  std::tuple<ControllerObservation, RegulatorSnapshot, RecordObservation, ClientRequest, ClientReply, SensorReading,
             DurationHistogram, Random>
      saved{{}, {}, {}, {}, {}, {}, {}, Random(1)}, loaded{{}, {}, {}, {}, {}, {}, {}, Random(2)};
  std::get<DurationHistogram>(saved).add(5);
  load_state_bytes(save_state_bytes(saved), loaded);
  EXPECT_EQ(std::get<DurationHistogram>(loaded).get_maximum(), 5);
  EXPECT_EQ(std::get<Random>(loaded).draw_bits(), std::get<Random>(saved).draw_bits());
}

TEST(StateArchive, OmitsPadding) { EXPECT_EQ(save_state_bytes(Padded{}).size(), 9U); }

TEST(StateArchive, LoadsConstructedObjectsInPlace) {
  std::vector<ScaledCounter> saved{ScaledCounter(1)}, loaded{ScaledCounter(10)}, empty;
  saved[0].increment();
  load_state_bytes(save_state_bytes(saved), loaded);
  EXPECT_EQ(loaded[0].get_value(), 10);
  EXPECT_THROW(load_state_bytes(save_state_bytes(saved), empty), StateError);

  auto pointer = std::make_unique<ScaledCounter>(20);
  load_state_bytes(save_state_bytes(std::optional(saved[0])), pointer);
  EXPECT_EQ(pointer->get_value(), 20);
  pointer.reset();
  EXPECT_THROW(load_state_bytes(save_state_bytes(std::optional(saved[0])), pointer), StateError);
}

TEST(StateArchive, RejectsEveryTruncationAndTrailingBytes) {
  StateBytes bytes = save_state_bytes(make_everything());
  Everything loaded;
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_THROW(load_state_bytes(ByteView(bytes).first(size), loaded), StateError) << size;
  }
  bytes.emplace_back();
  EXPECT_THROW(load_state_bytes(bytes, loaded), StateError);
}

TEST(StateArchive, RejectsLengthsAboveTheCapacityOrTheInput) {
  const StateBytes three_numbers = save_state_bytes(std::vector{1, 2, 3});
  StaticVector<int, 2> inline_values;
  EXPECT_THROW(load_state_bytes(three_numbers, inline_values), StateError);
  boost::circular_buffer<int> ring(2);
  EXPECT_THROW(load_state_bytes(three_numbers, ring), StateError);
  std::vector<int> numbers;
  EXPECT_THROW(load_state_bytes(save_state_bytes(std::uint64_t{1} << 40), numbers), StateError);
}

TEST(StateArchive, RejectsInvalidBoolsEnumeratorsAndAlternatives) {
  bool flag = false;
  EXPECT_THROW(load_state_bytes(save_state_bytes(std::uint8_t{2}), flag), StateError);
  NodeRole role{};
  EXPECT_THROW(load_state_bytes(save_state_bytes(std::uint8_t{5}), role), StateError);
  std::variant<int, float> choice;
  EXPECT_THROW(load_state_bytes(save_state_bytes(-1, 0), choice), StateError);
}

}  // namespace
}  // namespace peerex
