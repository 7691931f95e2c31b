#include "cluster/remote/delta_codec.h"

#include <gmock/gmock.h>
#include <rapidcheck.h>

namespace peerex {
namespace {

using Words = std::vector<std::uint32_t>;

constexpr std::size_t kMaxSize = 1 << 20;

/// Returns the encoded size.
std::size_t transfer_record(DeltaCodec& sender, DeltaCodec& receiver, std::uint32_t key, const Words& words) {
  std::vector<std::byte> encoded;
  sender.encode_record(key, std::as_bytes(std::span(words)), encoded);
  ByteStreamReader reader(encoded);
  EXPECT_THAT(receiver.decode_record(reader, kMaxSize), testing::ElementsAreArray(std::as_bytes(std::span(words))));
  EXPECT_TRUE(reader.get_remaining_bytes().empty());
  return encoded.size();
}

TEST(DeltaCodec, RestoresAnyRecordsInBothDirections) {
  EXPECT_TRUE(rc::check([] {
    // Few distinct values make every mode frequent.
    const auto word = rc::gen::oneOf(rc::gen::element<std::uint32_t>(0, 1, 2, 0x80, 0x8000, 0x80000000, 0xffffffff),
                                     rc::gen::arbitrary<std::uint32_t>());
    std::array<DeltaCodec, 2> codecs;
    for (const Words& words : *rc::gen::container<std::vector<Words>>(rc::gen::container<Words>(word))) {
      const int sender = *rc::gen::inRange(0, 2);
      transfer_record(codecs[sender], codecs[1 - sender], *rc::gen::element<std::uint32_t>(0, 1, 131'071), words);
    }
  }));
}

TEST(DeltaCodec, SendsNothingForAChangeThatWasReceivedUnderAnotherKey) {
  DeltaCodec rack;
  DeltaCodec simulator;
  std::size_t reply_size = 0;
  std::size_t request_size = 0;
  for (std::uint32_t cycle = 1; cycle <= 3; ++cycle) {
    const Words state{7, cycle * 0x12345678, 0x3f800000 + cycle, 0, cycle * 0x3456789a};
    reply_size = transfer_record(rack, simulator, 0, state);
    request_size = transfer_record(simulator, rack, 1, state);
  }
  constexpr std::size_t kEmptyRecordSize = 3;
  EXPECT_EQ(reply_size, kEmptyRecordSize + 1 + 4 + 1 + 4);
  EXPECT_EQ(request_size, kEmptyRecordSize);
}

TEST(DeltaCodec, RejectsMalformedRecords) {
  const std::vector<std::vector<std::uint8_t>> records{
      {0, 1, 1 << 2 | 2, 0, 3, 0xaa},           // A truncated difference.
      {0, 1, 2 << 2 | 1, 0},                    // A change beyond the last word.
      {0, 1, 1, 0},                             // A change before the first word.
      {0, 1, 1 << 2 | 3, 0},                    // An unknown mode.
      {0, 0xff, 0xff, 0xff, 0x7f, 0},           // More than kMaxSize.
      {0x80, 0x80, 0x80, 0x80, 0x80, 0, 0, 0},  // An overlong varint.
  };
  for (const std::vector<std::uint8_t>& record : records) {
    ByteStreamReader reader(std::as_bytes(std::span(record)));
    EXPECT_THROW(std::ignore = DeltaCodec().decode_record(reader, kMaxSize), std::runtime_error);
  }
}

}  // namespace
}  // namespace peerex
