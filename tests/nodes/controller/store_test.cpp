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

void submit_target(SetpointStore& store, std::uint64_t version) {
  store.handle_completions({});
  store.set_target(make_target(version));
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
