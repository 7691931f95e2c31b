#include <benchmark/benchmark.h>

#include "config/scenario.h"
#include "nodes/archive/receive_window.h"
#include "nodes/sensor/sensor_node.h"

namespace peerex {
namespace {

constexpr int kSensorCount = 240;

class EmptyDisk final : public BootDisk, public StorageQueue {
 public:
  [[nodiscard]] std::vector<StoredFile> list_files() const override { return {}; }
  [[nodiscard]] std::optional<std::vector<std::byte>> read_file(std::string_view) const override { return {}; }
  bool submit(const StorageRequest&) override { return false; }
};

/// One iteration is one sensor's step without a record or received frames. The reference plant's sensors take turns.
void measure_idle_sensor_step(benchmark::State& state) {
  const PlantConfig plant = parse_scenario("").plant;
  const FlowTable flows = build_flow_table(plant);
  EmptyDisk disk;
  std::vector<std::unique_ptr<Node>> sensors(kSensorCount);
  for (int index = 0; index < kSensorCount; ++index) {
    const NodeId node = plant.layout.get_node(NodeRole::kSensor, index / 6, index % 6);
    sensors[index] = create_sensor_node({plant, flows, node, node, disk, disk});
  }
  SensorReading reading{.measurement = {.voltage_pu = 1}, .waveform = {.sample_count = 13}};
  StepInput input{.sensor_reading = &reading};
  const auto output = std::make_unique<StepOutput>();
  while (state.KeepRunningBatch(kSensorCount)) {
    ++input.cycle;
    reading.waveform.first_sample_index += 13;
    for (const auto& sensor : sensors) {
      output->clear();
      sensor->step(input, {}, *output);
    }
  }
}
BENCHMARK(measure_idle_sensor_step);

/// One iteration is one archive's work on a dump of the reference plant, from chunks to checksummed rows.
void measure_dump_assembly(benchmark::State& state) {
  constexpr std::uint32_t kChunkSampleCount = 88;
  constexpr std::uint32_t kChunkCount = 437;
  const std::vector<WaveformSample> samples(kChunkSampleCount);
  while (state.KeepRunning()) {
    EmptyDisk disk;
    RowBufferPool pool(disk, std::size_t{ReceiveWindow::kSegmentChunkCount} * kChunkSampleCount);
    std::vector<ReceiveWindow> windows;
    for (int index = 0; index < kSensorCount; ++index)
      windows.emplace_back(pool, kChunkSampleCount).start_transfer({}, {}, 0);
    RecordChunk chunk{.extent = {0, 0, kChunkCount * kChunkSampleCount, 12'800}};
    for (; chunk.chunk_index < kChunkCount; ++chunk.chunk_index) {
      for (ReceiveWindow& window : windows) window.add_chunk(chunk, std::as_bytes(std::span(samples)));
      for (ReceiveWindow& window : windows) {
        if (const std::span rows = window.get_ready_rows(false); !rows.empty()) window.consume_rows(rows);
      }
    }
    if (!windows.back().is_finished()) state.SkipWithError("the record is not finished");
  }
}
BENCHMARK(measure_dump_assembly)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace peerex
