#include "operator/distributed/share_merger.h"

#include "cluster/agreement/agreement_file.h"
#include "cluster/agreement/message_codec.h"
#include "core/error.h"
#include "core/file_tree.h"
#include "nodes/sensor/recorder.h"
#include "operator/audit/audit_format.h"
#include "operator/audit/audit_state.h"
#include "operator/runner/cycle_marker.h"
#include "operator/runner/initial_state.h"
#include "operator/service/unarchived_index.h"

namespace peerex {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

constexpr const char* kSpoolCopiesPath = "operator/spools";

/// The sensors of the station's host ran wherever the simulator did, so any host can have their spools.
bool is_moving_sensor(const Placement& placement, const Layout& layout, NodeId node) {
  return layout.get_role(node) == NodeRole::kSensor && placement.node_hosts[0][node] == placement.station_hosts[0];
}

void move_path(const fs::path& source, const fs::path& destination) {
  if (!exists(source)) return;
  remove_all(destination);
  create_directories(destination.parent_path());
  rename(source, destination);
}

/// Fills the sensor's slots with the best file of each capture: first those that no archive has, and then the newest.
void merge_spools(const std::map<HostId, PlantDirectory>& shares, const Layout& layout, NodeId sensor,
                  const PlantDirectory& directory) {
  struct Spool {
    std::ptrdiff_t measured_sample_count = -1;
    Cycle trigger_cycle = 0;
    fs::path path;
  };
  std::map<std::uint64_t, Spool> captures;
  for (const auto& [host, share] : shares) {
    for (const fs::path& parent : {share.get_path() / "nodes", share.get_path() / kSpoolCopiesPath}) {
      for (const fs::path& path : list_regular_files(parent / layout.get_node_name(sensor))) {
        const std::string bytes = read_file(path);
        const std::optional<SpoolContent> content = decode_spool(std::as_bytes(std::span(bytes)));
        if (!content) continue;
        const auto count = std::ssize(content->samples) - std::ranges::count(content->samples, kMissingSample);
        Spool& best = captures[content->info.capture_id];
        if (count > best.measured_sample_count) best = {count, content->info.trigger_cycle, path};
      }
    }
  }
  std::multimap<std::pair<int, Cycle>, fs::path> ranked_paths;
  for (const auto& [capture_id, spool] : captures) {
    int copy_count = 0;
    for (int index = 0; index < layout.archive_count; ++index) {
      const fs::path archive =
          directory.get_node_directory(layout, layout.get_node(NodeRole::kArchive, kNoUnit, index));
      copy_count += exists(archive / (get_record_path(layout, sensor, spool.trigger_cycle) + ".cfg")) ? 1 : 0;
    }
    ranked_paths.emplace(std::pair(copy_count, -spool.trigger_cycle), spool.path);
  }
  auto ranked = ranked_paths.begin();
  for (std::size_t slot_index = 0; slot_index < kCaptureSlotCount; ++slot_index) {
    const fs::path path = directory.get_node_directory(layout, sensor) / get_spool_name(slot_index);
    remove(path);
    if (ranked != ranked_paths.end()) move_path(ranked++->second, path);
  }
}

/// Returns the hosts' newest agreed state. Its "triggers" include those for which a host has only voted.
json read_agreed_state(const std::map<HostId, PlantDirectory>& shares, const Placement& placement) {
  std::multimap<std::uint64_t, AcceptorState, std::greater<>> states;
  std::map<std::int64_t, HostId> hosts_by_plant;
  for (const auto& [host, share] : shares) {
    const auto state = AgreementFile{share.get_path() / kLegacyAgreementPath, "running plant"}.load_state();
    if (!state || state->decision.value.empty()) continue;
    states.emplace(state->decision.version, *state);
    hosts_by_plant.emplace(decode_msgpack<json>(state->decision.value).at("identifier"), host);
  }
  if (hosts_by_plant.size() > 1) {
    throw InputError("the directories of hosts {} and {} belong to different plants; empty those of the wrong one",
                     placement.hosts[hosts_by_plant.begin()->second].name,
                     placement.hosts[hosts_by_plant.rbegin()->second].name);
  }
  if (states.empty()) return {{"runs", json::array()}, {"triggers", json::array()}};
  json newest = decode_msgpack<json>(states.begin()->second.decision.value);
  json triggers = json::array();
  for (const auto& [version, state] : states) {
    for (const std::string& value : {state.decision.value, state.accepted_value}) {
      if (version != states.begin()->first || value.empty()) continue;
      for (const char* key : {"triggers", "restored_triggers"})
        for (const json& trigger : decode_msgpack<json>(value).value(key, json::array())) triggers.push_back(trigger);
    }
  }
  newest["triggers"] = std::move(triggers);
  return newest;
}

Verdict get_unreported_verdict(const json& state) {
  Verdict verdict = state.value("restored_verdict", Verdict::kNotExercised);
  for (const json& run : state.at("runs")) {
    if (run.at("stop_count") != state.at("stop_count")) continue;
    const bool is_checked = run.at("has_finished") == true && run.at("has_unchecked_end") == false;
    verdict = combine_verdicts(verdict, combine_verdicts(run.at("earlier_verdict"), run.at("verdict")));
    if (!is_checked) verdict = combine_verdicts(verdict, Verdict::kNoVerdict);
  }
  return verdict;
}

void merge_node_directories(const std::map<HostId, PlantDirectory>& shares, const HostDirectory& host,
                            const PlantDirectory& directory) {
  const Placement& placement = host.get_placement();
  const Layout& layout = host.get_scenario().plant.layout;
  for (int node = 0; node < layout.get_node_count(); ++node) {
    const fs::path path = directory.get_node_directory(layout, node);
    const HostId owner = is_moving_sensor(placement, layout, node) ? host.get_own_id() : placement.node_hosts[0][node];
    // A share has only files, but an empty directory tells a lost disk from that of a new node.
    if (owner == host.get_own_id() && exists(host.get_directory().get_node_directory(layout, node)))
      create_directories(path);
    if (is_moving_sensor(placement, layout, node)) continue;
    if (shares.contains(owner)) move_path(shares.at(owner).get_node_directory(layout, node), path);
    remove(path / "write_count");
  }
  for (int node = 0; node < layout.get_node_count(); ++node) {
    if (is_moving_sensor(placement, layout, node)) merge_spools(shares, layout, node, directory);
  }
}

void merge_record_lists(const std::map<HostId, PlantDirectory>& shares, const json& state, const PlantConfig& plant,
                        const PlantDirectory& directory) {
  for (const auto& [host, share] : shares) {
    const fs::path path = share.get_settled_records_path();
    if (read_settled_revision(path) >= read_settled_revision(directory.get_settled_records_path()))
      move_path(path, directory.get_settled_records_path());
    // The list of an earlier simulator is out of date.
    if (!exists(directory.get_unarchived_index_path()) ||
        (!state.at("runs").empty() && state["runs"].back().at("owner") == host))
      move_path(share.get_unarchived_index_path(), directory.get_unarchived_index_path());
    const fs::path identity_path = "operator/identity.json";
    move_path(share.get_path() / identity_path, directory.get_path() / identity_path);
    move_path(share.get_request_ids_path(), directory.get_request_ids_path());
  }
  UnarchivedIndex index(directory, plant);
  for (const std::pair<UnitId, Cycle> trigger : state.at("triggers")) {
    for (int sensor_index = 0; sensor_index < plant.layout.sensors_per_unit; ++sensor_index) {
      const RecordKey key{trigger.first, static_cast<std::uint16_t>(sensor_index), 0, trigger.second};
      index.add_observation(kNoNode, make_loss_report(plant.layout, key, RecordLossReason::kNotArchived));
    }
  }
  index.write_changes();
}

}  // namespace

