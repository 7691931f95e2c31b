#include "cluster/remote/remote_host.h"

#include <fcntl.h>
#include <sys/random.h>

#include <sstream>

#include "cluster/membership/failure_detector.h"
#include "cluster/remote/disk_reporter.h"
#include "core/diagnostic.h"
#include "core/padded_text.h"
#include "executor/interface/step_codec.h"
#include "plugin/failure_log.h"

namespace peerex {
namespace {

constexpr std::chrono::nanoseconds kFailureCheckInterval{kReceiveTimeoutNs};
/// In plant time. A link that drops large packets can still pass the first few steps after a rejoin.
constexpr TimeNs kStallRecoveryNs = 100 * kMillisecond;
/// More than a run needs for ending after it was told to.
constexpr Cycle kMaxUnservedCycleCount = 256;

}  // namespace

RemoteHost::RemoteHost(HostNetwork& network, int station, HostId host, const HostEnvironment& environment,
                       const WorkerAssignment& assignment, const ContinuedRun* run, std::stop_token stop)
    : network_(network),
      layout_(environment.plant.layout),
      disk_errors_(environment.disk_errors),
      run_(run),
      channel_(network, station, host, run),
      stop_(std::move(stop)),
      workers_(assignment.worker_cpus.size()) {
  const std::vector<NodeId> nodes = get_run_placement(network, run).list_nodes(station, host);
  for (const NodeId node : nodes) {
    node_workers_.push_back(assignment.node_workers[node]);
    workers_[node_workers_.back()].buffer.resize(get_max_step_message_size(environment.plant));
  }
  for (const NodeId node : nodes) nodes_.try_emplace(node);
  if (run != nullptr) {
    run_id_ = run->number;
    join_run();
    return;
  }
  check_system_call(getrandom(&run_id_, sizeof run_id_, 0), "getrandom");
  session_ = FailureDetector(network).find_live_session(host);
  if (!call_host({.action = RemoteAction::kCreateRun, .argument = run_id_}, std::as_bytes(std::span(node_workers_))))
    throw std::runtime_error(fmt::format("host {} has failed during the start", channel_.get_peer_name()));
}

RemoteHost::~RemoteHost() {
  channel_.send_message(channel_.get_peer_status().session, get_bytes(RemoteCommand{RemoteAction::kExit}));
}

void RemoteHost::start_node(NodeId node, std::uint64_t incarnation) {
  nodes_.at(node).state = session_ == kNoHostSession ? NodeState::kLost : NodeState::kOnHost;
  send_command({.action = RemoteAction::kStart, .node = node, .argument = incarnation});
}

void RemoteHost::crash_node(NodeId node, TimeNs time_ns, DiskState disk) {
  if (disk == DiskState::kOld && std::exchange(nodes_.at(node).has_old_disk, false)) disk = DiskState::kKept;
  if (disk != DiskState::kKept) nodes_.at(node).write_count = 0;
  const RemoteCommand command{
      .action = RemoteAction::kCrash, .node = node, .disk = disk, .argument = static_cast<std::uint64_t>(time_ns)};
  RemoteNode& remote = nodes_.at(node);
  if (remote.state == NodeState::kLost) remote.state = NodeState::kRestartable;
  if (!remote.unconfirmed_crash) remote.unconfirmed_crash = command;
  if (disk != DiskState::kKept) remote.unconfirmed_crash->disk = disk;
  send_command(command);
}

void RemoteHost::set_paused(NodeId node, bool is_paused) {
  send_command({.action = RemoteAction::kSetPaused, .node = node, .argument = is_paused});
}

HostSessionId RemoteHost::prepare_batch(Worker& worker, std::vector<const StepRequest*>& failed_requests) {
  const std::lock_guard lock(mutex_);
  time_ns_ = worker.requests.front()->true_time_ns;
  if (has_unconfirmed_command_) std::ignore = call_host({RemoteAction::kConfirm});
  std::erase_if(worker.requests, [&](const StepRequest* request) {
    const bool has_failed = nodes_.at(request->node).state != NodeState::kOnHost;
    if (has_failed) failed_requests.push_back(request);
    return has_failed;
  });
  return session_;
}

void RemoteHost::send_steps(int worker_index, StepSink& sink) {
  Worker& worker = workers_[worker_index];
  if (worker.requests.empty()) return;
  std::vector<const StepRequest*> failed_requests;
  const HostSessionId session = prepare_batch(worker, failed_requests);
  for (const StepRequest* request : failed_requests) sink.handle_failure(*request, ProcessChange::kKilled);
  if (worker.requests.empty()) return;

  worker.send_time = Clock::now();
  worker.next_check_time = worker.send_time + kFailureCheckInterval;
  if (std::exchange(worker.session, session) != session) {
    if (worker.connection) worker.earlier_traffic += worker.connection->get_traffic();
    worker.connection.reset();
    auto connection = network_.open_connection(channel_.get_peer(), session, channel_.get_command_stream());
    if (connection) worker.connection.emplace(std::move(connection));
  }
  if (!worker.connection) return;
  worker.batch.clear();
  for (const StepRequest* request : worker.requests) {
    append_step_entry(worker.batch, {.node = request->node}, encode_requests({request, 1}, worker.buffer).bytes);
  }
  worker.connection->send_message(worker.batch);
  ++worker.round_trip_count;
}

bool RemoteHost::collect_steps(int worker_index, StepSink& sink, TimeNs timeout_ns) {
  Worker& worker = workers_[worker_index];
  if (worker.requests.empty()) return true;
  const std::optional<ByteView> reply =
      worker.connection ? worker.connection->receive_message(timeout_ns) : std::nullopt;
  if (!reply && worker.connection && worker.connection->is_open()) {
    const Clock::time_point now = Clock::now();
    if (now < worker.next_check_time) return false;
    worker.next_check_time = now + kFailureCheckInterval;
    // A host whose datagrams are blocked counts as not serving, but still answers steps.
    const bool may_reply =
        is_served() || now - worker.send_time <= std::chrono::nanoseconds(network_.get_placement().failure_timeout_ns);
    if (may_reply && !FailureDetector(network_).has_failed(channel_.get_peer(), worker.session)) return false;
  }
  const bool has_outputs = reply && !report_node_defect(ByteStreamReader(*reply));
  {
    const std::lock_guard lock(mutex_);
    finish_wait(worker.session, worker.send_time, has_outputs);
  }
  if (has_outputs) {
    deliver_outputs(worker, ByteStreamReader(*reply), sink);
  } else {
    for (const StepRequest* request : worker.requests) sink.handle_failure(*request, ProcessChange::kKilled);
  }
  worker.requests.clear();
  return true;
}

bool RemoteHost::report_node_defect(ByteStreamReader reply) const {
  if (run_ == nullptr) return false;
  const auto entry = reply.read_value<StepEntry>();
  if (entry.node != kNoNode) return false;
  print_diagnostic("peerex: {}\n", format_host_error(reply.read_bytes(entry.size)));
  return true;
}

void RemoteHost::deliver_outputs(Worker& worker, ByteStreamReader reply, StepSink& sink) {
  for (std::size_t count = 0; count < worker.requests.size(); ++count) {
    const auto entry = reply.read_value<StepEntry>();
    if (entry.node == kNoNode) throw NodeProcessError(format_host_error(reply.read_bytes(entry.size)));
    const auto position = std::ranges::find(worker.requests, entry.node, &StepRequest::node);
    const StepRequest& request = *worker.requests.at(position - worker.requests.begin());
    if (entry.has_failed == 0) {
      const TimeNs cpu_time_ns = StepDecoder(reply.read_bytes(entry.size)).decode_output(worker.output);
      sink.handle_output(request, worker.output, cpu_time_ns);
      continue;
    }
    add_plugin_failure(layout_.get_node_name(request.node), read_padded_text(reply.read_bytes(entry.size)));
    if (entry.failure == ProcessChange::kKilled) {
      const std::lock_guard lock(mutex_);
      if (session_ == worker.session) nodes_.at(request.node).state = NodeState::kKilled;
    }
    sink.handle_failure(request, entry.failure);
  }
  accept_disk_reports(reply);
}

void RemoteHost::accept_disk_reports(ByteStreamReader reports) {
  while (!reports.get_remaining_bytes().empty()) {
    const auto report =
        ByteStreamReader(reports.read_bytes(reports.read_value<StepEntry>().size)).read_value<DiskReport>();
    if (report.status == StorageStatus::kOk) {
      const std::lock_guard lock(mutex_);
      nodes_.at(report.node).write_count = report.write_count;
    } else if (disk_errors_ != nullptr) {
      if (report.has_reached_open_file_limit) disk_errors_->mark_open_file_limit();
      disk_errors_->add_failure(report.node, {report.completion_ns, report.request_number}, report.status,
                                format_host_error(std::as_bytes(std::span(report.cause))));
    }
  }
}

ProcessChange RemoteHost::poll_failed_node(NodeId node) {
  const NodeState state = nodes_.at(node).state;
  if (session_ == kNoHostSession) return ProcessChange::kHostFailed;
  if (state == NodeState::kRestartable) return ProcessChange::kContinued;
  if (state != NodeState::kOnHost) return ProcessChange::kKilled;
  std::optional<ByteStreamReader> reply = call_host({RemoteAction::kPoll, node});
  return reply ? reply->read_value<ProcessChange>() : ProcessChange::kKilled;
}

bool RemoteHost::probe_host() {
  const HostSessionId session = FailureDetector(network_).find_live_session(channel_.get_peer());
  if (session == kNoHostSession) return false;
  if (std::exchange(probed_session_, session) != session)
    channel_.send_message(session, get_bytes(RemoteCommand{RemoteAction::kConfirm}));
  while (const std::optional<HostMessage> message = channel_.receive_message()) {
    if (message->session != session) continue;
    probed_session_ = kNoHostSession;
    return true;
  }
  return false;
}

bool RemoteHost::join_run() {
  if (!is_served()) return false;
  session_ = FailureDetector(network_).find_live_session(channel_.get_peer());
  std::optional<ByteStreamReader> reply =
      call_host({.action = RemoteAction::kRejoinRun, .argument = run_id_}, std::as_bytes(std::span(node_workers_)));
  while (reply && !reply->get_remaining_bytes().empty()) {
    const auto disk = reply->read_value<JoinedDisk>();
    RemoteNode& remote = nodes_.at(disk.node);
    const bool is_old = disk.write_count < std::exchange(remote.write_count, disk.write_count);
    if (disk.is_missing != 0) {
      lost_disks_[disk.node] = DiskState::kEmpty;
    } else if (is_old) {
      lost_disks_[disk.node] = DiskState::kOld;
      remote.has_old_disk = true;
    }
  }
  return reply.has_value();
}

void RemoteHost::check_service() {
  const Clock::time_point now = Clock::now();
  if (session_ == kNoHostSession || is_served()) {
    served_time_ = now;
    unserved_cycle_count_ = 0;
  } else if (++unserved_cycle_count_ > kMaxUnservedCycleCount &&
             now - served_time_ > std::chrono::nanoseconds(network_.get_placement().failure_timeout_ns)) {
    finish_wait(session_, now, false);
  }
}

std::map<NodeId, DiskState> RemoteHost::try_rejoin(TimeNs time_ns) {
  time_ns_ = time_ns;
  check_service();
  if (session_ != kNoHostSession && time_ns > rejoin_time_ns_ + kStallRecoveryNs) is_stalled_ = false;
  // In a continued run, the hosts report what they serve.
  if (session_ == kNoHostSession && backoff_.allows_rejoin(Clock::now()) && (run_ != nullptr || probe_host()) &&
      join_run()) {
    for (const auto& [node, remote] : nodes_) {
      if (remote.unconfirmed_crash) send_command(*remote.unconfirmed_crash);
    }
    ++rejoin_count_;
    rejoin_time_ns_ = time_ns;
    print_diagnostic("peerex: host {} rejoined at plant time {:.0f} ms{}\n", channel_.get_peer_name(), to_ms(time_ns),
                     lost_disks_.empty() ? "" : fmt::format(" with an {} disk", get_name(lost_disks_.begin()->second)));
  }
  return std::exchange(lost_disks_, {});
}

std::optional<ProcessStatistics> RemoteHost::finish_run() {
  std::optional<ByteStreamReader> reply = call_host({RemoteAction::kFinish});
  return reply ? std::optional(reply->read_value<ProcessStatistics>()) : std::nullopt;
}

bool RemoteHost::copy_files(NodeId node, const std::filesystem::path& destination) {
  const auto fetch_bytes = [&](RemoteAction action, std::uint64_t file_index, std::uint64_t offset) {
    const auto reply = call_host({.action = action, .node = node, .argument = file_index}, get_bytes(offset));
    return reply ? reply->get_remaining_bytes() : ByteView();
  };
  const ByteView list = fetch_bytes(RemoteAction::kListFiles, 0, 0);
  std::istringstream lines(std::string(reinterpret_cast<const char*>(list.data()), list.size()));
  std::uint64_t file_index = 0;
  for (std::string path; session_ != kNoHostSession && std::getline(lines, path); ++file_index) {
    if (path.starts_with('/') || path.find("..") != std::string::npos) continue;
    create_directories((destination / path).parent_path());
    const FileDescriptor file = open_file(destination / path, O_WRONLY | O_CREAT | O_TRUNC);
    for (std::uint64_t offset = 0;;) {
      const ByteView chunk = fetch_bytes(RemoteAction::kReadFile, file_index, offset);
      write_all(file, chunk);
      if (chunk.size() < kFileChunkSize) break;
      offset += chunk.size();
    }
  }
  return session_ != kNoHostSession;
}

void RemoteHost::send_command(const RemoteCommand& command) {
  has_unconfirmed_command_ = true;
  if (session_ != kNoHostSession) channel_.send_message(session_, get_bytes(command));
}

std::optional<ByteStreamReader> RemoteHost::call_host(const RemoteCommand& command, ByteView content) {
  if (session_ == kNoHostSession) return std::nullopt;
  std::vector<std::byte> message(sizeof command + content.size());
  ByteStreamWriter writer(message);
  writer.write_value(command);
  writer.write_bytes(content);
  const Clock::time_point start_time = Clock::now();
  channel_.send_message(session_, message);
  finish_wait(session_, start_time, wait_for_reply());
  if (session_ == kNoHostSession) return std::nullopt;

  has_unconfirmed_command_ = false;
  if (command.action != RemoteAction::kRejoinRun) {
    for (auto& [node, remote] : nodes_) remote.unconfirmed_crash.reset();
    if (run_ != nullptr) run_->on_host_confirmed(channel_.get_peer());
  }
  return open_reply(reply_);
}

ByteStreamReader RemoteHost::open_reply(ByteView reply) const {
  ByteStreamReader reader(reply);
  if (reader.read_value<RemoteStatus>() == RemoteStatus::kOk) return reader;
  throw std::runtime_error(format_host_error(reader.get_remaining_bytes()));
}

std::string RemoteHost::format_host_error(ByteView message) const {
  return fmt::format("host {}: {}", channel_.get_peer_name(), read_padded_text(message));
}

bool RemoteHost::wait_for_reply() {
  for (const Clock::time_point start_time = Clock::now();;) {
    if (std::optional<HostMessage> message = channel_.receive_message(); message && message->session == session_) {
      reply_ = std::move(message->content);
      return true;
    }
    if (FailureDetector(network_).has_failed(channel_.get_peer(), session_) || !is_served()) return false;
    // A command may take as long as the host's disk needs, but only while its connection works.
    if (has_stalled(start_time) && channel_.get_peer_status().is_connection_unstable) return false;
    if (stop_.stop_requested()) throw std::runtime_error("the run was stopped");
  }
}

bool RemoteHost::has_stalled(Clock::time_point start_time) const {
  return Clock::now() - start_time >
         std::chrono::nanoseconds(2 * network_.get_placement().failure_timeout_ns + 2 * kSecond);
}

void RemoteHost::finish_wait(HostSessionId session, Clock::time_point start_time, bool has_reply) {
  const double wait_ms = std::chrono::duration<double, std::milli>(Clock::now() - start_time).count();
  max_wait_ms_ = std::max(max_wait_ms_, wait_ms);
  // Another worker may have found the failure first.
  if (has_reply || session != session_) return;
  if (has_stalled(start_time) && !FailureDetector(network_).has_failed(channel_.get_peer(), session)) {
    backoff_.record_stall(Clock::now());
    is_stalled_ = true;
    print_diagnostic("peerex: a connection to host {} has stalled although its heartbeats arrive; check the link\n",
                     channel_.get_peer_name());
  }
  network_.end_session(channel_.get_peer(), session_.exchange(kNoHostSession));
  for (auto& [node, remote] : nodes_) {
    if (remote.state == NodeState::kOnHost) remote.state = NodeState::kLost;
    // A machine that shuts down may kill its nodes first.
    if (remote.state == NodeState::kKilled) remote.state = NodeState::kRestartable;
  }
  ++failure_count_;
  has_new_failure_ = true;
  print_diagnostic(
      "peerex: host {} failed at plant time {:.0f} ms after a wait of {:.0f} ms; its nodes count as crashed\n",
      channel_.get_peer_name(), to_ms(time_ns_), wait_ms);
  const auto is_gateway = [&](const auto& entry) { return layout_.get_role(entry.first) == NodeRole::kGateway; };
  if (run_ != nullptr && std::ranges::any_of(nodes_, is_gateway)) run_->on_gateway_host_failed(channel_.get_peer());
}

nlohmann::json RemoteHost::describe_host() const {
  const HostStatus status = channel_.get_peer_status();
  TrafficCounts traffic = status.traffic;
  std::uint64_t round_trip_count = 0;
  for (const Worker& worker : workers_) {
    traffic += worker.earlier_traffic;
    if (worker.connection) traffic += worker.connection->get_traffic();
    round_trip_count = std::max(round_trip_count, worker.round_trip_count);
  }
  return {{"name", channel_.get_peer_name()},
          {"node_count", nodes_.size()},
          {"failure_count", failure_count_},
          {"rejoin_count", rejoin_count_},
          {"max_wait_ms", max_wait_ms_},
          {"round_trip_count", round_trip_count},
          {"round_trip_us", to_us(status.clock.round_trip_ns)},
          {"clock_offset_us", to_us(status.clock.offset_ns)},
          {"sent_byte_count", traffic.sent_byte_count},
          {"retransmission_count", traffic.retransmission_count}};
}

}  // namespace peerex
