#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "nodes/controller/binding_acceptor.h"
#include "nodes/controller/binding_catch_up.h"
#include "tests/support/store_disk.h"

namespace peerex {
namespace {

constexpr StoreIdentity kIdentity{.plant = 7, .unit = 1};

Setpoint make_setpoint(std::uint64_t version) { return {version, 1 + 1e-4 * static_cast<double>(version)}; }
Binding make_binding(std::uint64_t version) { return {mix_bits(version), make_ballot(1, 1), version, 5}; }

std::vector<std::byte> make_file(std::uint64_t binding_count, const StoreIdentity& identity = kIdentity) {
  std::vector<Binding> bindings;
  for (std::uint64_t version = 1; version <= binding_count; ++version) bindings.push_back(make_binding(version));
  return encode_store({.identity = identity, .epoch = 1, .setpoint = make_setpoint(binding_count)}, bindings);
}

RC_GTEST_PROP(SetpointStore, KeepsWhatItReportedAsSyncedAfterAnyTornWrites, (const std::vector<std::uint8_t>& steps)) {
  StoreDisk disk;
  disk.file = make_file(0);
  SetpointStore store(kIdentity, disk, disk);
  std::uint64_t version = 0;
  for (const std::uint8_t step : steps) {
    if (step % 3 == 0) {
      store.set_setpoint(make_setpoint(++version));
      store.merge_binding(make_binding(version));
    }
    store.submit_writes();
    if (!disk.requests.empty()) disk.complete_request(store, step);
    const SetpointStore booted(kIdentity, disk, disk);
    RC_ASSERT(booted.get_setpoint().value().version >= store.get_synced_version());
    for (std::uint64_t bound = 1; bound <= version; ++bound) {
      const Binding binding = make_binding(bound);
      RC_ASSERT(!store.is_binding_synced(binding.request_key) ||
                booted.get_bindings().find_binding(binding.request_key) == binding);
    }
  }
  disk.sync_store(store);
  RC_ASSERT(store.get_synced_version() == version && store.are_bindings_synced() && !store.has_disk_error());
}

TEST(SetpointStore, DoesNotReportADroppedVersionAsSynced) {
  StoreDisk disk;
  SetpointStore store(kIdentity, disk, disk);
  store.set_setpoint(make_setpoint(9));
  store.submit_writes();
  store.set_setpoint(make_setpoint(4));
  disk.complete_request(store);
  EXPECT_EQ(store.get_synced_version(), 4);
  disk.sync_store(store);
  EXPECT_EQ(SetpointStore(kIdentity, disk, disk).get_setpoint(), make_setpoint(4));
}

TEST(SetpointStore, NoticesEachTruncationAndNeverYieldsAnOlderSetpoint) {
  StoreDisk disk;
  disk.file = make_file(0);
  SetpointStore store(kIdentity, disk, disk);
  for (const std::uint64_t version : {1, 2, 3}) {
    store.merge_binding(make_binding(version));
    disk.sync_store(store);
    store.set_setpoint(make_setpoint(version));
    disk.sync_store(store);
  }
  EXPECT_FALSE(SetpointStore(kIdentity, disk, disk).was_damaged());
  while (!disk.file.empty()) {
    disk.file.pop_back();
    const SetpointStore booted(kIdentity, disk, disk);
    ASSERT_TRUE(booted.was_damaged()) << disk.file.size();
    ASSERT_EQ(booted.get_setpoint().value_or(make_setpoint(3)), make_setpoint(3)) << disk.file.size();
  }
}

TEST(SetpointStore, RepairsADamagedHeaderOrRecord) {
  for (const std::size_t offset : {get_header_offset(0), get_header_offset(1), get_record_offset(1)}) {
    StoreDisk disk;
    disk.file = make_file(3);
    disk.file[offset + 30] ^= std::byte{1};
    SetpointStore store(kIdentity, disk, disk);
    EXPECT_TRUE(store.was_damaged());
    EXPECT_EQ(store.get_setpoint(), make_setpoint(3));
    disk.sync_store(store);
    EXPECT_FALSE(SetpointStore(kIdentity, disk, disk).was_damaged());
  }
}

TEST(SetpointStore, SetsAsideTheFileOfAnotherPlantOrUnit) {
  for (const StoreIdentity& other : {StoreIdentity{8, 1}, StoreIdentity{7, 2}}) {
    StoreDisk disk;
    disk.file = make_file(3, other);
    SetpointStore store(kIdentity, disk, disk);
    EXPECT_TRUE(store.was_damaged());
    EXPECT_EQ(store.get_setpoint(), std::nullopt);
    disk.sync_store(store);
    EXPECT_EQ(disk.rejected_file, make_file(3, other));
    EXPECT_TRUE(SetpointStore(kIdentity, disk, disk).get_bindings().get_slots().empty());
  }
}

TEST(SetpointStore, ReportsAWriteThatOutlastsALifespan) {
  StoreDisk disk;
  SetpointStore store(kIdentity, disk, disk);
  store.submit_writes();
  for (int step = 0; step <= kSetpointLifespanCycles; ++step) {
    EXPECT_FALSE(store.has_disk_error());
    store.handle_completions({});
  }
  disk.complete_request(store);
  EXPECT_TRUE(store.has_disk_error());
  disk.sync_store(store);
  EXPECT_FALSE(store.has_disk_error());
}

TEST(BindingTable, KeepsTheHighestVersions) {
  BindingTable table;
  for (std::uint64_t version = 1; version <= BindingTable::kCapacity + 100; ++version)
    table.merge_binding(make_binding(version));
  for (std::uint64_t version = 1; version <= BindingTable::kCapacity + 100; ++version)
    ASSERT_EQ(table.find_binding(mix_bits(version)).version, version > 100 ? version : 0);
  EXPECT_TRUE(table.is_evicted(100));
  EXPECT_FALSE(table.is_evicted(102));
}

TEST(BindingAcceptor, KeepsAPromiseThatItHasEvicted) {
  StoreDisk disk;
  disk.file = make_file(0);
  SetpointStore store(kIdentity, disk, disk);
  BindingAcceptor acceptor(store);
  for (std::uint64_t key = 1; key < 200; ++key) acceptor.handle_proposal({key, make_ballot(1, 10 + key)}, 1);
  acceptor.handle_proposal({1, make_ballot(1, 10), 4}, 2);
  EXPECT_EQ(store.get_bindings().find_binding(1).version, 0);
  acceptor.handle_proposal({1, make_ballot(1, 300), 4}, 2);
  EXPECT_EQ(store.get_bindings().find_binding(1).version, 4);
}

TEST(BindingCatchUp, QueriesSilentPeersInOneCycleOfFive) {
  StoreDisk disk;
  SetpointStore store(kIdentity, disk, disk);
  BindingCatchUp catch_up(store, 0, 1, 20);
  int query_count = 0;
  for (int cycle = 0; cycle < 120; ++cycle) query_count += catch_up.advance_cycle().has_value();
  EXPECT_EQ(query_count, 20 + 100 / 5);
}

TEST(BindingCatchUp, CopiesAFullTableInTwoSecondsAndWaitsForThePeerThatHasIt) {
  std::array<StoreDisk, kControllersPerUnit> disks;
  disks[3].file = make_file(BindingTable::kCapacity);
  std::deque<SetpointStore> stores;
  std::deque<BindingCatchUp> catch_ups;
  for (StoreDisk& disk : disks)
    catch_ups.emplace_back(stores.emplace_back(kIdentity, disk, disk), catch_ups.size(), 1, 20);
  for (int cycle = 0; cycle < 2000 && catch_ups[0].get_phase() != BindingCatchUp::Phase::kCaughtUp; ++cycle) {
    const std::optional<BindingTransfer> query = catch_ups[0].advance_cycle();
    for (std::size_t index = 0; index < kControllersPerUnit; ++index) {
      const auto page = query ? catch_ups[index].answer_query(*query) : std::nullopt;
      if (page) catch_ups[0].handle_page(index, *page);
      disks[index].sync_store(stores[index]);
    }
  }
  EXPECT_EQ(catch_ups[0].get_phase(), BindingCatchUp::Phase::kCaughtUp);
  EXPECT_EQ(SetpointStore(kIdentity, disks[0], disks[0]).get_bindings().get_digest(),
            stores[3].get_bindings().get_digest());
}

}  // namespace
}  // namespace peerex
