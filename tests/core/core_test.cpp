#include <gtest/gtest.h>

#include "core/bytes.h"
#include "core/histogram.h"
#include "core/identifiers.h"
#include "core/random.h"
#include "core/time.h"

namespace peerex {
namespace {

TEST(Crc32c, MatchesTheCheckValue) {
  const std::string_view text = "123456789";
  EXPECT_EQ(compute_crc32c(std::as_bytes(std::span(text))), 0xe3069283);
}

TEST(Crc32c, IsIndependentOfHowTheInputIsSplit) {
  std::array<std::byte, 700> storage{};
  for (std::size_t index = 0; index < storage.size(); ++index) storage[index] = static_cast<std::byte>(index * index);
  const ByteView bytes(storage);
  for (std::size_t size = 0; size <= bytes.size(); ++size)
    EXPECT_EQ(compute_crc32c(bytes.subspan(size), compute_crc32c(bytes.first(size))), compute_crc32c(bytes)) << size;
}

TEST(IntegerDivision, RoundsNegativeDividends) {
  EXPECT_EQ(floor_div(-1, 8), -1);
  EXPECT_EQ(floor_div(-8, 8), -1);
  EXPECT_EQ(ceil_div(-7, 8), 0);
  EXPECT_EQ(ceil_div(9, 8), 2);
  EXPECT_EQ(floor_mod(-1, 8), 7);
}

TEST(Random, MatchesSplitMix64) { EXPECT_EQ(Random(0).draw_bits(), 0xe220a8397b1dcdaf); }

TEST(DurationHistogram, QuantilesAreCloseUpperBounds) {
  DurationHistogram histogram;
  EXPECT_EQ(histogram.get_quantile(0.5), 0);
  for (TimeNs duration_ns = 1; duration_ns <= 100'000; ++duration_ns) histogram.add(duration_ns);
  EXPECT_GE(histogram.get_quantile(0.5), 50'000);
  EXPECT_LE(histogram.get_quantile(0.5), 51'600);
  EXPECT_EQ(histogram.get_quantile(1), 100'000);
}

TEST(EnumNames, RoundTripAndRejectUnknownNames) {
  EXPECT_EQ(parse_enum<TrafficClass>(get_name(TrafficClass::kRecord)), TrafficClass::kRecord);
  EXPECT_EQ(parse_enum<TrafficClass>("bulk"), std::nullopt);
}

}  // namespace
}  // namespace peerex
