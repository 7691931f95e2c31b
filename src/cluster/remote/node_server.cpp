#include "cluster/remote/node_server.h"

#include "cluster/membership/failure_detector.h"
#include "cluster/remote/remote_protocol.h"
#include "executor/interface/step_codec.h"
#include "nodes/factory/factory.h"
#include "storage/data_directory.h"

namespace peerex {
namespace {

constexpr std::size_t kFileChunkSize = 4 << 20;

class NodeServer final : StepSink {
 public:
  NodeServer(HostNetwork& network, int station, const PlantConfig& plant, const RunOptions& options)
      : network_(network),
        options_(options),
        channel_(network, station, network.get_own_id()),
        nodes_(network.get_placement().list_nodes(station, network.get_own_id())),
        flows_(build_flow_table(plant)),
        environment_{plant, flows_, options.output_directory, create_node, get_initial_files},
        buffer_(get_max_step_message_size(plant)),
        frames_(nodes_.size()) {}

  void serve_commands() {
    network_.wait_for_session(channel_.get_peer());
    while (!has_exited_) {
      if (const std::optional<HostMessage> message = channel_.receive_message()) {
        handle_message(*message);
      } else {
        FailureDetector(network_).check_shutdown_timeout(channel_.get_peer());
      }
    }
    if (executor_) throw std::runtime_error(fmt::format("the run failed on host {}", channel_.get_peer_name()));
  }

 private:
  /// An error always ends this host. Only a node's defect or a failed start also ends the run; after any other error
  /// the simulator finds the host silent and carries on.
  void handle_message(const HostMessage& message) {
    ByteStreamReader reader(message.content);
    const auto command = reader.read_value<RemoteCommand>();
    try {
      begin_reply(RemoteStatus::kOk);
      execute_command(command, reader);
      if (command.action >= RemoteAction::kCreateRun) channel_.send_message(message.session, reply_);
    } catch (const NodeProcessError& error) {
      send_error(message.session, error.what());
      throw;
    } catch (const std::exception& error) {
      if (command.action == RemoteAction::kCreateRun) send_error(message.session, error.what());
      throw;
    }
  }

  void send_error(HostSessionId session, std::string_view text) {
    begin_reply(RemoteStatus::kError);
    append_bytes(reply_, std::as_bytes(std::span(text)));
    channel_.send_message(session, reply_);
    network_.flush_messages();
  }

  void begin_reply(RemoteStatus status) {
    const ByteView bytes = get_bytes(status);
    reply_.assign(bytes.begin(), bytes.end());
  }

  void execute_command(const RemoteCommand& command, ByteStreamReader& reader) {
    switch (command.action) {
      case RemoteAction::kStart:
        return get_executor().start_node(check_node(command.node), command.argument);
      case RemoteAction::kCrash:
        return get_executor().crash_node(check_node(command.node), static_cast<TimeNs>(command.argument), command.disk);
      case RemoteAction::kSetPaused:
        return get_executor().set_paused(check_node(command.node), command.argument != 0);
      case RemoteAction::kExit:
        has_exited_ = true;
        return;
      case RemoteAction::kCreateRun:
      case RemoteAction::kRejoinRun:
        return join_run(command);
      case RemoteAction::kRunSteps:
        return run_steps(reader);
      case RemoteAction::kPoll:
        return append_bytes(reply_, get_bytes(get_executor().poll_failed_node(check_node(command.node))));
      case RemoteAction::kFinish:
        executor_.reset();
        statistics_.foreign_datagram_count += network_.get_rejected_counts().get_total();
        return append_bytes(reply_, get_bytes(statistics_));
      case RemoteAction::kListFiles:
        return list_files(check_node(command.node));
      case RemoteAction::kReadFile:
        return read_file_chunk(command.argument, reader.read_value<std::uint64_t>());
    }
  }

  [[nodiscard]] NodeId check_node(NodeId node) const {
    if (std::ranges::binary_search(nodes_, node)) return node;
    throw std::runtime_error(fmt::format("node {} is not placed on this host", node));
  }

  [[nodiscard]] NodeExecutor& get_executor() const {
    if (executor_) return *executor_;
    throw std::runtime_error("a command for a node arrived outside a run");
  }

