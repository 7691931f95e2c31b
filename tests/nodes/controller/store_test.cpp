#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "nodes/controller/setpoint_store.h"

namespace peerex {
namespace {

KeyedSetpoint make_target(std::uint64_t version) {
  return {{version, 1 + 1e-4 * static_cast<double>(version)}, 1000 + version};
}

/// A disk on which the test decides how much of each write lands.
class FakeDisk final : public BootDisk, public StorageQueue {
 public:
  [[nodiscard]] std::vector<StoredFile> list_files() const override { return {}; }
  [[nodiscard]] std::optional<std::vector<std::byte>> read_file(std::string_view /*path*/) const override {
    return file;
  }

  bool submit(const StorageRequest& request) override {
    EXPECT_TRUE(pending_data.empty());
    pending_data.assign(request.data.begin(), request.data.end());
    pending_offset_ = request.offset;
    return true;
  }

  /// A write of more than `byte_limit` bytes is torn, and fails.
  void complete_write(SetpointStore& store, std::size_t byte_limit = kStoreSlotBytes) {
    const std::size_t size = std::min(byte_limit, pending_data.size());
    file.resize(std::max(file.size(), pending_offset_ + size));
    std::copy_n(pending_data.data(), size, file.data() + pending_offset_);
    const StorageCompletion completion{.status =
                                           size < pending_data.size() ? StorageStatus::kIoError : StorageStatus::kOk};
    pending_data.clear();
    store.handle_completions({&completion, 1});
  }

  std::vector<std::byte> file;
  std::vector<std::byte> pending_data;

