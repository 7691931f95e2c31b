#include <utility>

#include "campaign/schedule_builder.h"
#include "checker/result.h"

namespace peerex {
namespace {

using enum EventType;
using enum NodeRole;

constexpr int kAllNodes = std::numeric_limits<int>::max();

/// Correlated faults around one unit. Their times count from the start of the pattern.
class FaultPattern {
 public:
  FaultPattern(ScheduleBuilder& builder, UnitId unit)
      : builder_(builder),
        random_(builder.random),
        unit_(unit),
        duration_ns_(builder.draw_fault_duration_ns()),
        jitter_ns_(random_.draw_choice({0, 1, 5, 30}) * builder.get_cycle_ns()) {}

  std::vector<Event> faults;

  void add_random_faults() {
    const TimeNs window_ns = random_.draw_duration_ns(5, 500);
    for (int count = 4 + random_.draw_index(20); count > 0; --count) {
      const NodeId node = builder_.draw_node(draw_role(), unit_);
      const TimeNs start_ns = random_.draw_time_ns(window_ns);
      const auto lan = static_cast<LanId>(random_.draw_index(kLanCount));
      faults.push_back(random_.draw_boolean(0.7)
                           ? builder_.draw_node_fault(node, start_ns)
                           : builder_.draw_network_fault(lan, builder_.draw_path_device(lan, node), start_ns));
    }
  }

  /// Two or more nodes of one role, with the same fault or with different ones.
  void add_role_faults() {
    const NodeRole role = draw_role();
    const int count = 2 + random_.draw_index(builder_.get_layout().get_role_count(role));
    const bool is_common_mode = random_.draw_boolean();
    for (const NodeId node : builder_.draw_nodes(role, unit_, count)) {
      Event fault = is_common_mode && !faults.empty() ? faults.front() : builder_.draw_node_fault(node, 0);
      fault.target = node;
      add_concurrent_fault(fault);
    }
  }

  void add_controller_power_loss() { add_power_loss(kController); }

  void add_total_power_loss() {
    for (const NodeRole role : {kController, kSensor, kBridge, kGateway, kArchive}) add_power_loss(role);
  }

  /// Only disks keep the setpoint, and the unit has to start before one of its controllers returns.
  void add_unit_power_loss() {
    jitter_ns_ = std::min(jitter_ns_, builder_.get_cycle_ns());
    for (const NodeRole role : {kBridge, kController}) add_power_loss(role);
    faults.back().duration_ns += random_.draw_duration_ns(10, 200);
  }

  /// Two controllers are down while a third has a fault, so the median cannot hide that one.
  void add_unmasked_fault() {
    const std::vector<NodeId> nodes = builder_.draw_nodes(kController, unit_, 3);
    const Event fault = builder_.draw_node_fault(nodes[2], random_.draw_duration_ns(0.1, 30));
    duration_ns_ = fault.start_ns + fault.duration_ns + random_.draw_duration_ns(1, 100);
    for (const NodeId node : {nodes[0], nodes[1]})
      add_concurrent_fault(builder_.draw_node_fault(node, 0, random_.draw_choice({kCrash, kPause})));
    faults.push_back(fault);
  }

  /// Each fault starts while the previous controller rejoins.
  void add_rolling_faults() {
    TimeNs time_ns = 0;
    for (int count = 3 + random_.draw_index(10); count > 0; --count) {
      const NodeId node = builder_.draw_node(kController, unit_);
      Event fault = builder_.draw_node_fault(node, time_ns, random_.draw_choice({kCrash, kCrash, kPause, kIsolate}));
      fault.duration_ns = random_.draw_duration_ns(0.1, 20);
      time_ns += random_.draw_time_ns(fault.duration_ns + 4 * builder_.get_cycle_ns());
      faults.push_back(fault);
    }
  }

  /// Cuts some controllers off from the other controllers, and from a random part of the other nodes.
  void add_partition() {
    const std::vector<NodeId> controllers = builder_.draw_nodes(kController, unit_, kAllNodes);
    const auto boundary = controllers.begin() + 1 + random_.draw_index(2);
    std::vector<NodeId> near_side(controllers.begin(), boundary);
    std::vector<NodeId> far_side(boundary, controllers.end());
    for (const NodeRole role : {kSensor, kBridge, kGateway, kArchive}) {
      if (random_.draw_boolean(0.3)) continue;
      const double far_probability = random_.draw_choice({0.0, 0.5, 0.5, 1.0});
      for (const NodeId node : builder_.draw_nodes(role, unit_, kAllNodes))
        (random_.draw_boolean(far_probability) ? far_side : near_side).push_back(node);
    }
    const auto direction = random_.draw_enumerator<Direction>();
    for (const NodeId node : near_side)
      add_concurrent_fault({.type = kIsolate, .target = node, .direction = direction, .from = far_side});
  }

  void add_faults_on_both_lans() {
    NodeId node = builder_.draw_node(draw_role(), unit_);
    for (LanId lan = 0; lan < kLanCount; ++lan) {
      add_concurrent_fault(builder_.draw_network_fault(lan, builder_.draw_path_device(lan, node), 0));
      if (random_.draw_boolean(0.3)) node = builder_.draw_node(draw_role(), unit_);
    }
  }

