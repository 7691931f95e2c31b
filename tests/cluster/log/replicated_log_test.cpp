// A seeded simulation of replicas whose epochs are handed out at random, on failing disks and links.

#include "cluster/log/replicated_log.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "core/error.h"
#include "tests/support/lossy_network.h"

namespace peerex {
namespace {

constexpr TimeNs kTickNs = 2 * kMillisecond;

struct ModelHost {
  LogRecord disk;
  LogRecord snapshot;
  /// The log index of its checkpoint.
  std::uint64_t checkpoint_index = 0;
  std::optional<ReplicatedLog> log;
  std::optional<LogRecord> unsynced_record;
  bool is_disk_hung = false;
  /// Its disk has lost data, and it has not stored a caught-up state since.
  bool has_lost_data = false;
  LogPoint known;
  Epoch checked_epoch = 0;
};

class ModelCluster {
 public:
  ModelCluster(std::uint64_t seed, std::size_t host_count, TimeNs catch_up_timeout_ns, bool tolerates_loss = true,
               std::size_t max_suffix_size = LogOptions().max_suffix_size)
      : random(mix_bits(seed)),
        network(seed),
        hosts(host_count),
        inputs_cut(host_count),
        catch_up_timeout_ns_(catch_up_timeout_ns),
        tolerates_loss_(tolerates_loss),
        max_suffix_size_(max_suffix_size) {
    for (std::size_t host = 0; host < host_count; ++host) boot_host(host, true);
  }

  void boot_host(HostId host, bool is_founder = false) {
    ModelHost& model = hosts[host];
    // A power loss keeps or loses the write in progress.
    if (model.unsynced_record && random.draw_real() < 0.5) write_record(model);
    model.unsynced_record.reset();
    model.known = {model.checkpoint_index};
    const auto send_message = [this, host](const HostSet& receivers, const LogMessage& message) {
      ++message_count;
      std::size_t size = 0;
      for (const std::string& entry : message.suffix.value_or(LogSuffix()).entries) size += entry.size();
      max_message_size = std::max(max_message_size, size);
      sent_byte_count += size * receivers.count();
      for (std::size_t receiver = 0; receiver < hosts.size(); ++receiver) {
        if (receivers[receiver]) network.send_message(host, receiver, message, now_ns_);
      }
    };
    const TimeNs deadline_ns = now_ns_ + catch_up_timeout_ns_;
    model.log.emplace(LogOptions{{hosts.size()},
                                 host,
                                 random.draw_bits() | 1,
                                 {deadline_ns, deadline_ns, tolerates_loss_},
                                 is_founder,
                                 send_message,
                                 nullptr,
                                 max_suffix_size_,
                                 200 * kMillisecond},
                      model.disk);
  }

  /// The machine's VolatileChecksum is lost, or shows `disk` to be old.
  static void distrust_disk(LogRecord& disk) {
    disk.header.status = std::min(disk.header.status, ReplicaStatus::kUnverified);
  }

  void reboot_host(HostId host) {
    boot_host(host);
    distrust_disk(hosts[host].disk);
    boot_host(host);
  }

  void replace_disk(HostId host, LogRecord disk) {
    distrust_disk(disk);
    hosts[host] = {.disk = std::move(disk), .has_lost_data = true};
    hosts[host].checkpoint_index = hosts[host].disk.suffix.first_index;
    boot_host(host);
  }

  void start_epoch(HostId host) {
    if (hosts[host].log && hosts[host].log->has_caught_up()) hosts[host].log->start_epoch(++epoch_);
  }

  void run_for(TimeNs duration_ns, double append_ratio) {
    for (const TimeNs end_ns = now_ns_ + duration_ns; now_ns_ < end_ns; now_ns_ += kTickNs) {
      network.deliver_messages(now_ns_, [&](HostId sender, HostId receiver, const LogMessage& message) {
        if (hosts[receiver].log && !inputs_cut[receiver][sender])
          hosts[receiver].log->receive_message(sender, message, now_ns_);
      });
      for (ModelHost& host : hosts) {
        if (host.log) step_host(host, append_ratio);
      }
    }
  }

  Random random;
  LossyNetwork<LogMessage> network;
  std::deque<ModelHost> hosts;
  /// For each receiver, the senders that it does not hear.
  std::vector<HostSet> inputs_cut;
  /// Everything that any replica has ever shown as committed.
  std::vector<std::string> committed_entries;
  TimeNs committed_horizon_ns = -kNever;
  double checkpoint_ratio = 0;
  int message_count = 0;
  int fetch_count = 0;
  /// Of the entries in messages.
  std::size_t max_message_size = 0;
  std::size_t sent_byte_count = 0;

