#include "checker/voltage/station_targets.h"

#include "checker/promises.h"
#include "config/unit_ids.h"
#include "core/bytes.h"

namespace peerex {
namespace {

/// The part of a setpoint store's header that is read here. docs/formats.md gives the layout.
struct StoredHeader {
  std::array<std::byte, 48> leading_fields;
  std::int64_t plant_identifier;
  std::uint64_t unit;
  std::array<std::byte, 80> other_fields;
  std::uint32_t target_checksum;
  std::uint32_t padding;
  Setpoint target;
};
constexpr std::array<std::uint64_t, 2> kHeaderOffsets{0, 4096};

/// Returns the target in the store with which `node` began the run. Each controller of a unit has a copy.
Setpoint read_initial_target(const StationEvidence& station, NodeId node) try {
  const std::optional<RunFile> file = station.run.open_node_file(
      fmt::format("{}/nodes/{}/setpoint.store", kInitialStateDirectory, station.layout.get_node_name(node)));
  Setpoint target;
  for (const std::uint64_t offset : kHeaderOffsets) {
    StoredHeader header{};
    if (!file || file->get_size() < offset + sizeof header ||
        !file->read_range(offset, std::as_writable_bytes(std::span(&header, 1))))
      continue;
    const bool is_own = header.unit == station.layout.get_unit(node) &&
                        (station.plant.identifier == 0 || header.plant_identifier == station.plant.identifier);
    if (is_own && header.target_checksum == compute_crc32c(get_bytes(header).subspan(offsetof(StoredHeader, padding))))
      raise_station_target(target, header.target);
  }
  return target;
} catch (const std::system_error&) {
  // The controller could not read it either.
  return {};
}

SetpointChange find_earlier_target(const StationEvidence& station) {
  if (station.carried != nullptr && !station.carried->joint_states.empty()) {
    const JointEnvelopeState& state = station.carried->joint_states.front();
    if (state.target.version != 0) return {state.target_ns, state.target};
  }
  SetpointChange initial{-kNever, {}};
  if (!station.plant.has_used_disks) return initial;
  for (const UnitId unit : get_unit_ids(station.layout)) {
    for (const NodeId node : get_role_nodes(station.layout, NodeRole::kController, unit))
      raise_station_target(initial.setpoint, read_initial_target(station, node));
  }
  return initial;
}

}  // namespace

std::vector<SetpointChange> list_station_targets(const StationEvidence& station, std::span<const MachineTrace> traces) {
  std::vector<SetpointChange> changes{find_earlier_target(station)};
  for (const MachineTrace& trace : traces)
    changes.insert(changes.end(), trace.setpoints.begin(), trace.setpoints.end());
  std::ranges::stable_sort(changes, {}, &SetpointChange::time_ns);
  std::vector<SetpointChange> targets;
  for (Setpoint target; const SetpointChange& change : changes) {
    if (raise_station_target(target, change.setpoint)) targets.push_back(change);
  }
  return targets;
}

SetpointChange find_station_target(std::span<const SetpointChange> targets, TimeNs time_ns) {
  const auto later = std::ranges::lower_bound(targets, time_ns, {}, &SetpointChange::time_ns);
  return later != targets.begin() ? *(later - 1) : SetpointChange{};
}

}  // namespace peerex