  void add_loss_on_both_lans() {
    const double loss_ratio = random_.draw_decimal(0.2, 0.95);
    duration_ns_ = random_.draw_duration_ns(20, 1000);
    for (const NodeId node : builder_.draw_nodes(draw_role(), unit_, kAllNodes)) {
      for (LanId lan = 0; lan < kLanCount; ++lan)
        add_concurrent_fault({.type = kLinkNoise, .target = node, .lan = lan, .loss_ratio = loss_ratio});
    }
  }

  /// An outage stops every controller, and further faults begin and end while they start the unit again.
  void add_interrupted_start() {
    duration_ns_ = random_.draw_duration_ns(3, 60);
    jitter_ns_ = std::min(jitter_ns_, 5 * builder_.get_cycle_ns());
    const EventType type = random_.draw_choice({kCrash, kPause, kIsolate, kIsolate});
    const std::vector<NodeId> controllers = builder_.draw_nodes(kController, unit_, kAllNodes);
    for (const NodeId node : controllers) add_concurrent_fault(builder_.draw_node_fault(node, 0, type));
    for (const NodeRole role : {kSensor, kBridge}) {
      if (random_.draw_boolean()) faults.push_back(builder_.draw_node_fault(builder_.draw_node(role, unit_), 0));
    }
    TimeNs start_ns = random_.draw_time_ns(duration_ns_);
    TimeNs end_ns = duration_ns_ + random_.draw_time_ns(10 * builder_.get_cycle_ns());
    for (int count = 1 + random_.draw_index(3); count > 0; --count) {
      Event fault = builder_.draw_node_fault(controllers[random_.draw_boolean(0.9) ? 0 : 1], start_ns);
      if (count > 1) fault.duration_ns = end_ns - start_ns;
      faults.push_back(fault);
      start_ns = end_ns + random_.draw_time_ns(2 * builder_.get_cycle_ns());
      end_ns = start_ns + random_.draw_duration_ns(0.5, 6);
    }
  }

  /// Controllers rejoin while one peer is cut off from some nodes and a sensor has a fault.
  void add_rejoin_during_cut() {
    const std::vector<NodeId> controllers = builder_.draw_nodes(kController, unit_, 2 + random_.draw_index(2));
    add_concurrent_fault(builder_.draw_node_fault(builder_.draw_node(kSensor, unit_), 0, kSensorFault));
    Event cut{.type = kIsolate, .target = controllers[0], .direction = random_.draw_enumerator<Direction>()};
    cut.from = builder_.draw_nodes(kSensor, unit_, random_.draw_index(builder_.get_layout().get_role_count(kSensor)));
    for (const NodeId node : std::span(controllers).subspan(1)) {
      cut.from.push_back(node);
      Event fault = builder_.draw_node_fault(node, 0, random_.draw_choice({kCrash, kPause}));
      fault.duration_ns = random_.draw_duration_ns(1, 30);
      faults.push_back(fault);
    }
    add_concurrent_fault(cut);
  }

  /// Half or more of the sensors lose their voltage inputs, at once or by a drift.
  void add_sensing_faults() {
    Event fault{.type = kSensorFault, .sensor_fault_mode = random_.draw_enumerator<SensorFaultMode>()};
    if (fault.sensor_fault_mode == SensorFaultMode::kGain) {
      fault.gain = random_.draw_boolean() ? 0 : random_.draw_decimal(0.3, 1.5);
      fault.ramp_ms = random_.draw_choice({0.0, 0.0, 100.0, 1000.0});
    }
    const int sensor_count = builder_.get_layout().sensors_per_unit;
    for (const NodeId node :
         builder_.draw_nodes(kSensor, unit_, sensor_count - random_.draw_index(sensor_count / 2 + 1))) {
      fault.target = node;
      add_concurrent_fault(fault);
    }
  }

 private:
  NodeRole draw_role() { return random_.draw_boolean(0.35) ? kController : random_.draw_enumerator<NodeRole>(); }

  void add_concurrent_fault(Event fault) {
    fault.start_ns = random_.draw_time_ns(jitter_ns_);
    fault.duration_ns = duration_ns_ + random_.draw_time_ns(jitter_ns_);
    faults.push_back(std::move(fault));
  }

  /// One of the nodes can return with an old or empty disk.
  void add_power_loss(NodeRole role) {
    auto disk = random_.draw_enumerator<DiskState>();
    for (const NodeId node : builder_.draw_nodes(role, unit_, kAllNodes))
      add_concurrent_fault({.type = kCrash, .target = node, .disk = std::exchange(disk, DiskState::kKept)});
  }