 private:
  static void write_record(ModelHost& host) {
    const LogRecord& record = *host.unsynced_record;
    LogSuffix& suffix = host.disk.suffix;
    if (record.is_whole) suffix = {record.suffix.first_index, record.suffix.checksum};
    suffix.entries.resize(record.suffix.first_index - suffix.first_index);
    suffix.entries.insert(suffix.entries.end(), record.suffix.entries.begin(), record.suffix.entries.end());
    host.disk.header = record.header;
    host.disk.branch_indices = record.branch_indices;
  }

  void step_host(ModelHost& host, double append_ratio) {
    ReplicatedLog& log = *host.log;
    log.handle_timers(now_ns_);
    check_commit(host);
    if (log.get_leading_epoch() != 0 && random.draw_real() < append_ratio)
      log.append_entries({fmt::format("{} {}", log.get_leading_epoch(), now_ns_)}, now_ns_);
    if (host.unsynced_record && !host.is_disk_hung && random.draw_real() < 0.5) {
      write_record(host);
      log.confirm_record(std::exchange(host.unsynced_record, {})->header);
    }
    if (!host.unsynced_record && log.has_record()) host.unsynced_record = log.take_record();
    if (log.has_caught_up() && !host.unsynced_record) host.has_lost_data = false;

    if (random.draw_real() < checkpoint_ratio) {
      log.truncate_entries(std::exchange(host.checkpoint_index, host.known.index));
    } else if (log.needs_checkpoint() && random.draw_real() < 0.05) {
      ++fetch_count;
      for (const ModelHost& other : hosts)
        host.checkpoint_index = std::max(host.checkpoint_index, other.checkpoint_index);
      host.known = std::max(host.known, LogPoint{host.checkpoint_index});
    }
    log.set_checkpoint_index(host.checkpoint_index);
  }

  void check_commit(ModelHost& host) {
    const LogSlice slice = host.log->read_entries(host.known).value();
    for (std::uint64_t index = slice.get_first_index(); const std::string& entry : slice.entries) {
      if (index == committed_entries.size()) committed_entries.push_back(entry);
      ASSERT_EQ(committed_entries.at(index++), entry);
    }
    host.known = slice.end;
    if (host.log->get_leading_epoch() == epoch_ && std::exchange(host.checked_epoch, epoch_) != epoch_) {
      ASSERT_GE(host.log->get_commit().index, committed_entries.size());
      ASSERT_GE(host.log->get_commit().horizon_ns, committed_horizon_ns);
    }
    committed_horizon_ns = std::max(committed_horizon_ns, slice.end.horizon_ns);
  }

