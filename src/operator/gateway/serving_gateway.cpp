#include "operator/gateway/serving_gateway.h"

#include <sched.h>

#include <thread>

#include "nodes/gateway/gateway_node.h"
#include "operator/gateway/servers.h"
#include "operator/view/resume_clock.h"

namespace peerex {
namespace {

constexpr std::chrono::milliseconds kViewInterval{50};
/// In a fast plant, keeps the values of a served view younger than kStaleStatusCycles.
constexpr int kMaxViewIntervalCycles = 2 * kStatusPeriodCycles;

/// A new thread inherits the node's single CPU, on which it would compete with the steps.
void reset_thread_scheduling() {
  cpu_set_t cpus{};
  sched_getaffinity(getppid(), sizeof cpus, &cpus);
  if (CPU_COUNT(&cpus) > 1) CPU_CLR(sched_getcpu(), &cpus);
  sched_setaffinity(0, sizeof cpus, &cpus);
}

class ServingGateway final : public Node {
 public:
  ServingGateway(const BootContext& context, const FrontEndOptions& options, SharedGatewayState& shared_state)
      : gateway_(context), front_end_(context.plant, context.node, options, shared_state) {
    const int index = context.plant.layout.get_role_index(context.node);
    start_http_server(front_end_, options.endpoints.http_port + index);
    start_modbus_server(front_end_, options.endpoints.modbus_port + index);
    if (options.endpoints.iec104_port) start_iec104_server(front_end_, *options.endpoints.iec104_port + index);
    // The ports must be open by the first step, however late the thread is scheduled.
    front_end_.run_ready_tasks();
    thread_ = std::jthread([this](const std::stop_token& stop_token) {
      reset_thread_scheduling();
      front_end_.run_event_loop(stop_token);
    });
    install_resume_handler();
  }

  void step(const StepInput& input, std::span<const StorageCompletion> completions, StepOutput& output) override {
    const WallTime start_time = std::chrono::steady_clock::now();
    gateway_.step(input, completions, output);

    StepReport report{input.local_time_ns,
                      start_time,
                      {input.client_requests.begin(), input.client_requests.end()},
                      std::exchange(unreleased_replies_, {})};
    for (const ClientReply& reply : report.replies)
      report.committed_setpoints.push_back(gateway_.get_committed_setpoint(reply.unit));
    for (const auto& notification : output.notifications) {
      if (const auto* reply = std::get_if<ClientReply>(&notification)) unreleased_replies_.push_back(*reply);
    }
    // The view must be current when the warm-up ends, because `up` then tells the user that the plant runs.
    if (start_time >= view_time_ + kViewInterval || view_time_ < get_resume_time() || input.local_time_ns < 0 ||
        ++view_age_cycles_ >= kMaxViewIntervalCycles || view_revision_ != get_monitor_revision()) {
      post_view(std::move(report));
    } else if (!report.requests.empty() || !report.replies.empty()) {
      front_end_.post_report(std::move(report));
    }
    front_end_.set_step_time(input.local_time_ns);
  }

  /// The front end and its connections are no part of the plant.
  void save_state(StateWriter& archive) const override { gateway_.save_state(archive); }
  void load_state(StateReader& archive) override { gateway_.load_state(archive); }

 private:
  /// An alarm changes the view at its step and not by the wall clock, so that it does at the same time on every host.
  [[nodiscard]] std::uint64_t get_monitor_revision() const {
    return gateway_.get_monitor().get_view_revision() + gateway_.get_monitor().get_alarm_revision();
  }

  void post_view(StepReport report) {
    const PlantMonitor& monitor = gateway_.get_monitor();
    report.view = monitor.get_plant_view();
    const std::uint64_t arrival_count =
        monitor.get_alarm_log().read_arrivals(alarm_arrival_count_, SIZE_MAX, report.alarm_entries);
    view_time_ = report.wall_time;
    view_age_cycles_ = 0;
    view_revision_ = get_monitor_revision();
    if (front_end_.post_report(std::move(report))) alarm_arrival_count_ = arrival_count;
  }

  GatewayNode gateway_;
  FrontEnd front_end_;
  /// A crash can still discard a step's outputs. Only the next step shows that they, and their history rows, exist.
  std::vector<ClientReply> unreleased_replies_;
  /// These describe the last view that the front end received.
  WallTime view_time_;
  int view_age_cycles_ = 0;
  std::uint64_t view_revision_ = 0;
  std::uint64_t alarm_arrival_count_ = 0;
  std::jthread thread_;
};

}  // namespace

std::unique_ptr<Node> create_serving_gateway(const BootContext& context, const FrontEndOptions& options,
                                             SharedGatewayState& shared_state) {
  return std::make_unique<ServingGateway>(context, options, shared_state);
}

}  // namespace peerex