  void join_run(const RemoteCommand& command) {
    if (run_id_ != command.argument) open_run(command.argument, command.action == RemoteAction::kCreateRun);
    for (const NodeId node : nodes_) {
      if (!exists(DataDirectory(environment_, node).get_path())) append_bytes(reply_, get_bytes(node));
    }
  }

  void open_run(std::uint64_t run_id, bool is_new_run) {
    executor_.reset();
    directory_lock_ = {};
    directory_lock_ = claim_node_directories(environment_, nodes_, options_.existing_run, run_id, is_new_run);

    const WorkerAssignment assignment{{-1}, std::vector<int>(environment_.plant.layout.get_node_count())};
    statistics_ = {};
    executor_ = make_process_executor(options_.transport, &statistics_)(environment_, assignment);
    run_id_ = run_id;
  }

  void run_steps(ByteStreamReader& reader) {
    requests_.clear();
    while (!reader.get_remaining_bytes().empty()) {
      const ByteView request = reader.read_bytes(reader.read_value<StepEntry>().size);
      requests_.push_back(decode_request(request, frames_.at(requests_.size())));
      std::ignore = check_node(requests_.back().node);
    }
    get_executor().run_steps(0, requests_, *this);
  }

  void handle_output(const StepRequest& request, const StepOutput& output, TimeNs cpu_time_ns) override {
    append_step_entry(reply_, {.request_index = get_index(request)}, encode_output(output, cpu_time_ns, buffer_).bytes);
  }

  void handle_failure(const StepRequest& request, ProcessChange change) override {
    append_step_entry(reply_, {.request_index = get_index(request), .failure = change}, {});
  }

  [[nodiscard]] std::uint16_t get_index(const StepRequest& request) const { return &request - requests_.data(); }

  void list_files(NodeId node) {
    const DataDirectory directory(environment_, node);
    listed_paths_.clear();
    for (const StoredFile& file : directory.list_files()) {
      listed_paths_.push_back(directory.get_path() / file.path);
      append_bytes(reply_, std::as_bytes(std::span(file.path)));
      append_bytes(reply_, get_bytes('\n'));
    }
  }

  void read_file_chunk(std::size_t file_index, std::uint64_t offset) {
    const std::string chunk = read_file(listed_paths_.at(file_index)).substr(offset, kFileChunkSize);
    append_bytes(reply_, std::as_bytes(std::span(chunk)));
  }

  HostNetwork& network_;
  const RunOptions& options_;
  RemoteChannel channel_;
  std::vector<NodeId> nodes_;
  FlowTable flows_;
  HostEnvironment environment_;
  std::optional<std::uint64_t> run_id_;
  FileDescriptor directory_lock_;
  ProcessStatistics statistics_;
  std::unique_ptr<NodeExecutor> executor_;
  bool has_exited_ = false;

  std::vector<std::byte> reply_;
  std::vector<std::byte> buffer_;
  std::vector<StepRequest> requests_;
  std::vector<std::vector<ReceivedFrame>> frames_;
  std::vector<std::filesystem::path> listed_paths_;
};

}  // namespace

FileDescriptor claim_node_directories(const HostEnvironment& environment, std::span<const NodeId> nodes,
                                      ExistingRun existing_run, std::uint64_t run_id, bool is_new_run) {
  const std::filesystem::path id_path = environment.run_directory / "nodes" / "run_id";
  const std::string id_text = fmt::format("{:016x}\n", run_id);
  const bool holds_this_run = exists(id_path) && read_file(id_path) == id_text;
  FileDescriptor lock =
      claim_run_directory(environment.run_directory, holds_this_run ? ExistingRun::kKeepNodeData : existing_run);
  create_directories(id_path.parent_path());
  for (const NodeId node : nodes) {
    if (is_new_run) DataDirectory(environment, node).replace_content(get_initial_files(environment.plant, node));
  }
  replace_file(id_path, id_text);
  sync_directory(id_path.parent_path());
  sync_directory(environment.run_directory);
  return lock;
}

void serve_remote_nodes(HostNetwork& network, int station, const PlantConfig& plant, const RunOptions& options) {
  NodeServer(network, station, plant, options).serve_commands();
}

}  // namespace peerex
