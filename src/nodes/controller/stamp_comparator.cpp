#include "nodes/controller/stamp_comparator.h"

#include <algorithm>
#include <bit>

#include "nodes/messages/sample.h"

namespace peerex {
namespace {

constexpr std::size_t kTagCount = std::tuple_size_v<IncarnationStamp::Tags>;

std::uint32_t make_tag(std::uint64_t incarnation) { return static_cast<std::uint32_t>(mix_bits(incarnation)) | 1U; }

}  // namespace

StampComparator::StampComparator(const PlantConfig& plant, NodeId controller, const IncarnationStamp& stored_stamp)
    : stamp_(stored_stamp),
      first_sensor_(plant.layout.get_node(NodeRole::kSensor, plant.layout.get_unit(controller), 0)),
      first_gateway_(plant.layout.get_node(NodeRole::kGateway, kNoUnit, 0)),
      sensor_count_(plant.layout.sensors_per_unit),
      gateway_count_(plant.layout.gateway_count),
      comparison_cycles_(2 * (get_round_trip_cycles(plant.timing) + Cycle{2}) + Cycle{kTagCount}) {}

void StampComparator::read_sensor_tags(const Participant& participant, IncarnationStamp::Tags& tags) const {
  Reader<Sample>(participant).for_each([&](const Sample&, const MessageInfo& info) {
    const int index = info.source - first_sensor_;
    if (index >= 0 && index < sensor_count_) tags[index] = make_tag(info.incarnation);
  });
}

void StampComparator::take_stamp(const Participant& participant, std::uint64_t version, const MessageInfo* writer) {
  is_from_earlier_boot_ = false;
  stamp_ = {.version = version, .is_from_write = writer != nullptr};
  read_sensor_tags(participant, stamp_.tags);
  for (int index = 0; index < gateway_count_ && writer != nullptr; ++index) {
    const auto gateway = static_cast<NodeId>(first_gateway_ + index);
    const std::optional<std::uint64_t> incarnation =
        gateway == writer->source ? writer->incarnation : participant.find_incarnation(gateway, kNoCycle);
    if (incarnation) stamp_.tags[kMaxSensorsPerUnit + index] = make_tag(*incarnation);
    if (gateway == writer->source) stamp_.writer_index = static_cast<std::uint32_t>(index);
  }
}

StampReport StampComparator::describe_stored_stamp(const Participant& participant) {
  const Cycle cycle = participant.get_cycle();
  boot_cycle_ = boot_cycle_ == kNoCycle ? cycle : boot_cycle_;
  read_sensor_tags(participant, present_tags_);
  for (int index = 0; index < gateway_count_; ++index) {
    if (const auto incarnation = participant.find_incarnation(static_cast<NodeId>(first_gateway_ + index), boot_cycle_))
      present_tags_[kMaxSensorsPerUnit + index] = make_tag(*incarnation);
  }

  StampReport report;
  StaticVector<std::uint32_t, kTagCount> later_tags;
  bool has_survivor = false;
  for (std::size_t index = 0; index < kTagCount; ++index) {
    if (stamp_.tags[index] == 0) continue;
    const bool has_restarted = present_tags_[index] != 0 && present_tags_[index] != stamp_.tags[index];
    report.may_supersede |= !has_restarted && stamp_.is_from_write != 0;
    // The other gateway can have restarted before the write, and its new incarnation been unknown.
    if (index >= kMaxSensorsPerUnit && index != kMaxSensorsPerUnit + stamp_.writer_index) continue;
    report.may_precede_boot = true;
    has_survivor |= present_tags_[index] == stamp_.tags[index];
    if (has_restarted) later_tags.push_back(present_tags_[index]);
  }
  // A node that has run since the stamp has kept the steady clock.
  report.may_precede_boot &= !has_survivor;
  if (report.may_precede_boot && !later_tags.empty())
    report.later_tag = later_tags[floor_mod(cycle, std::ssize(later_tags))];
  return report;
}

void StampComparator::compare_with_joiners(const Participant& participant, const PeerState& state,
                                           ReplicaInput& input) {
  StampReport& report = input.stamp_report;
  const bool has_stamp = stamp_.version == state.target.version;
  const bool is_from_write = has_stamp && stamp_.is_from_write != 0;
  report.may_supersede = is_from_write;
  if (has_stamp && is_from_earlier_boot_ && !state.is_driving()) report = describe_stored_stamp(participant);

  for (const PeerState* peer : input.joining_peers) {
    Joiner& joiner = joiners_[std::countr_zero(peer->own_mask)];
    if (joiner.version != peer->target.version || joiner.last_cycle != input.cycle - 1)
      joiner = {.version = peer->target.version, .first_cycle = input.cycle};
    joiner.last_cycle = input.cycle;
    // The comparison needs the sensors' incarnations, and nobody can start without their samples.
    if (input.measurement == nullptr) joiner.first_cycle = input.cycle;
    if (input.cycle - joiner.first_cycle < comparison_cycles_) input.new_peer_mask |= peer->own_mask;
    const std::uint32_t later_tag = peer->stamp_report.later_tag;
    if (is_from_write && later_tag != 0 && std::ranges::count(stamp_.tags, later_tag) != 0)
      joiner.later_version = stamp_.version;
    if (is_from_write && joiner.later_version == stamp_.version && joiner.version > stamp_.version)
      report.superseded_mask |= peer->own_mask;
  }
}

}  // namespace peerex