std::vector<std::string> list_share_files(const HostDirectory& host) {
  const Placement& placement = host.get_placement();
  const Layout& layout = host.get_scenario().plant.layout;
  const PlantDirectory& directory = host.get_directory();
  const bool is_whole = !is_legacy_share(directory);
  std::vector<std::string> names;
  const auto add_files = [&](const fs::path& root) {
    for (const fs::path& path : list_tree(root).files)
      names.push_back((root / path).lexically_relative(directory.get_path()));
  };
  add_files(directory.get_path() / (is_whole ? "nodes" : kSpoolCopiesPath));
  if (is_whole && names.empty()) return {};
  for (int node = 0; node < layout.get_node_count() && !is_whole; ++node) {
    // The directory of another host's archive is only a cache of some of its files.
    if (placement.node_hosts[0][node] == host.get_own_id() || is_moving_sensor(placement, layout, node))
      add_files(directory.get_node_directory(layout, node));
  }
  add_files(directory.get_path() / kEndedRunsPath);
  for (const fs::path& path : list_durable_state_files(directory))
    names.push_back(path.lexically_relative(directory.get_path()));
  if (!is_whole) names.emplace_back(kLegacyAgreementPath);
  std::ranges::sort(names);
  return names;
}

RunEnd merge_shares(const std::map<HostId, PlantDirectory>& shares, const HostDirectory& host,
                    const PlantDirectory& directory) {
  const PlantConfig& plant = host.get_scenario().plant;
  const json state = read_agreed_state(shares, host.get_placement());
  merge_node_directories(shares, host, directory);
  merge_record_lists(shares, state, plant, directory);
  Cycle cycle_limit = read_marked_cycle_limit(directory, plant);
  for (const auto& [owner, share] : shares) cycle_limit = std::max(cycle_limit, read_marked_cycle_limit(share, plant));
  for (const json& run : state.at("runs")) cycle_limit = std::max<Cycle>(cycle_limit, run.at("cycle_limit"));
  mark_cycle_limit(directory, cycle_limit);
  return {.number = state["runs"].empty() ? 0 : state["runs"].back().at("number").get<std::uint64_t>(),
          .verdict = get_unreported_verdict(state)};
}

