#include "operator/service/unarchived_index.h"

#include <gtest/gtest.h>

#include "core/temporary_directory.h"

namespace peerex {
namespace {

TEST(UnarchivedIndex, RepeatedOutcomeBeyondTheLimitRequiresNoReplication) {
  const TemporaryDirectory directory;
  create_directory(directory.get_path() / "operator");
  PlantConfig plant;
  plant.layout = {.unit_count = 1,
                  .controllers_per_unit = 3,
                  .sensors_per_unit = 6,
                  .bridges_per_unit = 4,
                  .gateway_count = 2,
                  .archive_count = 2};
  UnarchivedIndex index(PlantDirectory(directory.get_path()), plant, [] {});
  const auto report_outcome = [&](Cycle cycle) {
    index.add_observation(plant.layout.get_node(NodeRole::kArchive, kNoUnit, 0),
                          {.trigger_cycle = cycle,
                           .sensor = plant.layout.get_node(NodeRole::kSensor, 0, 0),
                           .stage = RecordStage::kComplete});
  };
  constexpr Cycle kLastCycle = UnarchivedIndex::kMaxRecordCount + 10;
  for (Cycle cycle = 1; cycle <= kLastCycle; ++cycle) report_outcome(cycle);
  index.write_changes();
  EXPECT_FALSE(index.list_unreplicated_triggers(kNever).empty());
  for (Cycle cycle = 1; cycle <= kLastCycle; ++cycle) report_outcome(cycle);
  EXPECT_FALSE(index.has_new_unreplicated_trigger());
  report_outcome(kLastCycle + 1);
  EXPECT_TRUE(index.has_new_unreplicated_trigger());
}

}  // namespace
}  // namespace peerex
