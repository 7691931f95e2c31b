#include "cluster/remote/remote_host.h"

#include <fcntl.h>
#include <sys/random.h>

#include <sstream>

#include "cluster/membership/failure_detector.h"
#include "executor/interface/step_codec.h"

namespace peerex {

RemoteHost::RemoteHost(HostNetwork& network, int station, HostId host, const PlantConfig& plant)
    : network_(network), channel_(network, station, host), buffer_(get_max_step_message_size(plant)) {
  check_system_call(getrandom(&run_id_, sizeof run_id_, 0), "getrandom");
  do {
    session_ = network.wait_for_session(host);
  } while (!call_host({.action = RemoteAction::kCreateRun, .argument = run_id_}));
  for (const NodeId node : network.get_placement().list_nodes(station, host)) nodes_.try_emplace(node);
}

RemoteHost::~RemoteHost() {
  channel_.send_message(channel_.get_peer_status().session, get_bytes(RemoteCommand{RemoteAction::kExit}));
}

void RemoteHost::start_node(NodeId node, std::uint64_t incarnation) {
  nodes_.at(node).state = session_ == kNoHostSession ? NodeState::kLost : NodeState::kOnHost;
  send_command({.action = RemoteAction::kStart, .node = node, .argument = incarnation});
}

void RemoteHost::crash_node(NodeId node, TimeNs time_ns, DiskState disk) {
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

void RemoteHost::run_steps(int /*worker_index*/, std::span<const StepRequest> requests, StepSink& sink) {
  std::vector<const StepRequest*> sent_requests;
  std::vector<std::byte> entries;
  for (const StepRequest& request : requests) {
    if (nodes_.at(request.node).state != NodeState::kOnHost) {
      sink.handle_failure(request, ProcessChange::kKilled);
      continue;
    }
    time_ns_ = request.true_time_ns;
    sent_requests.push_back(&request);
    append_step_entry(entries, {}, encode_request(request, buffer_).bytes);
  }
  if (sent_requests.empty()) return;

  std::optional<ByteStreamReader> reply = call_host({RemoteAction::kRunSteps}, entries);
  if (!reply) {
    for (const StepRequest* request : sent_requests) sink.handle_failure(*request, ProcessChange::kKilled);
    return;
  }
  for (std::size_t count = 0; count < sent_requests.size(); ++count) {
    const auto entry = reply->read_value<StepEntry>();
    const StepRequest& request = *sent_requests.at(entry.request_index);
    if (entry.size > 0) {
      const TimeNs cpu_time_ns = decode_output(reply->read_bytes(entry.size), output_);
      sink.handle_output(request, output_, cpu_time_ns);
    } else {
      if (entry.failure == ProcessChange::kKilled) nodes_.at(request.node).state = NodeState::kKilled;
      sink.handle_failure(request, entry.failure);
    }
  }
}

ProcessChange RemoteHost::poll_failed_node(NodeId node) {
  const NodeState state = nodes_.at(node).state;
  if (state == NodeState::kRestartable && session_ != kNoHostSession) return ProcessChange::kContinued;
  if (state != NodeState::kOnHost) return ProcessChange::kKilled;
  std::optional<ByteStreamReader> reply = call_host({RemoteAction::kPoll, node});
  return reply ? reply->read_value<ProcessChange>() : ProcessChange::kKilled;
}

std::vector<NodeId> RemoteHost::try_rejoin(TimeNs time_ns) {
  if (session_ != kNoHostSession) return {};
  time_ns_ = time_ns;
  session_ = channel_.get_peer_status().session;
  std::optional<ByteStreamReader> reply = call_host({.action = RemoteAction::kRejoinRun, .argument = run_id_});
  if (!reply) return {};

  std::vector<NodeId> emptied_nodes;
  while (!reply->get_remaining_bytes().empty()) emptied_nodes.push_back(reply->read_value<NodeId>());
  for (const auto& [node, remote] : nodes_) {
    if (remote.unconfirmed_crash) send_command(*remote.unconfirmed_crash);
  }
  ++rejoin_count_;
  fmt::print(stderr, "peerex: host {} rejoined at plant time {:.0f} ms{}\n", channel_.get_peer_name(), to_ms(time_ns),
             emptied_nodes.empty() ? "" : " with an empty disk");
  return emptied_nodes;
}

std::optional<ProcessStatistics> RemoteHost::finish_run() {
  std::optional<ByteStreamReader> reply = call_host({RemoteAction::kFinish});
  return reply ? std::optional(reply->read_value<ProcessStatistics>()) : std::nullopt;
}

void RemoteHost::copy_files(NodeId node, const std::filesystem::path& destination) {
  const auto fetch_bytes = [&](RemoteAction action, std::uint64_t file_index, std::uint64_t offset) {
    const auto reply = call_host({.action = action, .node = node, .argument = file_index}, get_bytes(offset));
    if (reply) return reply->get_remaining_bytes();
    throw std::runtime_error(fmt::format("cannot check the files of {}: host {} has failed",
                                         destination.filename().string(), channel_.get_peer_name()));
  };
  const ByteView list = fetch_bytes(RemoteAction::kListFiles, 0, 0);
  std::istringstream lines(std::string(reinterpret_cast<const char*>(list.data()), list.size()));
  std::uint64_t file_index = 0;
  for (std::string path; std::getline(lines, path); ++file_index) {
    if (path.starts_with('/') || path.find("..") != std::string::npos) continue;
    create_directories((destination / path).parent_path());
    const FileDescriptor file = open_file(destination / path, O_WRONLY | O_CREAT | O_TRUNC);
    for (std::uint64_t offset = 0;;) {
      const ByteView chunk = fetch_bytes(RemoteAction::kReadFile, file_index, offset);
      if (chunk.empty()) break;
      write_all(file, chunk);
      offset += chunk.size();
    }
  }
}

void RemoteHost::send_command(const RemoteCommand& command) const {
  if (session_ != kNoHostSession) channel_.send_message(session_, get_bytes(command));
}

std::optional<ByteStreamReader> RemoteHost::call_host(const RemoteCommand& command, ByteView content) {
  if (session_ == kNoHostSession) return std::nullopt;
  std::vector<std::byte> message(sizeof command + content.size());
  ByteStreamWriter writer(message);
  writer.write_value(command);
  writer.write_bytes(content);
  const auto start_time = std::chrono::steady_clock::now();
  channel_.send_message(session_, message);
  const bool has_reply = wait_for_reply();
  const double wait_ms =
      std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now() - start_time).count();
  max_wait_ms_ = std::max(max_wait_ms_, wait_ms);
  if (!has_reply) {
    handle_host_failure(wait_ms);
    return std::nullopt;
  }

  if (command.action != RemoteAction::kRejoinRun) {
    for (auto& [node, remote] : nodes_) remote.unconfirmed_crash.reset();
  }
  ByteStreamReader reader(reply_);
  if (reader.read_value<RemoteStatus>() == RemoteStatus::kOk) return reader;
  const ByteView text = reader.get_remaining_bytes();
  throw std::runtime_error(fmt::format("host {}: {}", channel_.get_peer_name(),
                                       std::string_view(reinterpret_cast<const char*>(text.data()), text.size())));
}

bool RemoteHost::wait_for_reply() {
  while (true) {
    if (std::optional<HostMessage> message = channel_.receive_message(); message && message->session == session_) {
      reply_ = std::move(message->content);
      return true;
    }
    if (FailureDetector(network_).has_failed(channel_.get_peer(), session_)) return false;
  }
}

void RemoteHost::handle_host_failure(double wait_ms) {
  network_.end_session(channel_.get_peer(), std::exchange(session_, kNoHostSession));
  for (auto& [node, remote] : nodes_) {
    if (remote.state == NodeState::kOnHost) remote.state = NodeState::kLost;
    // A machine that shuts down may kill its nodes first.
    if (remote.state == NodeState::kKilled) remote.state = NodeState::kRestartable;
  }
  ++failure_count_;
  fmt::print(stderr,
             "peerex: host {} failed at plant time {:.0f} ms after a wait of {:.0f} ms; its nodes count as crashed\n",
             channel_.get_peer_name(), to_ms(time_ns_), wait_ms);
}

nlohmann::json RemoteHost::describe_host() const {
  const HostStatus status = channel_.get_peer_status();
  return {{"name", channel_.get_peer_name()},
          {"node_count", nodes_.size()},
          {"failure_count", failure_count_},
          {"rejoin_count", rejoin_count_},
          {"max_wait_ms", max_wait_ms_},
          {"round_trip_us", to_us(status.clock.round_trip_ns)},
          {"clock_offset_us", to_us(status.clock.offset_ns)},
          {"sent_byte_count", status.traffic.sent_byte_count},
          {"retransmission_count", status.traffic.retransmission_count}};
}

}  // namespace peerex