  ScheduleBuilder& builder_;
  ScheduleRandom& random_;
  UnitId unit_;
  TimeNs duration_ns_;
  TimeNs jitter_ns_;
};

constexpr auto kPatterns = std::to_array<std::pair<const char*, void (FaultPattern::*)()>>({
    {"pattern.random_faults", &FaultPattern::add_random_faults},
    {"pattern.role_faults", &FaultPattern::add_role_faults},
    {"pattern.controller_power_loss", &FaultPattern::add_controller_power_loss},
    {"pattern.total_power_loss", &FaultPattern::add_total_power_loss},
    {"pattern.unit_power_loss", &FaultPattern::add_unit_power_loss},
    {"pattern.unmasked_fault", &FaultPattern::add_unmasked_fault},
    {"pattern.rolling_faults", &FaultPattern::add_rolling_faults},
    {"pattern.partition", &FaultPattern::add_partition},
    {"pattern.faults_on_both_lans", &FaultPattern::add_faults_on_both_lans},
    {"pattern.loss_on_both_lans", &FaultPattern::add_loss_on_both_lans},
    {"pattern.interrupted_start", &FaultPattern::add_interrupted_start},
    {"pattern.rejoin_during_cut", &FaultPattern::add_rejoin_during_cut},
    {"pattern.sensing_faults", &FaultPattern::add_sensing_faults},
});

/// Keeps some controllers from receiving or syncing `request`.
void add_degraded_quorum(ScheduleBuilder& builder, const Event& request) {
  ScheduleRandom& random = builder.random;
  builder.features.insert("pattern.degraded_quorum");
  const EventType type = random.draw_choice({kDiskFault, kDiskFault, kDiskFault, kPause, kIsolate});
  Event fault = builder.draw_node_fault(builder.draw_node(kController, request.target), request.start_ns, type);
  // The quorum read takes about two cycles.
  if (type != kDiskFault) fault.start_ns += random.draw_time_ns(4 * builder.get_cycle_ns());
  fault.duration_ns = random.draw_duration_ns(10, 100);
  for (const NodeId node : builder.draw_nodes(kController, request.target, 1 + random.draw_index(4))) {
    fault.target = node;
    builder.add_event(fault);
  }
}

void add_pattern(ScheduleBuilder& builder, TimeNs request_ns) {
  ScheduleRandom& random = builder.random;
  const UnitId unit = builder.draw_unit();
  const auto& [name, add_faults] = kPatterns[random.draw_index(kPatterns.size())];
  builder.features.insert(name);
  FaultPattern pattern(builder, unit);
  (pattern.*add_faults)();

  // Most patterns begin while a request is in progress or as it is acknowledged, and some get a retry of it.
  Event request = builder.draw_request(unit, request_ns);
  const bool has_request = random.draw_boolean(0.7);
  const bool follows_acknowledgement = has_request && random.draw_boolean(0.35);
  const TimeNs start_ns = request.start_ns + (has_request ? random.draw_time_ns(10 * builder.get_cycle_ns()) : 0);
  if (has_request) builder.add_event(request);
  if (has_request && random.draw_boolean(0.4)) add_degraded_quorum(builder, request);
  for (Event& fault : pattern.faults) {
    if (follows_acknowledgement) {
      fault.after_acknowledgement = request.request_id;
      fault.duration_ns = std::min(fault.duration_ns, builder.fault_end_ns - request.start_ns - fault.start_ns);
    } else {
      fault.start_ns += start_ns;
    }
    if (fault.duration_ns > 0) builder.add_event(fault);
  }
  while (has_request && random.draw_boolean(0.4)) {
    request.start_ns += random.draw_duration_ns(2, 600);
    request.gateway = builder.draw_node(kGateway, kNoUnit);
    builder.add_event(random.draw_boolean() ? request : builder.draw_request(unit, request.start_ns));
  }
}

/// Fills the run with short episodes of one or two patterns. Most defects need a fault to begin or end in a particular
/// cycle of a recovery, so the number of recoveries matters more than the length of the faults.
void add_episodes(ScheduleBuilder& builder) {
  constexpr TimeNs kEpisodeNs = 130 * kMillisecond;
  builder.features.insert("pattern.episodes");
  const TimeNs fault_end_ns = builder.fault_end_ns;
  for (TimeNs start_ns = 0; start_ns + kEpisodeNs <= fault_end_ns; start_ns += kEpisodeNs) {
    for (int count = 1 + builder.random.draw_index(2); count > 0; --count) {
      builder.fault_end_ns = start_ns + builder.random.draw_duration_ns(40, 110);
      add_pattern(builder, start_ns + builder.random.draw_time_ns(20 * kMillisecond));
    }
  }
  builder.fault_end_ns = fault_end_ns;
}

}  // namespace

void add_faults_beyond_premise(ScheduleBuilder& builder) {
  for (int count = 1 + builder.random.draw_index(7 + builder.get_layout().unit_count); count > 0; --count)
    add_pattern(builder, builder.draw_start_ns());
  if (builder.random.draw_boolean(0.3)) add_episodes(builder);
  // A recovered unit accepts requests, and one that has lost every copy of its setpoint waits for one.
  const TimeNs recovered_ns = builder.fault_end_ns + kRecoveryCycleCount * builder.get_cycle_ns();
  for (int unit = 0; unit < builder.get_layout().unit_count; ++unit)
    builder.scenario.events.push_back(builder.draw_request(unit, recovered_ns));
}

}  // namespace peerex