HostId select_restored_copy(const std::map<HostId, PlantDirectory>& copies, const Placement& placement) {
  std::map<HostId, std::string> logs;
  for (const auto& [host, copy] : copies) {
    std::string& log = logs[host];
    for (const std::uint64_t number : list_audit_segments(copy)) log += read_file(get_audit_segment_path(copy, number));
  }
  const auto read_users = [&](HostId host) {
    AuditState state;
    state.read_changes(copies.at(host));
    return state.get_users();
  };
  const auto longest = std::ranges::max_element(logs, {}, [](const auto& entry) { return entry.second.size(); });
  for (const auto& [host, log] : logs) {
    if (longest->second.starts_with(log) || read_users(host) == read_users(longest->first)) continue;
    throw InputError(
        "the users of hosts {} and {} have been changed differently since their restore; restore the backup "
        "again, and change its users on one host",
        placement.hosts[host].name, placement.hosts[longest->first].name);
  }
  return longest->first;
}

PlantDirectory select_newest_replica(const std::map<HostId, PlantDirectory>& replicas, const PlantConfig& plant) {
  // The replicas are at different points of one history, in which each element only grows.
  const auto measure_progress = [&](const auto& entry) {
    const PlantDirectory& replica = entry.second;
    std::vector<std::uint64_t> progress = read_newest_versions(replica, plant);
    const std::vector<std::uint64_t> segments = list_audit_segments(replica);
    progress.push_back(segments.empty() ? 0 : segments.back());
    progress.push_back(segments.empty() ? 0 : file_size(get_audit_segment_path(replica, segments.back())));
    progress.push_back(list_tree(replica.get_path() / "nodes").files.size());
    return progress;
  };
  return std::ranges::max_element(replicas, {}, measure_progress)->second;
}

void remove_share_files(const PlantDirectory& directory) {
  for (const char* name :
       {"spools", "archive1_index.bin", "archive2_index.bin", "agreement.discarded", "agreement.bin"})
    remove_all(directory.get_state_directory() / name);
}

}  // namespace peerex
