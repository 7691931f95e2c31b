#include "cluster/link/secure_session.h"

#include <gmock/gmock.h>

#include "tests/executor/support/executor_fixture.h"

namespace peerex {
namespace {

using testing::Each;
using testing::ElementsAre;
using Datagrams = std::vector<std::string>;
using enum SecureSession::Outcome;

struct End {
  End(HostId self, HostId peer, const PlantKey& key = {1}, const RunFingerprint& fingerprint = {})
      : session(key, fingerprint, self, peer, [this](ByteView datagram) { sent.push_back(to_text(datagram)); }) {}

  Datagrams take_sent() { return std::exchange(sent, {}); }

  std::vector<SecureSession::Outcome> receive_all(const Datagrams& datagrams) {
    std::vector<SecureSession::Outcome> outcomes;
    for (const std::string& datagram : datagrams) outcomes.push_back(session.receive_datagram(to_bytes(datagram)));
    received.insert(received.end(), datagrams.begin(), datagrams.end());
    return outcomes;
  }

  std::string seal_text(std::string_view text) {
    session.send_payload(to_bytes(text));
    return take_sent().back();
  }

  Datagrams sent;
  Datagrams received;
  SecureSession session;
};

void run_handshake(End& first, End& second) {
  first.session.send_hello();
  while (!first.sent.empty()) {
    second.receive_all(first.take_sent());
    first.receive_all(second.take_sent());
  }
}

class ConnectedSession : public testing::Test {
 protected:
  ConnectedSession() { run_handshake(sender_, receiver_); }

  End sender_{0, 1};
  End receiver_{1, 0};
};

TEST_F(ConnectedSession, AcceptsReorderedDatagramsOnce) {
  const std::string first = sender_.seal_text("first");
  const std::string second = sender_.seal_text("second");
  EXPECT_THAT(receiver_.receive_all({second, first}), Each(kPayload));
  EXPECT_EQ(to_text(receiver_.session.get_payload()), "first");
  EXPECT_THAT(receiver_.receive_all({first, second}), Each(kReplayed));
  for (int count = 0; count < 3000; ++count) sender_.seal_text("lost");
  EXPECT_THAT(receiver_.receive_all({sender_.seal_text("last"), first}), ElementsAre(kPayload, kReplayed));
}

TEST_F(ConnectedSession, LargestPayloadFitsTheMtuAndIsEncrypted) {
  const std::string datagram = sender_.seal_text(std::string(SecureSession::kMaxPayloadSize, 'x'));
  EXPECT_EQ(datagram.size(), 1500 - 20 - 8);
  EXPECT_EQ(datagram.find("xxxxxxxx"), std::string::npos);
}

TEST_F(ConnectedSession, RejectsEveryChangedOrTruncatedDatagram) {
  for (const std::string& original : {receiver_.received.front(), sender_.seal_text("payload")}) {
    for (std::size_t index = 0; index < original.size(); ++index) {
      std::string changed = original;
      changed[index] ^= 1;
      EXPECT_THAT(receiver_.receive_all({changed, original.substr(0, index)}), Each(kUnauthenticated)) << index;
    }
    EXPECT_THAT(sender_.receive_all({original}), Each(kUnauthenticated));
  }
}

TEST_F(ConnectedSession, RecordedSessionIsUselessAgainstARestartedHost) {
  receiver_.receive_all({sender_.seal_text("command")});
  End restarted(1, 0);
  EXPECT_THAT(restarted.receive_all(receiver_.received), ElementsAre(kHandshake, kHandshake, kUnauthenticated));

  sender_.session.disconnect();
  run_handshake(sender_, restarted);
  EXPECT_THAT(restarted.receive_all(receiver_.received), ElementsAre(kOtherSession, kOtherSession, kUnauthenticated));
  EXPECT_THAT(restarted.receive_all({sender_.seal_text("command")}), Each(kPayload));
}

TEST(SecureSession, RequiresTheSameKeyAndFingerprint) {
  End host(0, 1);
  End other_key(1, 0, {2});
  End other_run(1, 0, {1}, {9});
  host.session.send_hello();
  EXPECT_THAT(other_key.receive_all(host.sent), ElementsAre(kUnauthenticated));
  EXPECT_TRUE(other_key.sent.empty());
  other_run.receive_all(host.sent);
  EXPECT_THAT(host.receive_all(other_run.sent), ElementsAre(kMismatch));
  EXPECT_FALSE(host.session.is_connected() || other_run.session.is_connected());
}

}  // namespace
}  // namespace peerex
