// A seeded simulation of a running plant's hosts: their Agreement, StationAssigner and ReplicatedLog, with replicas
// that only count cycles. An operator adds, removes and drains hosts, starts new runs and declares losses.

#include <gtest/gtest.h>

#include "tests/cluster/replication/model_plant.h"

namespace peerex {
namespace {

/// Returns whether a voter other than `host` is not drained, which `drain` and `remove-host` require.
bool has_other_executor(const SharedState& state, HostId host) {
  HostSet hosts = state.quorum.get_all_hosts().reset(host);
  for (const HostId drained_host : state.drained_hosts) hosts.reset(drained_host);
  return hosts.any();
}

void request_random_removal(ModelPlant& plant) {
  const HostId host = plant.draw_host();
  ModelHost* const operator_host = plant.find_host(plant.draw_host());
  if (operator_host == nullptr || host == operator_host->get_id()) return;
  operator_host->request_change([host](SharedState& state) {
    if (state.quorum.get_all_hosts().count() > 2 && has_other_executor(state, host)) request_removal(state, host);
  });
}

void apply_random_command(ModelPlant& plant) {
  Random& random = plant.world.random;
  const HostId host = plant.draw_host();
  ModelHost* const operator_host = plant.find_host(plant.draw_host());
  if (operator_host == nullptr || !operator_host->get_state()) return;
  const SharedState& state = *operator_host->get_state();
  const std::int64_t action = random.draw_integer(0, 5);
  if (action == 0 && host <= state.quorum.host_count)
    operator_host->request_change([host](SharedState& changed) { add_learner(changed, host, {}); });
  if (action == 1) request_random_removal(plant);
  if ((action == 2 || action == 3) && has_other_executor(state, host) && state.quorum.get_all_hosts()[host])
    operator_host->request_change([host](SharedState& changed) { changed.drained_hosts.insert(host); });
  if (action == 4) plant.world.is_new_run_due = true;
  if (action == 5) operator_host->restart_replica();
}

void apply_random_fault(ModelPlant& plant, bool has_double_faults) {
  Random& random = plant.world.random;
  const HostId host = plant.draw_host();
  const std::int64_t action = random.draw_integer(0, has_double_faults ? 9 : 6);
  if (action == 0) plant.stop_host(host);
  if (action == 1) plant.boot_host(host);
  if (action == 2 && plant.has_full_redundancy()) {
    plant.world.link_rates_per_s[host] = random.draw_integer(100'000, 1'000'000);
    plant.replace_disk(host);
    // A change of the hosts is riskiest while one of them catches up.
    plant.run_for(random.draw_integer(0, 500) * kMillisecond);
    request_random_removal(plant);
  }
  if (action == 3) plant.cut_hosts = plant.cut_hosts.any() ? HostSet() : HostSet().set(host);
  if (action == 4) plant.world.link_rates_per_s[host] = random.draw_integer(100'000, 1'000'000);
  if (action == 5) plant.world.step_ratios[host] = random.draw_real(0.3, 0.6);
  if (action == 6) plant.boot_members();
  if (action >= 7 && plant.has_full_redundancy()) plant.lose_confirmed_entries(host);
}

/// Ends all faults, and expects that the plant then serves with every member and keeps its executor.
void expect_recovery(ModelPlant& plant) {
  plant.cut_hosts.reset();
  plant.world.network.set_faults(0, 0);
  for (int second = 0; second < 90 && !plant.is_settled(); ++second) {
    plant.boot_members();
    plant.run_for(kSecond);
  }
  ASSERT_TRUE(plant.is_settled()) << plant.describe_hosts();
  // A command can still be pending: a new run needs a checkpoint's transfer, and a proposer its backoff.
  plant.run_for(10 * kSecond);
  const Epoch epoch = plant.world.newest_state.executors[0].epoch;
  const std::size_t entry_count = plant.world.entries.size();
  plant.run_for(3 * kSecond);
  EXPECT_EQ(plant.world.newest_state.executors[0].epoch, epoch) << plant.describe_hosts();
  EXPECT_GT(plant.world.entries.size(), entry_count) << plant.describe_hosts();
}

/// Returns the sums of all seeds.
ModelCounts run_seeds(int first_seed, int seed_count, bool has_double_faults) {
  constexpr int kStepCount = 24;
  ModelCounts counts;
  for (int seed = first_seed; seed < first_seed + seed_count && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    ModelPlant plant(seed, counts);
    // The hosts have then truncated their logs.
    if (seed % 2 == 1) plant.run_for(10 * kSecond);
    plant.declares_losses = has_double_faults;
    Random& random = plant.world.random;
    plant.world.network.set_faults(random.draw_real(0, 0.05), 200 * kMillisecond);
    for (int step = 0; step < kStepCount; ++step) {
      plant.run_for(random.draw_integer(0, step % 3 == 0 ? 5000 : 500) * kMillisecond);
      random.draw_real() < 0.5 ? apply_random_command(plant) : apply_random_fault(plant, has_double_faults);
    }
    expect_recovery(plant);
    EXPECT_LE(plant.world.newest_state.executors[0].epoch, kStepCount);
  }
  return counts;
}

TEST(PlantSimulation, SingleFaultsAndChangesOfHostsLoseNothingAndNeedNoDeclaration) {
  const ModelCounts counts = run_seeds(0, 1000, false);
  EXPECT_EQ(counts.refusal_count, 0);
  EXPECT_GT(counts.removal_count, 100);
  EXPECT_GT(counts.copy_count, 1000);
}

TEST(PlantSimulation, NoHostReplacesItsEntriesByAnotherBranchAfterDeclaredLosses) {
  const ModelCounts counts = run_seeds(4000, 1000, true);
  EXPECT_GT(counts.refusal_count, 100);
}

}  // namespace
}  // namespace peerex
