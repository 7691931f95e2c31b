#include "nodes/gateway/link_monitor.h"

#include "config/lan_path.h"
#include "core/state_archive.h"

namespace peerex {
namespace {

/// Lets the reports of one failure arrive. A link that is behind another also waits for a lost report to be repeated,
/// which could show that the other has failed.
constexpr StepIndex kRootLinkDelayCycles = 20;
constexpr StepIndex kInnerLinkDelayCycles = kStatusPeriodCycles + 20;
/// The path alarms with a long lease clear up to one period after those with a short one.
constexpr StepIndex kMaskingCycles = StepIndex{2} * kHeartbeatPeriodCycles;
/// A control path that resumes, after a restart or a repair on the other LAN, counts as working for its lease and until
/// its new alarm has arrived.
constexpr StepIndex kClearDelayCycles = 40;
/// A lossy link takes down other paths within this time, and no link behind it seems to fail for longer.
constexpr StepIndex kCommonCauseCycles = 500;
/// Ascending. After a node's return, a path's alarm is raised within its lease, and then has to arrive.
constexpr std::array kSettlingLeasesCycles{kControlLeaseCycles,
                                           get_topic_spec(Topic::kHeartbeat).qos.liveliness_lease_cycles};

/// Returns the nodes whose paths are no evidence: they report nothing, or nothing is reported about them.
std::vector<bool> find_unreachable_nodes(const AlarmCollector& collector, const std::vector<bool>& is_silent,
                                         const std::vector<bool>& is_live) {
  std::vector<bool> is_unreachable = is_silent;
  for (std::size_t observer = 0; observer < is_silent.size(); ++observer) {
    if (is_silent[observer]) continue;
    const ObserverAlarms& alarms = collector.get_alarms(observer);
    if (!alarms.is_complete) is_unreachable[observer] = true;
    for (const auto& [time_ns, sequence, change] : alarms.active_events) {
      if (change.alarm == Alarm::kObserverIsolated) is_unreachable[change.subject] = true;
      // One observer that is cut off on both LANs must not discard the evidence about all of its subjects.
      if (change.alarm == Alarm::kNodeDead && !is_live[change.subject]) is_unreachable[change.subject] = true;
    }
  }
  return is_unreachable;
}

}  // namespace

void LinkMonitor::add_route(LanId lan, const Path& path) {
  const std::vector<Link>& links = links_[lan];
  auto& [ports, offsets] = routes_[lan];
  for (std::array<DeviceId, 2> ends{path.subject, path.observer}; ends[0] != ends[1];) {
    if (links[ends[0]].depth + links[ends[1]].depth == 0) {
      ends[0] = plant_.topology[lan].devices[ends[0]].ring_next;
      ports.push_back(2 * ends[0] + 1);
      continue;
    }
    const std::size_t direction = links[ends[0]].depth >= links[ends[1]].depth ? 0 : 1;
    ports.push_back(2 * ends[direction] + static_cast<int>(direction));
    ends[direction] = links[ends[direction]].parent;
  }
  offsets.push_back(ports.size());
}

template <typename Visitor>
[[gnu::always_inline]] inline void LinkMonitor::visit_ports(LanId lan, const Path& path, Visitor visit) {
  const auto& [ports, offsets] = routes_[lan];
  Link* const links = links_[lan].data();
  for (const std::uint32_t port : std::span(ports.data() + offsets[path.index], ports.data() + offsets[path.index + 1]))
    visit(links[port / 2], links[port / 2].ports[port % 2]);
}

LinkMonitor::PathAlarms LinkMonitor::list_path_alarms(const AlarmCollector& collector) const {
  PathAlarms alarms;
  // For each subject, the last observer that has declared it dead.
  std::vector<NodeId> declaring_observers(observer_paths_.size(), kNoNode);
  for (NodeId observer = 0; observer < static_cast<NodeId>(observer_paths_.size()); ++observer) {
    const auto& events = collector.get_alarms(observer).active_events;
    for (const auto& [time_ns, sequence, change] : events) {
      if (change.alarm == Alarm::kNodeDead) declaring_observers[change.subject] = observer;
    }
    for (const auto& [time_ns, sequence, change] : events) {
      const bool is_dead = change.alarm == Alarm::kNodeDead;
      if (!is_dead && (change.alarm != Alarm::kPathDown || declaring_observers[change.subject] == observer)) continue;
      if (const Path* const path = find_path(observer, change.subject)) alarms.push_back({*path, is_dead, change.lan});
    }
  }
  return alarms;
}

LinkMonitor::LinkMonitor(const BootContext& context) : plant_(context.plant), node_(context.node) {
  for (const Flow& flow : context.flows) {
    const std::uint16_t lease_cycles = get_topic_spec(flow.topic).qos.liveliness_lease_cycles;
    if (lease_cycles == kInfiniteCycles) continue;
    for (const NodeId subscriber : flow.subscribers) paths_.push_back({subscriber, flow.source, lease_cycles});
  }
  std::ranges::sort(paths_);
  const auto duplicates =
      std::ranges::unique(paths_, {}, [](const Path& path) { return std::pair(path.observer, path.subject); });
  paths_.erase(duplicates.begin(), duplicates.end());
  for (std::uint32_t index = 0; Path & path : paths_) path.index = index++;
  for (int observer = 0; observer < plant_.layout.get_node_count(); ++observer)
    observer_paths_.emplace_back(std::ranges::equal_range(paths_, observer, {}, &Path::observer));
  settling_timers_.resize(plant_.layout.get_node_count());
  shortest_leases_cycles_.resize(plant_.layout.get_node_count(), kInfiniteCycles);
  for (const Path& path : paths_)
    shortest_leases_cycles_[path.subject] = std::min(shortest_leases_cycles_[path.subject], path.lease_cycles);

  for (LanId lan = 0; lan < LanId{kLanCount}; ++lan) {
    const std::vector<Device>& devices = plant_.topology[lan].devices;
    links_[lan].resize(devices.size());
    failed_links_[lan].resize(devices.size());
    retained_alarms_[lan].resize(plant_.layout.get_node_count());
    for (std::size_t device = 0; device < devices.size(); ++device) {
      links_[lan][device].parent = devices[device].parent;
      for (DeviceId parent = devices[device].parent; parent != kNoDevice; parent = devices[parent].parent) {
        ++links_[lan][device].depth;
        links_[lan][parent].has_switch_behind |= static_cast<int>(device) >= plant_.layout.get_node_count();
      }
    }
    for (const Path& path : paths_) add_route(lan, path);
  }
}

void LinkMonitor::update_alarms(const AlarmCollector& collector, const std::vector<bool>& is_silent, NodeCore& core) {
  const StepIndex step = core.get_participant().get_step();
  const bool is_recount_due = std::erase_if(recount_steps_, [&](StepIndex due_step) { return due_step <= step; }) != 0;
  if (std::exchange(counted_revision_, collector.get_revision()) != collector.get_revision() ||
      counted_silence_ != is_silent || is_recount_due) {
    counted_silence_ = is_silent;
    const PathAlarms alarms = list_path_alarms(collector);
    const std::vector<bool> is_supported = find_supported_nodes(alarms, is_silent);
    const std::vector<bool> is_unreachable =
        find_unreachable_nodes(collector, is_silent, find_live_nodes(alarms, is_silent, is_supported));
    const LeaseLimits settled_limits = update_settling_timers(is_unreachable, step);
    LeaseLimits reachable_limits(is_unreachable.size());
    for (std::size_t node = 0; node < is_unreachable.size(); ++node)
      reachable_limits[node] = is_unreachable[node] ? 0 : kInfiniteCycles;
    for (LanId lan = 0; lan < LanId{kLanCount}; ++lan) {
      update_retained_alarms(lan, collector, is_unreachable, step);
      confirm_named_links(lan, alarms, settled_limits, step);
      count_paths(lan, alarms, reachable_limits, step);
      mark_failed_ports(lan);
      discard_new_failures(lan, alarms, is_unreachable);
      failed_links_[lan] = find_failed_links(lan, is_silent, is_supported);
      if (!plant_.topology[lan].ring.empty()) {
        // The missing alarms of a returned node neither clear a named link, nor let its neighbour be named.
        const std::vector<bool> is_cut = find_cut_ring_links(lan, alarms, reachable_limits);
        const std::vector<bool> is_still_cut = find_cut_ring_links(lan, alarms, settled_limits);
        for (const DeviceId device : plant_.topology[lan].ring)
          failed_links_[lan][device] = is_cut[device] || (links_[lan][device].is_named && is_still_cut[device]);
      }
      mark_ambiguous_links(lan, alarms, reachable_limits);
      is_lan_healthy_[lan] = false;
    }
  }
  for (LanId lan = 0; lan < LanId{kLanCount}; ++lan) {
    if (!is_lan_healthy_[lan]) report_links(lan, failed_links_[lan], core);
  }
}

std::vector<bool> LinkMonitor::find_supported_nodes(const PathAlarms& alarms,
                                                    const std::vector<bool>& is_silent) const {
  std::vector<int> vote_margins(is_silent.size());
  const auto add_votes = [&](const Path& path, int count) {
    if (!is_silent[path.observer] && path.lease_cycles == shortest_leases_cycles_[path.subject])
      vote_margins[path.subject] += count;
  };
  for (const Path& path : paths_) add_votes(path, 1);
  for (const PathAlarm& alarm : alarms) {
    if (alarm.is_dead) add_votes(alarm.path, -2);
  }
  std::vector<bool> is_supported(is_silent.size());
  for (std::size_t node = 0; node < is_silent.size(); ++node) is_supported[node] = vote_margins[node] > 0;
  return is_supported;
}

std::vector<bool> LinkMonitor::find_live_nodes(const PathAlarms& alarms, const std::vector<bool>& is_silent,
                                               const std::vector<bool>& is_supported) const {
  std::vector<bool> is_live = is_supported;
  std::vector<std::array<int, kLanCount>> alarm_counts(is_silent.size());
  for (const auto& [path, is_dead, lan] : alarms) {
    if (is_dead || is_silent[path.observer] || path.lease_cycles != shortest_leases_cycles_[path.subject]) continue;
    if (++alarm_counts[path.subject][lan] >= 2) is_live[path.subject] = true;
  }
  return is_live;
}

const LinkMonitor::Path* LinkMonitor::find_path(NodeId observer, NodeId subject) const {
  const auto path = std::ranges::lower_bound(observer_paths_[observer], subject, {}, &Path::subject);
  return path == observer_paths_[observer].end() || path->subject != subject ? nullptr : &*path;
}

void LinkMonitor::update_retained_alarms(LanId lan, const AlarmCollector& collector,
                                         const std::vector<bool>& is_unreachable, StepIndex step) {
  const auto is_path_alarm = [&](const AlarmEvent& event) {
    return event.change.alarm == Alarm::kPathDown && event.change.lan == lan;
  };
  for (std::size_t observer = 0; observer < is_unreachable.size(); ++observer) {
    RetainedAlarms& retained = retained_alarms_[lan][observer];
    const bool was_unreachable = std::exchange(retained.was_unreachable, is_unreachable[observer]);
    if (is_unreachable[observer]) {
      retained.is_active = (retained.is_active || !was_unreachable) &&
                           std::ranges::any_of(collector.get_alarms(observer).active_events, is_path_alarm);
    } else if (std::exchange(retained.is_active, false)) {
      retained.outdated_end_step = step + get_alarm_delays(Alarm::kPathDown).clear_cycles;
      recount_steps_.push_back(retained.outdated_end_step);
    }
  }
}

LinkMonitor::LeaseLimits LinkMonitor::update_settling_timers(const std::vector<bool>& is_unreachable, StepIndex step) {
  const StepIndex previous_step = std::exchange(settling_update_step_, step);
  LeaseLimits limits(is_unreachable.size());
  for (std::size_t node = 0; node < is_unreachable.size(); ++node) {
    SettlingTimers& timers = settling_timers_[node];
    const bool was_unreachable = std::exchange(timers.was_unreachable, is_unreachable[node]);
    bool is_settled = !is_unreachable[node];
    for (std::size_t index = 0; index < timers.end_steps.size(); ++index) {
      StepIndex& end_step = timers.end_steps[index];
      if (is_unreachable[node]) {
        // Only a timer that an earlier update saw expired is reset, so that a restart loop cannot keep a link named.
        if (!was_unreachable && previous_step >= end_step) end_step = kNoStep;
      } else if (end_step == kNoStep) {
        end_step = step + kSettlingLeasesCycles[index] + kInnerLinkDelayCycles;
        if (std::ranges::find(recount_steps_, end_step) == recount_steps_.end()) recount_steps_.push_back(end_step);
      }
      is_settled &= step >= end_step;
      if (is_settled) limits[node] = kSettlingLeasesCycles[index];
    }
    if (is_settled) limits[node] = kInfiniteCycles;
  }
  return limits;
}

void LinkMonitor::confirm_named_links(LanId lan, const PathAlarms& alarms, const LeaseLimits& settled_limits,
                                      StepIndex step) {
  if (std::ranges::any_of(links_[lan], &Link::is_named)) {
    count_paths(lan, alarms, settled_limits, step);
    mark_failed_ports(lan);
  }
  for (std::size_t device = 0; device < links_[lan].size(); ++device) {
    Link& link = links_[lan][device];
    const bool has_unsettled_node =
        device < settled_limits.size() && settled_limits[device] < link.failure_lease_cycles;
    link.is_confirmed =
        link.is_named && (has_unsettled_node || std::ranges::any_of(link.ports, &PortCount::has_failed));
  }
}

void LinkMonitor::count_paths(LanId lan, const PathAlarms& alarms, const LeaseLimits& limits, StepIndex step) {
  for (Link& link : links_[lan]) {
    for (PortCount& port : link.ports)
      port.down_count = port.dead_count = port.outdated_count = port.total_alarm_count = 0;
    link.has_reachable_node = false;
  }
  for (NodeId node = 0; node < static_cast<NodeId>(limits.size()); ++node) {
    if (limits[node] == 0) continue;
    for (DeviceId device = node; device != kNoDevice; device = links_[lan][device].parent)
      links_[lan][device].has_reachable_node = true;
  }
  const auto count_path = [&](const Path& path, int PortCount::*count) {
    if (path.exceeds_limits(limits)) return;
    visit_ports(lan, path, [&](const Link&, PortCount& port) {
      if (port.lease_cycles == path.lease_cycles) ++(port.*count);
      if (count != &PortCount::outdated_count) ++port.total_alarm_count;
    });
  };
  if (std::ranges::none_of(alarms, [&](const PathAlarm& alarm) { return !alarm.is_dead && alarm.lan == lan; })) return;
  if (counted_limits_[lan] != limits) {
    counted_limits_[lan] = limits;
    count_reachable_paths(lan, limits);
  }
  for (const auto& [path, is_dead, alarm_lan] : alarms) {
    if (!is_dead && alarm_lan != lan) continue;
    count_path(path, is_dead ? &PortCount::dead_count : &PortCount::down_count);
    if (!is_dead && step < retained_alarms_[lan][path.observer].outdated_end_step)
      count_path(path, &PortCount::outdated_count);
  }
}

void LinkMonitor::count_reachable_paths(LanId lan, const LeaseLimits& limits) {
  for (Link& link : links_[lan]) link.ports = {};
  for (const Path& path : paths_) {
    if (path.exceeds_limits(limits)) continue;
    visit_ports(lan, path, [&](const Link&, PortCount& port) {
      if (path.lease_cycles < port.lease_cycles)
        port = {.lease_cycles = path.lease_cycles, .total_count = port.total_count};
      ++port.total_count;
      if (path.lease_cycles == port.lease_cycles) ++port.path_count;
    });
  }
}

void LinkMonitor::mark_failed_ports(LanId lan) {
  for (std::size_t device = 0; device < links_[lan].size(); ++device) {
    // Nearly all paths of an archive cross the trunk, so a node's own link gets no tolerance.
    const int min_down_pct = static_cast<int>(device) < plant_.layout.get_node_count() ? 100 : 90;
    for (PortCount& port : links_[lan][device].ports) {
      port.has_failed =
          port.down_count > 0 && 100 * port.down_count >= min_down_pct * (port.path_count - port.dead_count);
    }
  }
}

void LinkMonitor::count_independent_paths(LanId lan, const PathAlarms& alarms,
                                          const std::vector<bool>& is_unreachable) {
  for (Link& link : links_[lan]) {
    for (PortCount& port : link.ports) port.independent_count = port.independent_down_count = 0;
  }
  const auto count_path = [&](const Path& path, int PortCount::*count, int increment) {
    if (is_unreachable[path.observer] || is_unreachable[path.subject]) return;
    bool is_explained = false;
    visit_ports(lan, path,
                [&](const Link& link, const PortCount& port) { is_explained |= link.is_named && port.has_failed; });
    if (!is_explained) visit_ports(lan, path, [&](const Link&, PortCount& port) { port.*count += increment; });
  };
  for (const Path& path : paths_) count_path(path, &PortCount::independent_count, 1);
  for (const auto& [path, is_dead, alarm_lan] : alarms) {
    if (!is_dead && alarm_lan != lan) continue;
    count_path(path, is_dead ? &PortCount::independent_count : &PortCount::independent_down_count, is_dead ? -1 : 1);
  }
}

void LinkMonitor::mark_late_detected_ports(LanId lan) {
  for (Link& link : links_[lan]) {
    for (PortCount& port : link.ports) port.is_detected_late = false;
  }
  for (const Link& link : links_[lan]) {
    if (!link.is_named || link.parent == kNoDevice) continue;
    for (std::size_t direction = 0; direction < link.ports.size(); ++direction) {
      PortCount& uplink_port = links_[lan][link.parent].ports[direction];
      uplink_port.is_detected_late |= link.ports[direction].lease_cycles < uplink_port.lease_cycles;
    }
  }
}

void LinkMonitor::discard_new_failures(LanId lan, const PathAlarms& alarms, const std::vector<bool>& is_unreachable) {
  const auto has_new_failure = [](const Link& link) {
    return link.failure_step == kNoStep && std::ranges::any_of(link.ports, &PortCount::has_failed);
  };
  if (std::ranges::none_of(links_[lan], has_new_failure)) return;
  const bool has_named_link = std::ranges::any_of(links_[lan], &Link::is_named);
  const bool has_named_root_link =
      std::ranges::any_of(links_[lan], [](const Link& link) { return link.is_named && link.depth == 1; });
  if (has_named_link) {
    count_independent_paths(lan, alarms, is_unreachable);
    mark_late_detected_ports(lan);
  }
  for (Link& link : links_[lan]) {
    if (link.failure_step != kNoStep) continue;
    for (PortCount& port : link.ports) {
      // The last link of a failed switch has no independent path, nor has a trunk once its unit uplinks are named.
      const bool can_be_last_link =
          (link.depth == 1 && (has_named_root_link || link.has_switch_behind)) || port.is_detected_late;
      const bool is_explained =
          has_named_link && port.independent_down_count == 0 && (port.independent_count > 0 || !can_be_last_link);
      if (is_explained || port.outdated_count == port.down_count) port.has_failed = false;
    }
  }
}

std::vector<bool> LinkMonitor::find_failed_links(LanId lan, const std::vector<bool>& is_silent,
                                                 const std::vector<bool>& is_supported) const {
  const std::vector<Device>& devices = plant_.topology[lan].devices;
  std::vector<bool> is_heard(devices.size());
  bool hears_other_node = false;
  for (NodeId node = 0; node < static_cast<NodeId>(is_silent.size()); ++node) {
    // The cause of the silence of a node that its neighbours hear is nearer to this gateway.
    if (is_silent[node] && !is_supported[node]) continue;
    hears_other_node |= node != node_ && !is_silent[node];
    for (DeviceId device = node; device != kNoDevice; device = devices[device].parent) is_heard[device] = true;
  }
  std::vector<bool> has_failed(devices.size());
  for (std::size_t device = 0; device < devices.size(); ++device) {
    const Link& link = links_[lan][device];
    has_failed[device] = link.is_confirmed || std::ranges::any_of(link.ports, &PortCount::has_failed) ||
                         (link.has_switch_behind && !is_heard[device] && hears_other_node);
  }
  return has_failed;
}

std::vector<bool> LinkMonitor::find_cut_ring_links(LanId lan, const PathAlarms& alarms, const LeaseLimits& limits) {
  const LanTopology& topology = plant_.topology[lan];
  std::vector<PortCount> counts(topology.devices.size());
  const auto count_path = [&](const Path& path, int PortCount::*count) {
    if (path.exceeds_limits(limits)) return;
    visit_ports(lan, path, [&](const Link& link, const PortCount&) { ++(counts[&link - links_[lan].data()].*count); });
  };
  for (const auto& [path, is_dead, alarm_lan] : alarms) {
    if (is_dead || alarm_lan == lan) count_path(path, is_dead ? &PortCount::dead_count : &PortCount::down_count);
  }
  if (std::ranges::any_of(topology.ring, [&](DeviceId device) { return counts[device].down_count > 0; })) {
    for (const Path& path : paths_) count_path(path, &PortCount::path_count);
  }
  std::vector<bool> is_cut(counts.size());
  for (const DeviceId device : topology.ring) {
    const PortCount& count = counts[device];
    is_cut[device] = count.down_count > 0 && count.down_count + count.dead_count >= count.path_count;
  }
  return is_cut;
}

bool LinkMonitor::is_behind(LanId lan, DeviceId device, DeviceId uplink) const {
  while (device != kNoDevice && device != uplink) device = links_[lan][device].parent;
  return device == uplink;
}

template <typename Predicate>
std::vector<bool> LinkMonitor::find_exclusive_paths(LanId lan, const PathAlarms& alarms, const LeaseLimits& limits,
                                                    Predicate is_rival) {
  std::vector<bool> has_exclusive_path(links_[lan].size());
  std::vector<DeviceId> crossed_links;
  for (const auto& [path, is_dead, alarm_lan] : alarms) {
    if (is_dead || alarm_lan != lan || path.exceeds_limits(limits)) continue;
    crossed_links.clear();
    visit_ports(lan, path, [&](const Link& link, const PortCount& port) {
      const auto device = static_cast<DeviceId>(&link - links_[lan].data());
      if (failed_links_[lan][device] && (port.has_failed || link.depth == 0)) crossed_links.push_back(device);
    });
    for (const DeviceId device : crossed_links) {
      if (std::ranges::none_of(crossed_links, std::bind_front(is_rival, device))) has_exclusive_path[device] = true;
    }
  }
  return has_exclusive_path;
}

void LinkMonitor::mark_ambiguous_links(LanId lan, const PathAlarms& alarms, const LeaseLimits& limits) {
  std::vector<Link>& links = links_[lan];
  const LanTopology& topology = plant_.topology[lan];
  for (Link& link : links) link.is_ambiguous = false;
  if (std::ranges::equal(failed_links_[lan], links, {}, {}, &Link::is_named)) return;

  // The ring's links between two switches with reachable nodes have the same paths. Only the outer two can be told.
  std::vector<DeviceId> ring_sections(links.size(), kNoDevice);
  std::vector<bool> is_section_end(links.size());
  for (const DeviceId device : topology.ring) {
    DeviceId& section = ring_sections[device] = device;
    for (std::size_t count = 0; count < topology.ring.size() && !links[section].has_reachable_node; ++count)
      section = topology.devices[section].ring_next;
    if (links[device].has_reachable_node)
      is_section_end[device] = is_section_end[topology.devices[device].ring_next] = true;
  }
  const std::vector<bool> has_exclusive_path =
      find_exclusive_paths(lan, alarms, limits, [&](DeviceId device, DeviceId other) {
        return links[device].depth == 0 ? links[other].depth == 0 && ring_sections[other] != ring_sections[device]
                                        : !is_behind(lan, other, device);
      });
  // A link has the paths of the only one behind it that has a reachable node and is not named.
  std::vector<int> child_counts(links.size());
  std::vector<int> open_child_counts(links.size());
  for (const Link& link : links) {
    if (link.parent == kNoDevice) continue;
    ++child_counts[link.parent];
    if (link.has_reachable_node && !link.is_named) ++open_child_counts[link.parent];
  }
  const auto has_working_path = [](const PortCount& port) {
    return !port.has_failed || port.down_count + port.dead_count < port.path_count;
  };
  for (std::size_t device = 0; device < links.size(); ++device) {
    Link& link = links[device];
    if (link.depth == 0) {
      link.is_ambiguous = !is_section_end[device] || !has_exclusive_path[device];
    } else if (std::ranges::any_of(link.ports, &PortCount::has_failed)) {
      // A failed switch leaves no link with a path of its own, nor with a working one.
      link.is_ambiguous = (!has_exclusive_path[device] && std::ranges::all_of(link.ports, has_working_path)) ||
                          (open_child_counts[device] == 1 && child_counts[device] > 1);
    }
  }
}

bool LinkMonitor::may_have_common_cause(LanId lan, DeviceId device, StepIndex step) const {
  const std::vector<Link>& links = links_[lan];
  if (links[device].depth <= 1) return false;
  DeviceId root_link = device;
  while (links[root_link].depth > 1) root_link = links[root_link].parent;
  const int min_count = std::ranges::all_of(links[device].ports, &PortCount::has_failed) ? 3 : 1;
  int count = 0;
  for (DeviceId other = 0; other < static_cast<DeviceId>(links.size()) && count < min_count; ++other) {
    const std::optional<StepIndex>& other_step = links[other].unexplained_step;
    if (other_step && step - *other_step < kCommonCauseCycles && is_behind(lan, other, root_link) &&
        !is_behind(lan, other, device) && !is_behind(lan, device, other))
      ++count;
  }
  return count == min_count;
}

void LinkMonitor::report_links(LanId lan, const std::vector<bool>& has_failed, NodeCore& core) {
  const StepIndex step = core.get_participant().get_step();
  const std::vector<Device>& devices = plant_.topology[lan].devices;
  std::vector<Link>& links = links_[lan];
  bool is_ring_masking = false;
  for (const DeviceId device : plant_.topology[lan].ring) {
    if (links[device].ports[1].has_failed) links[device].masking_end_step = step + kMaskingCycles;
    is_ring_masking |= step < links[device].masking_end_step;
  }
  is_lan_healthy_[lan] = !is_ring_masking;
  for (DeviceId device = 0; device < static_cast<DeviceId>(devices.size()); ++device) {
    Link& link = links[device];
    if (!has_failed[device] && link.failure_step == kNoStep) continue;
    is_lan_healthy_[lan] = false;
    if (link.failure_step == kNoStep) link.failure_lease_cycles = kInfiniteCycles;
    for (const PortCount& port : link.ports) {
      if (port.has_failed) link.failure_lease_cycles = std::min(link.failure_lease_cycles, port.lease_cycles);
    }
    const StepIndex delay_cycles = link.depth == 1 ? kRootLinkDelayCycles : kInnerLinkDelayCycles;
    const bool was_named = link.is_named;
    if (!link.has_reachable_node) link.evidence_step = step + kInnerLinkDelayCycles;
    if (has_failed[device]) link.evidence_step = std::max(link.evidence_step, step + kClearDelayCycles);
    const bool is_failing = has_failed[device] || (was_named && step < link.evidence_step);
    if (is_failing) link.masking_end_step = step + kMaskingCycles;
    bool is_masked = is_ring_masking && !devices[device].is_ring_switch();
    for (DeviceId parent = devices[device].parent; parent != kNoDevice; parent = devices[parent].parent)
      is_masked |= step < links[parent].masking_end_step;
    // A link that was named before the one in front of it failed stays named.
    link.failure_step =
        is_failing && (was_named || !(is_masked || link.is_ambiguous)) ? std::min(link.failure_step, step) : kNoStep;
    const bool is_doubtful = !was_named && link.failure_step != kNoStep && may_have_common_cause(lan, device, step);
    const auto has_only_down_paths = [](const PortCount& port) {
      return port.has_failed && port.total_alarm_count >= port.total_count;
    };
    if (is_doubtful && std::ranges::none_of(link.ports, has_only_down_paths)) link.failure_step = step;
    link.is_named = step - (is_doubtful ? kCommonCauseCycles : delay_cycles) >= link.failure_step;
    if (link.is_named || is_masked) {
      link.unexplained_step.reset();
    } else if (is_failing) {
      link.unexplained_step = step;
    }
    core.set_condition({.subject = device, .alarm = Alarm::kLinkDown, .active = link.is_named, .lan = lan});
  }
}

template <typename Archive>
void LinkMonitor::serialize(Archive& archive) {
  archive(settling_update_step_, recount_steps_, counted_revision_, counted_silence_, counted_limits_, failed_links_,
          is_lan_healthy_);
  archive.transfer_fixed(settling_timers_);
  for (std::size_t lan = 0; lan < kLanCount; ++lan) {
    archive.transfer_fixed(links_[lan], retained_alarms_[lan]);
    archive.require(failed_links_[lan].size() == links_[lan].size(), "a LAN has another number of links");
  }
}
PEEREX_INSTANTIATE_SERIALIZE(LinkMonitor);

}  // namespace peerex
