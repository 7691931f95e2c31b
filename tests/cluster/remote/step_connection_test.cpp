#include "cluster/remote/step_connection.h"

#include <gmock/gmock.h>
#include <sys/socket.h>

#include <numeric>

#include "cluster/remote/remote_protocol.h"

namespace peerex {
namespace {

class StepConnectionTest : public testing::Test {
 protected:
  StepConnectionTest() {
    std::array<int, 2> sockets{};
    check_system_call(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()), "socketpair");
    using enum TlsConnection::Role;
    simulator_.emplace(std::make_unique<TlsConnection>(context_, FileDescriptor(sockets[0]), kClient));
    rack_.emplace(std::make_unique<TlsConnection>(context_, FileDescriptor(sockets[1]), kServer));
  }

  /// Sends the same words for each of six nodes, and returns the bytes on the wire.
  static std::uint64_t transfer_batch(StepConnection& sender, StepConnection& receiver,
                                      const std::vector<std::uint32_t>& words) {
    std::vector<std::byte> batch;
    for (NodeId node = 0; node < 6; ++node) append_step_entry(batch, {.node = node}, std::as_bytes(std::span(words)));
    const std::uint64_t earlier_byte_count = sender.get_traffic().sent_byte_count;
    sender.send_message(batch);
    std::optional<ByteView> message;
    while (receiver.is_open() && !(message = receiver.receive_message(0))) std::ignore = sender.receive_message(0);
    EXPECT_THAT(message.value_or(ByteView()), testing::ElementsAreArray(batch));
    return sender.get_traffic().sent_byte_count - earlier_byte_count;
  }

  TlsContext context_{PlantKey{}};
  std::optional<StepConnection> simulator_;
  std::optional<StepConnection> rack_;
};

TEST_F(StepConnectionTest, CompressesOrdinaryBatchesBeforeAndAfterALargeOne) {
  constexpr std::uint32_t kLargeCycle = 4;
  for (std::uint32_t cycle = 0; cycle < 9; ++cycle) {
    std::vector<std::uint32_t> request(cycle == kLargeCycle ? 4000 : 300, 0x12345678);
    std::iota(request.begin(), request.begin() + 10, cycle);
    const std::uint64_t request_size = transfer_batch(*simulator_, *rack_, request);
    const std::uint64_t reply_size = transfer_batch(*rack_, *simulator_, std::vector<std::uint32_t>(90, cycle));
    // The first two cycles have the handshake and the changes of mode.
    if (cycle < 2) continue;
    EXPECT_LT(request_size, 400) << "cycle " << cycle;
    EXPECT_LT(reply_size, 100) << "cycle " << cycle;
  }
}

}  // namespace
}  // namespace peerex
