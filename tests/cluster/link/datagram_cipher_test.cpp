#include "cluster/link/datagram_cipher.h"

#include <gtest/gtest.h>

namespace peerex {
namespace {

using Rejection = DatagramCipher::Rejection;

class DatagramCipherTest : public testing::Test {
 protected:
  std::vector<std::byte> encrypt_value(std::uint64_t value) {
    const ByteView datagram = sender_.encrypt_payload(get_bytes(value), buffer_);
    return {datagram.begin(), datagram.end()};
  }

  DatagramCipher sender_{7, PlantKey{1}, PlantKey{2}};
  DatagramCipher receiver_{8, PlantKey{2}, PlantKey{1}};
  DatagramCipher::Buffer buffer_{};
};

TEST_F(DatagramCipherTest, AcceptsEachDatagramOnceInAnyOrder) {
  const auto first = encrypt_value(1);
  const auto second = encrypt_value(2);
  EXPECT_EQ(DatagramCipher::read_claimed_sender(first), 7);
  EXPECT_EQ(load_value<std::uint64_t>(receiver_.decrypt_datagram(second, buffer_).value().data()), 2);
  EXPECT_EQ(load_value<std::uint64_t>(receiver_.decrypt_datagram(first, buffer_).value().data()), 1);
  EXPECT_EQ(receiver_.decrypt_datagram(first, buffer_).error(), Rejection::kReplayed);
  for (int count = 0; count < 3000; ++count) ASSERT_TRUE(receiver_.decrypt_datagram(encrypt_value(count), buffer_));
  EXPECT_EQ(receiver_.decrypt_datagram(second, buffer_).error(), Rejection::kReplayed);
}

TEST_F(DatagramCipherTest, RejectsChangedTruncatedAndReflectedDatagrams) {
  const auto datagram = encrypt_value(1);
  for (std::size_t index = 0; index < datagram.size(); ++index) {
    auto changed = datagram;
    changed[index] ^= std::byte{1};
    EXPECT_EQ(receiver_.decrypt_datagram(changed, buffer_).error(), Rejection::kUnauthenticated);
    EXPECT_FALSE(receiver_.decrypt_datagram(ByteView(datagram).first(index), buffer_));
  }
  EXPECT_FALSE(sender_.decrypt_datagram(datagram, buffer_));
  EXPECT_TRUE(receiver_.decrypt_datagram(datagram, buffer_));
}

}  // namespace
}  // namespace peerex
