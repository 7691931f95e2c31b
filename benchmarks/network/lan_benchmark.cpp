#include <benchmark/benchmark.h>

#include "network/analysis/analysis.h"
#include "network/counters.h"
#include "tests/network/support/event_heap_lan.h"
#include "tests/network/support/test_network.h"

// One iteration is one 1 ms cycle of one LAN of the reference plant.

namespace peerex {
namespace {

constexpr std::string_view kScenarioText = "discovery.scope = 'plant'";
constexpr Cycle kPatternCycleCount = 1000;
constexpr TimeNs kPatternDurationNs = kPatternCycleCount * kMillisecond;
constexpr int kWindowsPerCycle = 8;

enum class Load : std::uint8_t { kSteady, kDump, kDumpAndDiscovery };

/// Repeats one second of traffic indefinitely.
class TrafficSource {
 public:
  explicit TrafficSource(Load load, const std::string& network_keys = "")
      : network_(std::string(kScenarioText) + "\nnetwork = {" + network_keys + "}") {
    Random random(1);
    for (Cycle cycle = 0; cycle < kPatternCycleCount; ++cycle) network_.add_control_cycle(cycle);
    network_.add_even_load(Topic::kStatus, 34, kPatternDurationNs, random);
    network_.add_even_load(Topic::kHeartbeat, 4.8, kPatternDurationNs, random);
    if (load >= Load::kDump) network_.add_even_load(Topic::kRecordChunk, 600, kPatternDurationNs, random);
    if (load >= Load::kDumpAndDiscovery) network_.add_even_load(Topic::kAnnouncement, 70, kPatternDurationNs, random);
    // Without faults a LAN never reads a payload.
    for (const Packet* packet : network_.packets) packets_.push_back(*packet);
    for (Packet& packet : packets_) packet.publish_time_ns %= kPatternDurationNs;
    std::ranges::stable_sort(packets_, {}, &Packet::publish_time_ns);
    for (Packet& packet : packets_) packet.publish_time_ns -= kPatternDurationNs;
  }

  [[nodiscard]] const TestNetwork& get_network() const { return network_; }

  template <typename Emulator>
  void run_cycle(Emulator& lan) {
    for (int window = 0; window < kWindowsPerCycle; ++window) {
      const TimeNs limit_ns = ++window_count_ * kMillisecond / kWindowsPerCycle;
      while (packets_[next_index_].publish_time_ns + kPatternDurationNs < limit_ns) {
        packets_[next_index_].publish_time_ns += kPatternDurationNs;
        PacketDescriptor& descriptor = descriptors_.emplace_back(describe_packet(packets_[next_index_]));
        if (network_.flows[descriptor.envelope.flow].traffic_class == TrafficClass::kControl)
          descriptor.record = &records_[next_index_ % records_.size()];
        if (++next_index_ == packets_.size()) next_index_ = 0;
      }
      lan.send(descriptors_);
      descriptors_.clear();
      deliveries_.clear();
      lan.advance(limit_ns, deliveries_);
    }
  }

 private:
  TestNetwork network_;
  std::vector<Packet> packets_;
  std::vector<PacketDescriptor> descriptors_;
  std::vector<LatencyRecord> records_{1024};
  std::vector<Delivery> deliveries_;
  std::size_t next_index_ = 0;
  std::int64_t window_count_ = 0;
};

void measure_port_sweep(benchmark::State& state, Load load, const std::string& network_keys = "") {
  TrafficSource source(load, network_keys);
  Lan lan(source.get_network().plant, source.get_network().flows, 0, 1);
  for ([[maybe_unused]] const auto iteration : state) source.run_cycle(lan);
  double transmission_count = 0;
  for (PortId port = 0; port < get_port_count(lan.get_counters().get_topology()); ++port) {
    for (const TrafficClass traffic_class : kAllTrafficClasses) {
      transmission_count += static_cast<double>(lan.get_counters().get_port_totals(port, traffic_class).frame_count);
    }
  }
  using benchmark::Counter;
  state.counters["transmissions"] = Counter(transmission_count, Counter::kAvgIterations);
  state.counters["per_transmission"] = Counter(transmission_count, Counter::kIsRate | Counter::kInvert);
}
BENCHMARK_CAPTURE(measure_port_sweep, steady, Load::kSteady)->Iterations(kPatternCycleCount);
BENCHMARK_CAPTURE(measure_port_sweep, dump, Load::kDump)->Iterations(kPatternCycleCount);
BENCHMARK_CAPTURE(measure_port_sweep, discovery, Load::kDumpAndDiscovery)->Iterations(kPatternCycleCount);

BENCHMARK_CAPTURE(measure_port_sweep, fifo, Load::kDump, "priority_queues = false")->Iterations(kPatternCycleCount);
BENCHMARK_CAPTURE(measure_port_sweep, no_policing, Load::kDump, "policing = false")->Iterations(kPatternCycleCount);
BENCHMARK_CAPTURE(measure_port_sweep, no_reshaping, Load::kDump, "asynchronous_shaping = false")
    ->Iterations(kPatternCycleCount);
BENCHMARK_CAPTURE(measure_port_sweep, preemption, Load::kDump, "preemption = true")->Iterations(kPatternCycleCount);

void measure_event_heap(benchmark::State& state, Load load) {
  TrafficSource source(load);
  EventHeapLan lan(source.get_network().plant, source.get_network().flows);
  for ([[maybe_unused]] const auto iteration : state) source.run_cycle(lan);
}
BENCHMARK_CAPTURE(measure_event_heap, steady, Load::kSteady)->Iterations(kPatternCycleCount);
BENCHMARK_CAPTURE(measure_event_heap, dump, Load::kDump)->Iterations(kPatternCycleCount);
BENCHMARK_CAPTURE(measure_event_heap, discovery, Load::kDumpAndDiscovery)->Iterations(kPatternCycleCount);

void measure_construction(benchmark::State& state) {
  const TestNetwork network(kScenarioText);
  for ([[maybe_unused]] const auto iteration : state) benchmark::DoNotOptimize(Lan(network.plant, network.flows, 0, 1));
}
BENCHMARK(measure_construction)->Unit(benchmark::kMillisecond);

void measure_analysis(benchmark::State& state) {
  const TestNetwork network(kScenarioText);
  for ([[maybe_unused]] const auto iteration : state) {
    benchmark::DoNotOptimize(analyze_network(network.plant, network.flows));
  }
}
BENCHMARK(measure_analysis)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace peerex
