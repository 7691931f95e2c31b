// Three hosts in one process, with real sockets and disks.

#include "cluster/replication/replication.h"

#include <gmock/gmock.h>

#include <thread>

#include "cluster/launch/local_hosts.h"
#include "cluster/link/host_sockets.h"
#include "cluster/replication/checkpoint_store.h"
#include "core/error.h"
#include "core/temporary_directory.h"

namespace peerex {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;

constexpr TimeNs kTimeoutNs = 120 * kSecond;

void wait_until(const std::function<bool()>& is_met) {
  for (TimeNs wait_ns = 0; !is_met(); wait_ns += kMillisecond) {
    if (wait_ns > kTimeoutNs) throw std::runtime_error("the condition was not met before the timeout");
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

class ReplicationTest : public testing::Test {
 protected:
  struct Host {
    Host(const Placement& placement, HostId self, ReplicationOptions options)
        : network(placement, self, "test"), replication(placement, &network, std::move(options)) {}
    HostNetwork network;
    Replication replication;
  };

  ReplicationTest() {
    for (const HostId host : {0, 1, 2}) placement.hosts[host].name = std::to_string(host);
    for (const HostId host : {0, 1, 2}) start_host(host);
  }

  [[nodiscard]] fs::path get_directory(HostId host) const { return directory.get_path() / std::to_string(host); }
  [[nodiscard]] Replication& get_host(HostId host) { return hosts[host]->replication; }
  void start_host(HostId host) {
    hosts[host].emplace(placement, host,
                        ReplicationOptions{.directory = get_directory(host) / "recovery", .subject = "test"});
  }

  /// Returns the running host that executes the station under the newest epoch.
  HostId wait_for_executor() {
    HostId host = 0;
    wait_until([&] {
      host = (host + 1) % hosts.size();
      const std::optional<SharedState> state = hosts[host] ? get_host(host).get_status().state : std::nullopt;
      return state && get_host(host).find_own_epoch(0) == state->executors[0].epoch;
    });
    return host;
  }

  LogPoint commit_entry(const std::string& entry) {
    Replication& executor = get_host(wait_for_executor());
    const Epoch epoch = executor.find_own_epoch(0);
    const LogPoint end = executor.append_entries(0, epoch, {entry}, ++horizon_ns).value();
    EXPECT_EQ(executor.wait_for_commit(0, epoch, end, kTimeoutNs), end);
    return end;
  }

  /// The checkpoint has one file of its own, and one that all checkpoints share.
  void add_checkpoint(HostId host, LogPoint point) {
    const fs::path path = get_directory(host) / "station";
    create_directories(path / "history");
    if (!exists(path / "history/shared")) replace_file(path / "history/shared", std::string(3 << 20, 'x'));
    replace_file(path / "state", std::to_string(point.index));
    get_host(host).add_checkpoint(0, {point.index, point.horizon_ns}, path, {"history/shared", "state"});
  }

  TemporaryDirectory directory;
  Placement placement{.key = generate_key(),
                      .failure_timeout_ns = 2 * kSecond,
                      .hosts = make_loopback_addresses(3),
                      .station_hosts = {0},
                      .node_hosts = {{}}};
  std::array<std::optional<Host>, 3> hosts;
  TimeNs horizon_ns = 0;
};

TEST_F(ReplicationTest, StandbyContinuesFromTheCheckpointAndTheLog) {
  ASSERT_EQ(wait_for_executor(), 0);
  add_checkpoint(0, commit_entry("before"));
  const LogPoint end = commit_entry("after");
  wait_until([&] { return get_host(1).find_checkpoint(0).has_value(); });
  hosts[0].reset();

  const HostId host = wait_for_executor();
  get_host(host).fetch_checkpoint(0);
  const CheckpointInfo info = get_host(host).restore_checkpoint(0, get_directory(host) / "station").value();
  EXPECT_EQ(read_file(get_directory(host) / "station/state"), "1");
  EXPECT_EQ(file_size(get_directory(host) / "station/history/shared"), 3 << 20);
  const LogSlice slice = get_host(host).read_log(0, {info.log_index}).value();
  EXPECT_THAT(slice.entries, ElementsAre("after"));
  EXPECT_EQ(slice.end, end);
}

TEST_F(ReplicationTest, LogAboveTheLimitOfAMessageReachesAReturningHost) {
  commit_entry("first");
  hosts[2].reset();
  LogPoint end;
  for (std::size_t size = 0; size <= HostNetwork::kMaxMessageSize; size += 4 << 20)
    end = commit_entry(std::string(4 << 20, 'x'));
  start_host(2);
  wait_until([&] { return get_host(2).read_log(0, {end.index})->end == end; });
  hosts[0].reset();
  EXPECT_EQ(commit_entry("last").index, end.index + 1);
}

TEST_F(ReplicationTest, ManifestAboveTheLimitOfAMessageIsCopied) {
  const LogPoint point = commit_entry("first");
  // Long names of one file give the manifest its size with few system calls.
  fs::path name;
  for (int depth = 0; depth < 14; ++depth) name /= std::string(250, 'd');
  name /= "record";
  const fs::path path = get_directory(0) / "station";
  create_directories((path / name).parent_path());
  replace_file(path / name, "samples");
  get_host(0).add_checkpoint(0, {0, 0}, path, {name});
  const std::vector<std::string> names(TlsConnection::kMaxMessageSize / name.native().size(), name);
  get_host(0).add_checkpoint(0, {point.index, point.horizon_ns}, path, names);
  wait_until([&] { return get_host(1).find_checkpoint(0) == get_host(0).find_checkpoint(0); });
  EXPECT_EQ(get_host(1).get_checkpoint_store(0).get_manifest()->files.size(), names.size());
}

TEST_F(ReplicationTest, FormerExecutorCommitsNothingAfterAHandoverAndFollows) {
  commit_entry("first");
  // The commit did not need host 2, so the request may have to wait until that has caught up.
  get_host(0).request_handover(0, 2);
  wait_until([&] { return get_host(2).find_own_epoch(0) == 2; });
  if (const std::optional<LogPoint> end = get_host(0).append_entries(0, 1, {"late"}, 0)) {
    EXPECT_EQ(get_host(0).wait_for_commit(0, 1, *end, kTimeoutNs), std::nullopt);
  }
  wait_until([&] { return get_host(0).find_own_epoch(0) == 0; });
  const LogPoint end = commit_entry("second");
  wait_until([&] { return get_host(0).read_log(0, {})->end == end; });
  EXPECT_THAT(get_host(0).read_log(0, {})->entries, ElementsAre("first", "second"));
}

TEST_F(ReplicationTest, RestartEndsTheEpochAtOnceAlthoughNoMajorityCanAgreeOnTheNext) {
  commit_entry("first");
  const HostId host = wait_for_executor();
  const Epoch epoch = get_host(host).find_own_epoch(0);
  for (const HostId other : {0, 1, 2}) {
    if (other != host) hosts[other].reset();
  }
  ASSERT_TRUE(get_host(host).append_entries(0, epoch, {"uncommitted"}, 0));
  get_host(host).restart_station(0, epoch);
  EXPECT_EQ(get_host(host).find_own_epoch(0), 0);
  for (const HostId other : {0, 1, 2}) {
    if (other != host) start_host(other);
  }
  EXPECT_GT(get_host(wait_for_executor()).find_own_epoch(0), epoch);
}

TEST_F(ReplicationTest, DrainedHostHandsItsStationOver) {
  commit_entry("first");
  get_host(1).request_change([](SharedState& state) { state.drained_hosts = {0, 1}; });
  wait_until([&] { return get_host(2).find_own_epoch(0) != 0; });
}

TEST_F(ReplicationTest, EmptyDiskFetchesACheckpointBeforeItFollowsATruncatedLog) {
  commit_entry("first");
  hosts[2].reset();
  remove_all(get_directory(2));
  for (const char* entry : {"second", "third"}) {
    const LogPoint end = commit_entry(entry);
    add_checkpoint(0, end);
    wait_until([&] { return get_host(1).find_checkpoint(0) == CheckpointInfo{end.index, end.horizon_ns}; });
  }
  wait_until([&] { return !get_host(0).read_log(0, {}) && !get_host(1).read_log(0, {}); });
  start_host(2);
  wait_until([&] { return !get_host(2).read_log(0, {}); });
  EXPECT_EQ(get_host(2).find_checkpoint(0).value().log_index, 3);
  hosts[1].reset();
  EXPECT_EQ(commit_entry("fourth").index, 4);
}

TEST_F(ReplicationTest, MajorityContinuesAfterAllHostsHaveStopped) {
  commit_entry("first");
  // Until each has stored the log, it counts as an empty disk.
  wait_until([&] {
    return std::ranges::all_of(std::array{1, 2}, [&](HostId host) {
      return try_read_file(get_directory(host) / "recovery/log-s1").value_or("").find("first") != std::string::npos;
    });
  });
  for (std::optional<Host>& host : hosts) host.reset();
  for (const HostId host : {1, 2}) start_host(host);
  EXPECT_THAT(get_host(wait_for_executor()).read_log(0, {})->entries, ElementsAre("first"));
}

TEST_F(ReplicationTest, DamagedFileIsNotCopied) {
  const LogPoint end = commit_entry("first");
  hosts[1].reset();
  add_checkpoint(0, end);
  wait_until([&] { return get_host(2).find_checkpoint(0).has_value(); });
  fs::resize_file(get_directory(0) / "station/history/shared", 1000);
  start_host(1);
  wait_until([&] {
    get_host(1).fetch_checkpoint(0);
    return get_host(1).restore_checkpoint(0, get_directory(1) / "station").has_value();
  });
  EXPECT_EQ(read_file(get_directory(1) / "station/history/shared"), std::string(3 << 20, 'x'));
}

}  // namespace
}  // namespace peerex
