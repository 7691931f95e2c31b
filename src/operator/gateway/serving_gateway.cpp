#include "operator/gateway/serving_gateway.h"

#include <sched.h>

#include <thread>

#include "nodes/gateway/gateway_node.h"
#include "operator/gateway/servers.h"

namespace peerex {
namespace {

constexpr std::chrono::milliseconds kViewInterval{50};

/// A new thread inherits the node's single CPU, on which it would compete with the steps.
void reset_thread_scheduling() {
  cpu_set_t cpus{};
  sched_getaffinity(getppid(), sizeof cpus, &cpus);
  if (CPU_COUNT(&cpus) > 1) CPU_CLR(sched_getcpu(), &cpus);
  sched_setaffinity(0, sizeof cpus, &cpus);
}

class ServingGateway final : public Node {
 public:
  ServingGateway(const BootContext& context, const FrontEndOptions& options)
      : gateway_(context), front_end_(context.plant, context.node, options) {
    const int index = context.plant.layout.get_role_index(context.node);
    start_http_server(front_end_, options.endpoints.http_port + index);
    start_modbus_server(front_end_, options.endpoints.modbus_port + index);
    // The ports must be open by the first step, however late the thread is scheduled.
    front_end_.run_ready_tasks();
    thread_ = std::jthread([this](const std::stop_token& stop_token) {
      reset_thread_scheduling();
      front_end_.run_event_loop(stop_token);
    });
  }

  void step(const StepInput& input, std::span<const StorageCompletion> completions, StepOutput& output) override {
    front_end_.set_step_time(input.local_time_ns);
    gateway_.step(input, completions, output);

    StepReport report{input.local_time_ns,
                      std::chrono::steady_clock::now(),
                      {input.client_requests.begin(), input.client_requests.end()},
                      std::exchange(unreleased_replies_, {})};
    for (const auto& notification : output.notifications) {
      if (const auto* reply = std::get_if<ClientReply>(&notification)) unreleased_replies_.push_back(*reply);
    }
    // The view must be current when the warm-up ends, because `up` then tells the user that the plant runs.
    if (report.wall_time >= next_view_time_ || input.local_time_ns < 0) {
      next_view_time_ = report.wall_time + kViewInterval;
      report.view = gateway_.get_plant_view();
    }
    if (report.view || !report.requests.empty() || !report.replies.empty()) front_end_.post_report(std::move(report));
  }

 private:
  GatewayNode gateway_;
  FrontEnd front_end_;
  /// A crash can still discard a step's outputs. Only the next step shows that they, and their history rows, exist.
  std::vector<ClientReply> unreleased_replies_;
  std::chrono::steady_clock::time_point next_view_time_;
  std::jthread thread_;
};

}  // namespace

std::unique_ptr<Node> create_serving_gateway(const BootContext& context, const FrontEndOptions& options) {
  return std::make_unique<ServingGateway>(context, options);
}

}  // namespace peerex
