#include "executor/process/worker_driver.h"

#include "core/diagnostic.h"

namespace peerex {
namespace {

constexpr std::chrono::seconds kStallReportInterval{5};

}  // namespace

WorkerDriver::WorkerDriver(const Layout& layout, ProcessSupervisor& supervisor, const DiskQueues& queues,
                           StepTransport& transport, int worker_index, const std::function<void()>& on_delay)
    : layout_(layout),
      supervisor_(supervisor),
      queues_(queues),
      transport_(transport),
      worker_index_(worker_index),
      on_delay_(on_delay) {}

void WorkerDriver::run_steps(std::span<const StepRequest> requests, StepSink& sink) {
  sink_ = &sink;
  due_activations_.clear();
  stall_report_time_.reset();
  if (!watchdogs_.empty()) watchdogs_.clear();
  while (!requests.empty()) {
    const NodeId node = requests.front().node;
    const Activation activation = requests.first(requests.size() > 1 && requests[1].node == node ? 2 : 1);
    requests = requests.subspan(activation.size());
    const ChildState state = supervisor_.get_state(node);
    if (state == ChildState::kRunning) {
      due_activations_.push_back(activation);
    } else {
      report_failure(activation, state);
    }
  }
  transport_.exchange_steps(worker_index_, due_activations_, *this);
  for (const NodeId node : std::exchange(stopped_nodes_, {})) supervisor_.restore_stop(node);
}

void WorkerDriver::handle_reply(Activation activation, StepDecoder outputs) {
  for (const StepRequest& request : activation) {
    const TimeNs cpu_time_ns = outputs.decode_output(output_);
    sink_->handle_output(request, output_, cpu_time_ns);
  }
}

bool WorkerDriver::handle_delay(Activation activation) {
  const StepRequest& request = activation.front();
  const NodeId node = request.node;
  on_delay_();
  supervisor_.check_server(node);
  const ChildState state = supervisor_.get_state(node);
  if (state == ChildState::kRunning) {
    report_stall(request);
    watchdogs_.try_emplace(node, supervisor_, queues_, layout_, node).first->second.check_process();
  } else if (state == ChildState::kStopped) {
    // The signal may have arrived in the middle of the step, and no scenario can replay half a step. So the node
    // finishes this step, and its pause starts with the next one.
    supervisor_.suspend_stop(node);
    stopped_nodes_.push_back(node);
  } else {
    report_failure(activation, state);
    return false;
  }
  return true;
}

void WorkerDriver::report_failure(Activation activation, ChildState state) {
  if (state == ChildState::kFailed || state == ChildState::kForkFailed) {
    const std::string message =
        fmt::format("the process of node {} failed at plant time {:.3f} ms",
                    layout_.get_node_name(activation.front().node), to_ms(activation.front().true_time_ns));
    // A refused fork() is a fault of this host, which the other hosts of a run survive.
    if (state == ChildState::kForkFailed) throw std::system_error(EAGAIN, std::generic_category(), message);
    throw NodeProcessError(message);
  }
  for (const StepRequest& request : activation)
    sink_->handle_failure(request, state == ChildState::kStopped ? ProcessChange::kStopped : ProcessChange::kKilled);
}

void WorkerDriver::report_stall(const StepRequest& request) {
  const auto now = std::chrono::steady_clock::now();
  if (stall_report_time_ && now < *stall_report_time_) return;
  if (std::exchange(stall_report_time_, now + kStallReportInterval)) {
    print_diagnostic("peerex: still waiting for node {} to finish its step at plant time {:.3f} ms\n",
                     layout_.get_node_name(request.node), to_ms(request.true_time_ns));
  }
}

}  // namespace peerex
