#include "nodes/gateway/gateway_node.h"

#include "config/path_delay.h"
#include "config/unit_ids.h"
#include "control/regulator.h"
#include "core/request_id.h"
#include "core/state_archive.h"

namespace peerex {
namespace {

/// Requests found after a longer pause may have been abandoned by their clients, and must not take effect now.
constexpr std::int64_t kMaxQueuedRequestAgeCycles = 100;
/// Exceeds the difference between the two gateways' copies of the steady clock.
constexpr Cycle kMaxVersionClockSkewCycles = 16;

TimeNs get_max_path_delay_ns(const PlantConfig& plant, NodeId gateway, UnitId unit) {
  TimeNs delay_ns = 0;
  for (int index = 0; index < int{kControllersPerUnit}; ++index) {
    const NodeId controller = plant.layout.get_node(NodeRole::kController, unit, index);
    delay_ns = std::max(delay_ns, get_path_delay_ns(plant, gateway, controller));
  }
  return delay_ns;
}

/// Returns the longest time from a poll to a reply of `unit` on idle links.
std::int64_t get_max_idle_delay_cycles(const PlantConfig& plant, NodeId gateway, UnitId unit) {
  return get_round_trip_cycles(plant.timing) +
         2 * ceil_div(get_max_path_delay_ns(plant, gateway, unit), from_us(plant.timing.cycle_us));
}

/// It covers both gateways, because a conditional attempt waits out the timeouts of the other one too.
Cycle get_link_delay_cycles(const PlantConfig& plant, UnitId unit) {
  TimeNs delay_ns = 0;
  for (int index = 0; index < plant.layout.gateway_count; ++index) {
    const NodeId gateway = plant.layout.get_node(NodeRole::kGateway, kNoUnit, index);
    delay_ns = std::max(delay_ns, get_max_path_delay_ns(plant, gateway, unit));
  }
  return delay_ns / from_us(plant.timing.cycle_us);
}

}  // namespace

GatewayNode::GatewayNode(const BootContext& context)
    : plant_(&context.plant),
      node_(context.node),
      incarnation_(context.incarnation),
      cycle_ns_(from_us(context.plant.timing.cycle_us)),
      core_(context),
      monitor_(context, core_),
      joint_orders_(context, core_.get_participant(), monitor_),
      writer_(context),
      request_ids_(context, core_.get_participant()),
      reply_load_(context.plant, node_) {
  for (const UnitId unit : get_unit_ids(context.plant.layout)) {
    queues_.emplace_back(context.plant, context.plant.layout.get_role_index(node_), incarnation_,
                         get_link_delay_cycles(context.plant, unit));
    poll_limiters_.emplace_back(get_max_idle_delay_cycles(context.plant, node_, unit));
  }
  record_earlier_versions();
  if (context.disk.has_unreadable_file()) core_.set_alarm(Alarm::kStoreDamaged, context.node, true);
}

void GatewayNode::step(const StepInput& input, std::span<const StorageCompletion> completions, StepOutput& output) {
  // The free-running counter measures a pause even if the clock is stepped during it.
  now_ += now_ == 0 ? 1 : std::max<Cycle>((input.step_interval_ns + cycle_ns_ / 2) / cycle_ns_, 1);

  core_.begin_step(input, output);
  writer_.handle_completions(completions, now_);
  monitor_.step(now_, completions, writer_.has_disk_error());
  if (!get_version_cycle()) start_steady_clock();
  request_ids_.begin_step(now_, get_version_cycle().value_or(input.cycle));
  read_replies();
  for (const ClientRequest& request : input.client_requests) {
    accept_request(request, input.request_wait_cycles);
  }
  send_polls();
  record_results();
  monitor_.get_version_tracker().send_notices(request_ids_.get_log().get_end());
  request_ids_.send_frames();
  joint_orders_.step(now_);
  write_files();
  report_results(output);
  if (input.client_requests.size() < kMaxClientRequestsPerStep) record_earlier_versions();
  core_.end_step(output);
}

void GatewayNode::start_steady_clock() {
  Participant& participant = core_.get_participant();
  Reader<StatusMessage>(participant).for_each([&](const StatusMessage&, const MessageInfo& info) {
    if (plant_->layout.get_role(info.source) == NodeRole::kController)
      participant.start_steady_clock(info.source, info.cycle);
  });
}

void GatewayNode::accept_request(const ClientRequest& request, std::int64_t max_age_cycles) {
  if (is_order_notice(request.kind)) {
    if (request.unit < queues_.size()) queues_[request.unit].add_order_notice(request, now_, max_age_cycles);
    return;
  }
  const bool is_valid = request.unit < queues_.size() &&
                        (request.kind == AttemptKind::kRead ||
                         is_valid_setpoint(plant_->units[request.unit].regulator, request.mode, request.value_pu));
  request_ids_.add_request(request, get_version_limit(request.unit, max_age_cycles));
  if (request.unit >= queues_.size() || (!is_valid && !may_have_been_valid(request, *plant_))) {
    new_results_.push_back({request.attempt_id, 0, request.unit, SetpointResult::kRefused, ReplyReason::kInvalidValue});
  } else if (request.kind == AttemptKind::kExpired) {
    new_results_.push_back(make_unwritten_reply(request, ReplyReason::kRequestIdExpired));
  } else if (max_age_cycles > kMaxQueuedRequestAgeCycles || request.kind == AttemptKind::kAbandoned) {
    new_results_.push_back(make_unwritten_reply(request, ReplyReason::kTimeout));
  } else if (!enqueue_request(request, is_valid, max_age_cycles)) {
    new_results_.push_back(make_unwritten_reply(request, ReplyReason::kOverloaded));
  } else if (is_valid) {
    request_ids_.add_arrival(request);
  }
}

bool GatewayNode::enqueue_request(const ClientRequest& request, bool is_valid, std::int64_t wait_cycles) {
  const VersionStore& versions = get_version_store();
  RequestQueue& queue = queues_[request.unit];
  if (!is_station_mode(request.mode))
    return queue.add_request(request, now_, is_valid, wait_cycles, versions.get_version(request.unit));
  const std::uint64_t highest_version = std::max(versions.get_highest_version(), monitor_.get_station_target().version);
  std::optional<std::uint64_t> named_version;
  if (compares_version(request.kind)) {
    named_version = request.version_tag == hash_version(highest_version) ? highest_version
                                                                         : versions.find_version(request.version_tag);
  }
  // A later setpoint of another unit can be below a version that leads plant time.
  const auto named_cycle = static_cast<Cycle>(named_version.value_or(0) / kVersionsPerCycle);
  if (request.kind == AttemptKind::kRetry &&
      named_cycle > wrap_version_cycle(get_version_cycle().value_or(0)) + kMaxVersionClockSkewCycles)
    named_version.reset();
  if (!queue.add_request(request, now_, is_valid, wait_cycles, highest_version,
                         named_version.value_or(RequestQueue::kUnknownVersion)))
    return false;
  // Without a backlog, the unit reports a binding that the log lacks before the other parts write.
  const bool may_be_bound =
      request_ids_.get_log().find_record(make_record_key(request.unit, request.request_key)) != nullptr ||
      (queue.has_backlog() && !request_ids_.is_log_current());
  if (is_valid) station_requests_.add_part(request, may_be_bound);
  return true;
}

void GatewayNode::read_replies() {
  const Layout& layout = plant_->layout;
  Reader<SetpointReply>(core_.get_participant()).for_each([&](const SetpointReply& reply, const MessageInfo& info) {
    if (reply.gateway_incarnation != incarnation_ || layout.get_role(info.source) != NodeRole::kController) return;
    poll_limiters_[layout.get_unit(info.source)].add_reply(reply.poll_number, now_);
    monitor_.add_reply(info.source, info.cycle, reply);
    queues_[layout.get_unit(info.source)].add_reply(layout.get_role_index(info.source), info.cycle, reply,
                                                    decode_items<SetpointReply>(info.tail));
  });
}

void GatewayNode::send_polls() {
  for (std::size_t unit = 0; unit < queues_.size(); ++unit) {
    const NodeId confirming_node = monitor_.get_version_tracker().select_poll_destination(unit);
    const bool is_poll_due = confirming_node != kNoNode;
    if (queues_[unit].is_empty() && !is_poll_due) continue;
    const auto [header, items] =
        queues_[unit].advance_requests({.now = now_,
                                        .clock_cycle = core_.get_participant().get_cycle(),
                                        .version_cycle = get_version_cycle(),
                                        .queueing_cycles = poll_limiters_[unit].get_queueing_cycles(),
                                        .request_ids = &request_ids_,
                                        .station_requests = &station_requests_,
                                        .monitor = &monitor_},
                                       new_results_);
    get_version_store().raise_version(unit, queues_[unit].get_last_version());
    if (queues_[unit].is_empty()) {
      reply_load_.remove_poll(unit);
      if (!is_poll_due) continue;
    } else {
      reply_load_.set_poll(unit, items.size());
      if (!poll_limiters_[unit].admit_poll(now_, reply_load_.get_min_period_cycles(unit))) continue;
    }
    Writer<SetpointPoll>(core_.get_participant())
        .write_with_tail(
            header, encode_items(items),
            {.unit = static_cast<UnitId>(unit), .destination = queues_[unit].is_empty() ? confirming_node : kNoNode});
    monitor_.get_version_tracker().add_poll(unit, header);
  }
}

std::uint64_t GatewayNode::get_version_limit(UnitId unit, std::int64_t wait_cycles) {
  const Cycle missed_cycle_count = std::max<Cycle>(wait_cycles - 1, 0);
  const Cycle cycle =
      wrap_version_cycle(get_version_cycle().value_or(0)) - missed_cycle_count - kMaxVersionClockSkewCycles;
  const auto time_version = static_cast<std::uint64_t>(std::max<Cycle>(cycle, 0) * kVersionsPerCycle);
  if (unit >= queues_.size()) return time_version;
  return std::max(missed_cycle_count > 0 ? earlier_versions_[unit] : get_version_store().get_version(unit),
                  time_version);
}

void GatewayNode::record_earlier_versions() {
  earlier_versions_.resize(queues_.size());
  for (const UnitId unit : get_unit_ids(plant_->layout))
    earlier_versions_[unit] = get_version_store().get_version(unit);
}

void GatewayNode::record_results() {
  for (const ClientReply& reply : new_results_) {
    // Such a request can have bound a version that no status shows, and the next request id must name it.
    if (reply.reason == ReplyReason::kNotParticipating || reply.reason == ReplyReason::kRequestIdExpired)
      monitor_.invalidate_view();
    if (request_ids_.add_reply(reply)) results_.push_back(reply);
  }
  new_results_.clear();
}

void GatewayNode::write_files() {
  get_version_store().update_sync_state(writer_);
  request_ids_.update_sync_state(writer_);
  for (int count = 0; count < 2 && writer_.is_ready(); ++count) {
    if (std::exchange(is_version_write_next_, !is_version_write_next_)) {
      get_version_store().write_changes(writer_);
    } else {
      request_ids_.write_changes(writer_);
    }
  }
  request_ids_.release_replies(writer_, results_);
}

void GatewayNode::report_results(StepOutput& output) {
  const std::size_t free_count = output.notifications.capacity() - output.notifications.size();
  const auto end = results_.begin() + static_cast<std::ptrdiff_t>(std::min(results_.size(), free_count));
  output.notifications.insert(output.notifications.end(), results_.begin(), end);
  results_.erase(results_.begin(), end);
}

void GatewayNode::save_state(StateWriter& archive) const { archive(*this); }

void GatewayNode::load_state(StateReader& archive) { archive(*this); }

}  // namespace peerex
