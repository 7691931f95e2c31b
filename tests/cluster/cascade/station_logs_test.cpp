#include "cluster/cascade/station_logs.h"

#include <gmock/gmock.h>

#include <deque>

#include "core/random.h"

namespace peerex {
namespace {

constexpr HostId kHostCount = 5;
constexpr std::int64_t kRoundCount = 20;
const std::vector<HostId> kStationHosts{0, 1, 2, 3, 4, 1};

/// Hosts whose steps and deliveries interleave at random.
class RandomCascade {
 public:
  struct Host {
    StationLogs logs;
    std::vector<std::string> rounds;
    bool has_crashed = false;
  };

  explicit RandomCascade(std::uint64_t seed) : random_(seed) {
    for (HostId id = 0; id < kHostCount; ++id) {
      const auto send = [this, id](const std::set<HostId>& receivers, const LogMessage& message) {
        for (const HostId receiver : receivers) channels_[id][receiver].push_back(message);
      };
      hosts.push_back({StationLogs(kStationHosts, id, send)});
    }
  }

  /// Returns false if some host neither crashes nor finishes.
  bool run_to_end(double crash_ratio, double false_suspicion_ratio) {
    for (int step = 0; step < 200'000 && !std::ranges::all_of(hosts, has_exited); ++step) {
      const HostId id = random_.draw_integer(0, kHostCount - 1);
      const HostId peer = (id + random_.draw_integer(1, kHostCount - 1)) % kHostCount;
      Host& host = hosts[id];
      if (has_exited(host)) continue;
      std::deque<LogMessage>& channel = channels_[peer][id];
      // What a crashed host has sent may be lost.
      const bool is_silent =
          hosts[peer].has_crashed ? random_.draw_real() < 0.3 : has_exited(hosts[peer]) && channel.empty();
      if (is_silent || random_.draw_real() < false_suspicion_ratio) {
        host.logs.exclude_hosts({peer});
      } else if (!channel.empty()) {
        host.logs.receive_message(peer, channel.front());
        channel.pop_front();
      }
      step_stations(id);
      host.has_crashed = random_.draw_real() < crash_ratio;
    }
    return std::ranges::all_of(hosts, has_exited);
  }

  /// Returns how many ordered pairs of surviving hosts are members for each other.
  int expect_members_agree() {
    int pair_count = 0;
    for (HostId id = 0; id < kHostCount; ++id) {
      const Host& host = hosts[id];
      for (const HostId member : host.logs.get_members()) {
        const Host& other = hosts[member];
        if (host.has_crashed || other.has_crashed || !other.logs.get_members().contains(id)) continue;
        ++pair_count;
        const auto [left, right] = std::ranges::mismatch(host.rounds, other.rounds);
        EXPECT_TRUE(left == host.rounds.end() || right == other.rounds.end());
        for (int station = 0; station < std::ssize(kStationHosts); ++station) {
          EXPECT_EQ(host.logs.get_round_count(station), other.logs.get_round_count(station));
          EXPECT_EQ(host.logs.get_final_payload(station), other.logs.get_final_payload(station));
        }
      }
    }
    return pair_count;
  }

  std::vector<Host> hosts;

 private:
  static bool has_exited(const Host& host) { return host.has_crashed || host.logs.is_finished(); }

  void step_stations(HostId id) {
    Host& host = hosts[id];
    for (int station = 0; station < std::ssize(kStationHosts); ++station) {
      const std::int64_t index = host.logs.get_round_count(station);
      if (kStationHosts[station] != id || host.logs.has_ended(station) || index > std::ssize(host.rounds) + 1) continue;
      host.logs.append_entry(station, index == kRoundCount || random_.draw_real() < 0.01,
                             get_station_name(station) + ":" + std::to_string(index));
    }
    for (auto round = host.logs.take_round(); !round.empty(); round = host.logs.take_round()) {
      host.rounds.emplace_back();
      for (const LogEntry& entry : round) host.rounds.back() += entry.payload;
    }
  }

  Random random_;
  std::array<std::array<std::deque<LogMessage>, kHostCount>, kHostCount> channels_;
};

TEST(StationLogs, SurvivorsOfCrashesFinishAndAgree) {
  int crash_count = 0;
  for (std::uint64_t seed = 0; seed < 1000; ++seed) {
    SCOPED_TRACE(seed);
    RandomCascade cascade(seed);
    ASSERT_TRUE(cascade.run_to_end(0.004, 0));
    cascade.expect_members_agree();
    for (const RandomCascade::Host& host : cascade.hosts) {
      crash_count += host.has_crashed ? 1 : 0;
      for (int station = 0; station < std::ssize(kStationHosts); ++station) {
        ASSERT_TRUE(host.has_crashed || cascade.hosts[kStationHosts[station]].has_crashed ||
                    host.logs.get_final_payload(station));
      }
    }
  }
  EXPECT_GT(crash_count, 1000);
}

TEST(StationLogs, EachGroupAgreesAfterFalseSuspicions) {
  int pair_count = 0;
  for (std::uint64_t seed = 0; seed < 1000; ++seed) {
    SCOPED_TRACE(seed);
    RandomCascade cascade(seed);
    ASSERT_TRUE(cascade.run_to_end(0.001, 0.01));
    pair_count += cascade.expect_members_agree();
  }
  EXPECT_GT(pair_count, 1000);
}

}  // namespace
}  // namespace peerex