 private:
  std::size_t pending_offset_ = 0;
};

bool is_synced(SetpointStore& store, std::uint64_t version) {
  return store.is_synced(*store.get_table().find_row(make_target(version).request_key));
}

bool is_stored_as_provisional(ByteView file, std::uint64_t version) {
  const StoreSnapshot snapshot = decode_store(file).value();
  return snapshot.table.is_provisional(*snapshot.table.find_row(make_target(version).request_key));
}

void submit_target(SetpointStore& store, std::uint64_t version) {
  store.handle_completions({});
  store.set_target(make_target(version));
  store.get_table().establish_rows();
  store.sync_changes();
}

RC_GTEST_PROP(SetpointStore, TornWritesNeverLoseASyncedSetpoint, (const std::vector<bool>& torn_flags)) {
  FakeDisk disk;
  SetpointStore store(disk, disk);
  std::uint64_t version = 0;
  std::uint64_t synced_version = 0;
  for (const bool is_torn : torn_flags) {
    submit_target(store, ++version);
    RC_ASSERT(!is_synced(store, version));
    disk.complete_write(store, is_torn ? *rc::gen::inRange<std::size_t>(0, disk.pending_data.size()) : kStoreSlotBytes);
    RC_ASSERT(is_synced(store, version) != is_torn);
    RC_ASSERT(store.has_disk_error() == is_torn);
    if (!is_torn) synced_version = version;
    RC_ASSERT(SetpointStore(disk, disk).get_target().value_or(KeyedSetpoint{}).setpoint.version >= synced_version);
  }
}

TEST(SetpointStore, ChangesShareTheNextSync) {
  FakeDisk disk;
  SetpointStore store(disk, disk);
  for (const std::uint64_t version : {1, 2, 3}) submit_target(store, version);
  disk.complete_write(store);
  EXPECT_TRUE(is_synced(store, 1));
  EXPECT_FALSE(is_synced(store, 2));
  store.sync_changes();
  disk.complete_write(store);
  EXPECT_TRUE(is_synced(store, 2) && is_synced(store, 3));
  store.sync_changes();
  EXPECT_TRUE(disk.pending_data.empty());
}

TEST(SetpointStore, DroppedVersionLeavesTheDisk) {
  FakeDisk disk;
  SetpointStore store(disk, disk);
  for (const std::uint64_t version : {1, 2}) {
    submit_target(store, version);
    disk.complete_write(store);
  }
  submit_target(store, 1);
  EXPECT_FALSE(is_synced(store, 2));
  disk.complete_write(store);
  EXPECT_EQ(SetpointStore(disk, disk).get_target(), make_target(1));
}

TEST(SetpointStore, ProvisionalRowStaysProvisionalAfterARestart) {
  FakeDisk disk;
  SetpointStore store(disk, disk);
  for (const std::uint64_t version : {1, 2}) {
    submit_target(store, version);
    disk.complete_write(store);
  }
  store.get_table().replace_entry({3, make_target(1).request_key});
  store.sync_changes();
  disk.complete_write(store);
  EXPECT_TRUE(is_stored_as_provisional(disk.file, 1));
  EXPECT_FALSE(is_stored_as_provisional(disk.file, 2));
  EXPECT_FALSE(store.is_entry_synced(store.get_table().get_rows().front()));

  submit_target(store, 2);
  disk.complete_write(store);
  EXPECT_FALSE(is_stored_as_provisional(disk.file, 1));
  EXPECT_TRUE(store.is_entry_synced(store.get_table().get_rows().front()));
}

TEST(StoreFormat, ReadsVersion1) {
  // A slot that release 0.1.0 wrote.
  constexpr std::array<std::uint64_t, 10> kSlot{
      0x455358509ef27ed5, 0x10001544e5054,   0x1, 0xcc0, 0x3ff028f5c28f5c29, 0x0, 0xa279d1435a8672a1, 0xcc0,
      0xa279d1435a8672a1, 0x98b29bbef036d081};
  std::vector<std::byte> file(kStoreSlotBytes);
  std::ranges::copy(get_bytes(kSlot), std::back_inserter(file));
  const StoreSnapshot snapshot = decode_store(file).value();
  EXPECT_EQ(snapshot.target.setpoint, (Setpoint{3264, 1.01}));
  ASSERT_EQ(snapshot.table.get_rows().size(), 1);
  EXPECT_EQ(snapshot.table.get_rows().front().entry, make_request_entry(snapshot.target));
  EXPECT_FALSE(snapshot.table.is_provisional(snapshot.table.get_rows().front()));
}

TEST(StoreFormat, RejectsEveryBitFlipAndEveryTruncation) {
  RequestTable table;
  table.insert_entry(make_request_entry(make_target(5)));
  StoreSlot slot = encode_store_slot(0, make_target(5), table);
  const ByteView file(slot.data(), slot.size());
  EXPECT_EQ(decode_store(file).value().table.get_digest(), table.get_digest());
  for (std::size_t offset = 0; offset < slot.size(); ++offset) {
    EXPECT_FALSE(decode_store(file.first(offset)));
    for (int bit = 0; bit < 8; ++bit) {
      slot[offset] ^= std::byte{1} << bit;
      EXPECT_FALSE(decode_store(file));
      slot[offset] ^= std::byte{1} << bit;
    }
  }
}

RC_GTEST_PROP(RequestTable, ContentIsIndependentOfTheOrderOfInsertion, (std::uint64_t seed)) {
  Random random(seed);
  std::vector<RequestEntry> entries(3 * RequestTable::kCapacity);
  for (RequestEntry& entry : entries)
    entry = {1 + random.draw_bits() % 1000, random.draw_bits() % 400, random.draw_bits() % 2};
  RequestTable forward;
  RequestTable backward;
  for (std::size_t index = 0; index < entries.size(); ++index) {
    forward.insert_entry(entries[index]);
    backward.insert_entry(entries[entries.size() - 1 - index]);
  }
  RC_ASSERT(forward.get_digest() == backward.get_digest());
  for (const RequestEntry& entry : entries) {
    RC_ASSERT(entry.version <= forward.get_eviction_version() || forward.find_row(entry.request_key) != nullptr);
  }
}

}  // namespace
}  // namespace peerex