  TimeNs catch_up_timeout_ns_;
  bool tolerates_loss_;
  std::size_t max_suffix_size_;
  TimeNs now_ns_ = 0;
  Epoch epoch_ = 0;
};

void apply_random_fault(ModelCluster& cluster, bool reboots_machines) {
  Random& random = cluster.random;
  const auto host_count = static_cast<HostId>(cluster.hosts.size());
  const auto host = static_cast<HostId>(random.draw_integer(0, host_count - 1));
  ModelHost& model = cluster.hosts[host];
  const bool may_lose_disk = std::ranges::none_of(cluster.hosts, &ModelHost::has_lost_data);
  const std::int64_t action = random.draw_integer(0, 13);
  if (action <= 3) cluster.start_epoch(host);
  if (action == 4) model.log.reset();
  if (action == 5 || (action == 6 && !reboots_machines)) cluster.boot_host(host);
  if (action == 6 && reboots_machines) cluster.reboot_host(host);
  if (action == 7 && may_lose_disk) cluster.replace_disk(host, {});
  if (action == 8) model.snapshot = model.disk;
  if (action == 9 && may_lose_disk) cluster.replace_disk(host, model.snapshot);
  if (action == 10) model.is_disk_hung = !model.is_disk_hung;
  if (action == 11) cluster.inputs_cut[host] = random.draw_bits();
  if (action == 12) std::ranges::fill(cluster.inputs_cut, HostSet());
  for (HostId other = 0; action == 13 && other < host_count; ++other)
    reboots_machines ? cluster.reboot_host(other) : cluster.boot_host(other);
}

void run_random_faults(std::size_t max_suffix_size) {
  constexpr int kSeedCount = 1500;
  std::size_t entry_count = 0;
  int fetch_count = 0;
  for (int seed = 0; seed < kSeedCount && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    const bool reboots_machines = seed % 2 == 1;
    ModelCluster cluster(seed, 3 + seed % 3, 200 * kMillisecond, true, max_suffix_size);
    cluster.network.set_faults(cluster.random.draw_real(0, 0.2), 300 * kMillisecond);
    cluster.checkpoint_ratio = 0.002;
    cluster.start_epoch(0);
    for (int step = 0; step < 40; ++step) {
      cluster.run_for(cluster.random.draw_integer(0, step % 4 == 0 ? 400 : 30) * kMillisecond, 0.1);
      apply_random_fault(cluster, reboots_machines);
    }
    entry_count += cluster.committed_entries.size();

    std::ranges::fill(cluster.inputs_cut, HostSet());
    cluster.network.set_faults(0, 0);
    for (std::size_t host = 0; host < cluster.hosts.size(); ++host) {
      cluster.hosts[host].is_disk_hung = false;
      if (!cluster.hosts[host].log) cluster.boot_host(host);
    }
    cluster.run_for(kSecond, 0);
    cluster.start_epoch(1);
    const std::size_t earlier_count = cluster.committed_entries.size();
    cluster.run_for(kSecond, 0.1);
    cluster.run_for(500 * kMillisecond, 0);
    ASSERT_GT(cluster.committed_entries.size(), earlier_count);
    for (const ModelHost& host : cluster.hosts)
      ASSERT_EQ(host.log->get_commit().index, cluster.committed_entries.size());
    fetch_count += cluster.fetch_count;
  }
  EXPECT_GT(entry_count, 10 * kSeedCount);
  EXPECT_GT(fetch_count, kSeedCount / 10);
}

TEST(ReplicatedLog, RandomFaultsLoseNoCommittedEntry) { run_random_faults(LogOptions().max_suffix_size); }

TEST(ReplicatedLog, RandomFaultsLoseNoCommittedEntryIfAMessageHasAtMostThree) { run_random_faults(50); }

ModelCluster& commit_some_entries(ModelCluster& cluster) {
  cluster.start_epoch(0);
  cluster.run_for(100 * kMillisecond, 0.5);
  cluster.run_for(kSecond, 0);
  return cluster;
}

TEST(ReplicatedLog, IdleLogSendsNothing) {
  ModelCluster cluster(1, 5, kSecond);
  const int message_count = commit_some_entries(cluster).message_count;
  cluster.run_for(kSecond, 0);
  EXPECT_EQ(cluster.message_count, message_count);
}

TEST(ReplicatedLog, ReturningHostGetsALargeLogInPartsAndTakesItOver) {
  constexpr std::size_t kEntryCount = 1000;
  constexpr std::size_t kEntrySize = 10'000;
  ModelCluster cluster(1, 3, kSecond);
  commit_some_entries(cluster).hosts[2].log.reset();
  cluster.hosts[0].log->append_entries({kEntryCount, std::string(kEntrySize, 'x')}, kSecond);
  cluster.run_for(2 * kSecond, 0);
  ASSERT_GT(cluster.committed_entries.size(), kEntryCount);

  cluster.hosts[0].log.reset();
  cluster.sent_byte_count = 0;
  cluster.boot_host(2);
  cluster.run_for(2 * kSecond, 0);
  cluster.start_epoch(2);
  cluster.run_for(kSecond, 0);
  EXPECT_EQ(cluster.hosts[2].log->get_leading_epoch(), 2);
  EXPECT_EQ(cluster.hosts[2].log->get_commit().index, cluster.committed_entries.size());
  EXPECT_LE(cluster.max_message_size, LogOptions().max_suffix_size + kEntrySize);
  EXPECT_LT(cluster.sent_byte_count, kEntryCount * kEntrySize * 11 / 10);
}

TEST(ReplicatedLog, HungDiskOfOneFollowerDelaysNothingAndThatOfTwoStopsCommits) {
  ModelCluster cluster(1, 3, kSecond);
  cluster.hosts[1].is_disk_hung = true;
  const std::size_t entry_count = commit_some_entries(cluster).committed_entries.size();
  EXPECT_GT(entry_count, 5);
  cluster.hosts[2].is_disk_hung = true;
  cluster.run_for(kSecond, 0.5);
  EXPECT_EQ(cluster.committed_entries.size(), entry_count);
}

TEST(ReplicatedLog, EmptyDiskFormsNoQuorumWithAHostThatMissedEntries) {
  ModelCluster cluster(1, 3, 100 * kMillisecond);
  cluster.inputs_cut[2].set();
  commit_some_entries(cluster).hosts[0].log.reset();
  cluster.replace_disk(1, {});
  cluster.inputs_cut[2].reset();
  cluster.run_for(kSecond, 0);
  cluster.start_epoch(2);
  cluster.run_for(kSecond, 0);
  EXPECT_EQ(cluster.hosts[2].log->get_leading_epoch(), 0);
  cluster.boot_host(0);
  cluster.run_for(kSecond, 0);
  EXPECT_EQ(cluster.hosts[2].log->get_leading_epoch(), 2);
  EXPECT_EQ(cluster.hosts[2].log->get_commit().index, cluster.committed_entries.size());
}

/// Host 2 stops, host 1 is rolled back to that time, and host 0 is then the only one with the later entries.
void roll_back_follower(ModelCluster& cluster) {
  commit_some_entries(cluster).hosts[2].log.reset();
  const LogRecord snapshot = cluster.hosts[1].disk;
  commit_some_entries(cluster).hosts[0].log.reset();
  cluster.run_for(kSecond, 0);
  cluster.replace_disk(1, snapshot);
  cluster.reboot_host(2);
}

TEST(ReplicatedLog, RebootedQuorumWaitsForTheAbsentHostWithoutATimeout) {
  ModelCluster cluster(1, 3, 100 * kMillisecond, false);
  roll_back_follower(cluster);
  cluster.run_for(100 * kSecond, 0);
  for (const HostId host : {1, 2}) EXPECT_EQ(cluster.hosts[host].log->find_missing_hosts(), HostSet(0b001));
  cluster.reboot_host(0);
  cluster.run_for(kSecond, 0);
  cluster.start_epoch(2);
  cluster.run_for(kSecond, 0);
  EXPECT_EQ(cluster.hosts[2].log->get_commit().index, cluster.committed_entries.size());
  EXPECT_EQ(cluster.hosts[2].log->get_gap_index(), 0);
}

TEST(ReplicatedLog, EmptyDiskNeedsADeclarationAndEveryHostThenStoresTheGap) {
  ModelCluster cluster(1, 3, 100 * kMillisecond, false);
  roll_back_follower(cluster);
  cluster.replace_disk(0, {});
  cluster.run_for(100 * kSecond, 0);
  for (ModelHost& host : cluster.hosts) EXPECT_EQ(host.log->find_missing_hosts(), HostSet(0b001));
  // Host 0 needs none, because the others then form a current quorum.
  for (const HostId host : {1, 2}) cluster.hosts[host].log->declare_lost_hosts(0b001);
  cluster.run_for(kSecond, 0);
  for (const ModelHost& host : cluster.hosts) {
    EXPECT_TRUE(host.log->has_caught_up());
    EXPECT_EQ(host.disk.header.gap_index, host.disk.header.position.end.index + 1);
  }
}

TEST(ReplicatedLog, HostWhoseCommittedEntriesTheOthersHaveLostRefusesTheirLog) {
  ModelCluster cluster(1, 3, 100 * kMillisecond);
  cluster.run_for(50 * kMillisecond, 0);
  const LogRecord snapshot = cluster.hosts[1].disk;
  commit_some_entries(cluster).inputs_cut = {HostSet().set(), HostSet().set(0), HostSet().set(0)};
  cluster.hosts[0].log->stop_epoch();
  for (const HostId host : {1, 2}) {
    cluster.replace_disk(host, snapshot);
    cluster.hosts[host].log->declare_lost_hosts(0b001);
  }
  cluster.committed_entries.clear();
  cluster.hosts[0].known.index = 1000;
  cluster.run_for(kSecond, 0);
  cluster.committed_horizon_ns = cluster.hosts[0].known.horizon_ns = -kNever;
  cluster.start_epoch(1);
  cluster.run_for(kSecond, 0.5);
  cluster.inputs_cut = {{}, {}, {}};
  EXPECT_THROW(cluster.run_for(kSecond, 0), InputError);
}

/// Returns whether a host with 10 entries, of which `commit_index` are committed, refuses a truncated log.
bool refuses_truncated_log(std::uint64_t commit_index, const char* last_entry, const BranchIndices& branch_indices) {
  LogRecord stored{{.position = {1, {10}}, .commit = {commit_index}}, {.entries = {9, "read"}}, true, {2}};
  stored.suffix.entries.emplace_back(last_entry);
  ReplicatedLog log({.quorum = {3},
                     .incarnation = 1,
                     .send_message = [](const HostSet&, const LogMessage&) {},
                     .has_client_input = [](std::string_view entry) { return entry == "write"; }},
                    stored);
  log.set_checkpoint_index(100);
  try {
    log.receive_message(1,
                        {.header = {.position = {2, {100}}, .commit = {100}},
                         .first_index = 100,
                         .suffix = LogSuffix{100},
                         .branch_indices = branch_indices},
                        0);
  } catch (const InputError&) {
    return true;
  }
  EXPECT_EQ(log.get_end().index, 100);
  return false;
}

TEST(ReplicatedLog, TruncatedLogIsRefusedOnlyIfItHasBranchedOffBeforeAConfirmedEntry) {
  EXPECT_TRUE(refuses_truncated_log(10, "read", {2, 10}));
  EXPECT_TRUE(refuses_truncated_log(10, "read", {2, 10, 50}));
  EXPECT_TRUE(refuses_truncated_log(9, "write", {2, 10}));
  EXPECT_FALSE(refuses_truncated_log(9, "read", {2, 10}));
  EXPECT_FALSE(refuses_truncated_log(10, "write", {2, 11}));
}

}  // namespace
}  // namespace peerex
