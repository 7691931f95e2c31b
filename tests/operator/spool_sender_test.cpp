#include "operator/distributed/spool_sender.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "core/temporary_directory.h"
#include "nodes/sensor/capture.h"

namespace peerex {
namespace {

using nlohmann::json;

Placement make_placement() {
  const int process_id = getpid();
  const std::string address = fmt::format("127.63.{}.{}", process_id >> 8 & 255, process_id & 255);
  Placement placement{
      .hosts = {{"failing", address, 17460}, {"healthy", address, 17461}}, .station_hosts = {0}, .node_hosts = {{0}}};
  placement.failure_timeout_ns = 60 * kSecond;
  return placement;
}

TEST(HostCalls, CancelledCallReturnsBeforeItsReply) {
  const Placement placement = make_placement();
  HostNetwork network(placement, 0, "run");
  HostNetwork peer_network(placement, 1, "run");
  HostCalls calls(network, nullptr);
  const HostCalls peer_calls(peer_network, [&](const json& is_cancelled) -> json {
    if (is_cancelled.get<bool>()) calls.cancel_calls(1);
    return true;
  });
  while (!network.get_status(1).has_passed_datagrams()) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  EXPECT_FALSE(calls.call_host(1, true, placement.failure_timeout_ns).has_value());
  EXPECT_TRUE(calls.call_host(1, false, placement.failure_timeout_ns).has_value());
}

TEST(SpoolSender, PrefersAHostThatStoredTheLastSegment) {
  const Layout layout{.unit_count = 1, .sensors_per_unit = 1};
  const Placement placement = make_placement();
  HostNetwork network(placement, 0, "run");
  HostNetwork peer_network(placement, 1, "run");
  int failure_count = 0;
  HostCalls calls(network, [&](const json&) -> json {
    ++failure_count;
    return false;
  });
  const HostCalls peer_calls(peer_network, [](const json&) -> json { return true; });
  while (!network.get_status(1).has_passed_datagrams()) std::this_thread::sleep_for(std::chrono::milliseconds(1));

  const TemporaryDirectory temporary_directory;
  const PlantDirectory directory(temporary_directory.get_path());
  const SpoolReplication spools(directory, layout, placement, calls);
  SpoolSender sender(layout, spools);
  sender.set_run({{.number = 1, .list_hosts = [] { return std::vector<HostId>{0, 1}; }, .replica_count = 1}});
  const SpoolHeader header;
  const std::array writes{FileWrite{0, get_bytes(header)}};
  for (int count = 0; count < 3; ++count) EXPECT_GT(sender.send_segment(0, get_spool_name(0), writes).use_count(), 0);
  EXPECT_EQ(failure_count, 1);
}

}  // namespace
}  // namespace peerex
