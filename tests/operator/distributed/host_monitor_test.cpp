#include "operator/distributed/host_monitor.h"

#include <gtest/gtest.h>

#include "cluster/launch/local_hosts.h"

namespace peerex {
namespace {

class HostMonitorTest : public testing::Test {
 protected:
  static constexpr StationExecutor kExecutor{2, 0, 77};

  static Placement make_placement() {
    Placement placement{
        .key = generate_key(), .hosts = make_loopback_addresses(2), .station_hosts = {0}, .node_hosts = {{}}};
    for (const HostId host : {0, 1}) placement.hosts[host].name = std::to_string(host);
    return placement;
  }

  /// Returns once `is_received` holds after host 1 has changed its report.
  void send_report(const std::function<void(ReplicaReport&)>& change, const std::function<bool()>& is_received) {
    peer.update_report(change);
    for (int poll = 0; !is_received(); ++poll) {
      ASSERT_LT(poll, 120'000);
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
  }

  Placement placement = make_placement();
  HostNetwork network{placement, 0, "test"};
  HostNetwork peer_network{placement, 1, "test"};
  HostMonitor monitor{network, {.plant_identifier = 1, .log_executor = kExecutor}};
  HostMonitor peer{peer_network, {.plant_identifier = 1, .progress_start_index = 1, .progress = {500}}};
};

TEST_F(HostMonitorTest, IgnoresTheProgressOfAnotherBranchAndAllOfAnotherPlant) {
  for (const StationExecutor& executor : {StationExecutor{1, 1, 66}, StationExecutor{2, 0, 88}, kExecutor}) {
    send_report([&](ReplicaReport& report) { report.log_executor = executor; },
                [&] { return monitor.list_reports()[1].log_executor == executor; });
    EXPECT_EQ(monitor.wait_for_progress(1, 0, 0).cycle, executor == kExecutor ? 500 : 0);
  }
  send_report([](ReplicaReport& report) { report.plant_identifier = 2; },
              [&] { return !monitor.list_reports().contains(1); });
}

}  // namespace
}  // namespace peerex
