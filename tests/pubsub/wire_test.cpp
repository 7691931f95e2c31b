#include "pubsub/wire.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "pubsub/sequence_window.h"
#include "tests/pubsub/test_station.h"

namespace peerex {
namespace {

using TestCommand = TestMessage<Topic::kCommand>;

std::vector<std::byte> encode_frame(const FrameHeader& header, ByteView body) {
  std::vector<std::byte> payload(sizeof header + body.size());
  std::ranges::copy(body, std::ranges::copy(get_bytes(header), payload.begin()).out);
  seal_frame(payload);
  return payload;
}

RC_GTEST_PROP(WireFormat, DecodesWhatWasSealed,
              (NodeId source, std::uint64_t sequence, Cycle cycle, const std::string& body)) {
  const FrameHeader header{.topic = Topic::kWitness, .source = source, .sequence = sequence, .cycle = cycle};
  const auto payload = encode_frame(header, std::as_bytes(std::span(body)));
  const auto frame = decode_frame(payload);
  RC_ASSERT(frame.has_value());
  RC_ASSERT(frame->header.checksum == compute_crc32c(ByteView(payload).subspan(sizeof header.checksum)));
  RC_ASSERT(std::tie(frame->header.source, frame->header.sequence, frame->header.cycle) ==
            std::tie(source, sequence, cycle));
  RC_ASSERT(std::ranges::equal(frame->body, std::as_bytes(std::span(body))));
}

TEST(WireFormat, RejectsEveryBitErrorAndTruncation) {
  const auto payload = encode_frame({.topic = Topic::kCommand}, get_bytes(TestCommand{7}));
  for (std::size_t bit = 0; bit < payload.size() * 8; ++bit) {
    auto corrupt_payload = payload;
    corrupt_payload[bit / 8] ^= std::byte{1} << (bit % 8);
    EXPECT_EQ(decode_frame(corrupt_payload), tl::unexpected(DecodeError::kBadChecksum)) << bit;
    EXPECT_FALSE(decode_frame(ByteView(payload).first(bit / 8))) << bit;
  }
}

TEST(WireFormat, RejectsUnknownVersionAndTopic) {
  EXPECT_EQ(decode_frame(encode_frame({.version = kWireVersion + 1}, {})),
            tl::unexpected(DecodeError::kUnknownVersion));
  EXPECT_EQ(decode_frame(encode_frame({.topic = static_cast<Topic>(kTopicCount)}, {})),
            tl::unexpected(DecodeError::kUnknownTopic));
}

TEST(WireFormat, ModifiedMessageIsSealedAgain) {
  auto payload = encode_frame({.topic = Topic::kCommand}, get_bytes(TestCommand{7}));
  EXPECT_FALSE(modify_message<TestMessage<Topic::kSample>>(payload, [](auto& sample) { sample.value = 0; }));
  EXPECT_TRUE(modify_message<TestCommand>(payload, [](TestCommand& command) { ++command.value; }));
  EXPECT_EQ(decode_message<TestCommand>(decode_frame(payload).value()).value().value, 8);
}

RC_GTEST_PROP(SequenceWindow, AgreesWithASetOfAcceptedNumbers, ()) {
  const auto base = *rc::gen::element<std::uint64_t>(1, UINT32_MAX - 100ULL, UINT64_MAX - 200);
  const auto offsets = *rc::gen::container<std::vector<int>>(rc::gen::resize(100, rc::gen::inRange(0, 200)));
  SequenceWindow window;
  std::set<std::uint64_t> accepted;
  for (const int offset : offsets) {
    const std::uint64_t sequence = base + offset;
    const bool is_too_old =
        !accepted.empty() && sequence < *accepted.rbegin() && *accepted.rbegin() - sequence >= SequenceWindow::kSize;
    const bool expected = !is_too_old && accepted.insert(sequence).second;
    RC_ASSERT(window.accept_sequence(sequence) == expected);
  }
}

}  // namespace
}  // namespace peerex
