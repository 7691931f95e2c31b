// Usage: history_benchmark RUN_DIRECTORY
// Times the history, the checker and the reports on the rows of a stored run.

#include <benchmark/benchmark.h>
#include <zstd.h>

#include "checker/checker.h"
#include "core/cpus.h"
#include "core/temporary_directory.h"
#include "history/run_info.h"
#include "history/stored_run.h"
#include "report/formats.h"

namespace peerex {
namespace {

template <typename Row>
using Streams = std::vector<std::pair<int, std::vector<Timed<Row>>>>;
using AllStreams = boost::mp11::mp_rename<boost::mp11::mp_transform<Streams, RowTypes>, std::tuple>;

struct RawBlock {
  ByteView rows;
  std::size_t row_size = 0;
};

AllStreams read_all_streams(const StoredRun& run) {
  AllStreams streams;
  boost::mp11::mp_for_each<RowTypes>([&]<typename Row>(const Row&) {
    for (int source = 0; source < run.get_layout().get_node_count(); ++source) {
      auto rows = read_rows<Row>(run.get_history(), source);
      if (!rows.empty()) std::get<Streams<Row>>(streams).emplace_back(source, std::move(rows));
    }
  });
  return streams;
}

std::vector<RawBlock> divide_into_blocks(const AllStreams& streams) {
  std::vector<RawBlock> blocks;
  boost::mp11::mp_for_each<RowTypes>([&]<typename Row>(const Row&) {
    for (const auto& [source, rows] : std::get<Streams<Row>>(streams)) {
      for (std::size_t first = 0; first < rows.size(); first += kMaxBlockRowCount) {
        blocks.push_back({std::as_bytes(std::span(&rows[first], std::min(kMaxBlockRowCount, rows.size() - first))),
                          sizeof(Timed<Row>)});
      }
    }
  });
  return blocks;
}

/// The rejected encodings: zstd on the rows as they are, or on each word's difference from the previous row.
std::size_t compress_rows(const RawBlock& block, bool uses_delta, int level) {
  static const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(), &ZSTD_freeCCtx);
  static std::array<std::uint64_t, kMaxBlockRowCount * kMaxRowBytes / 8> deltas;
  static std::array<std::byte, kMaxEncodedBlockBytes> output;
  const std::byte* input = block.rows.data();
  if (uses_delta) {
    std::memcpy(deltas.data(), input, block.row_size);
    for (std::size_t offset = block.row_size; offset < block.rows.size(); offset += 8) {
      deltas[offset / 8] =
          load_value<std::uint64_t>(input + offset) - load_value<std::uint64_t>(input + offset - block.row_size);
    }
    input = get_bytes(deltas).data();
  }
  return ZSTD_compressCCtx(context.get(), output.data(), output.size(), input, block.rows.size(), level);
}

/// Appends one row to each stream in turn, as the simulator does.
void write_history(const StoredRun& run, const AllStreams& streams) {
  const TemporaryDirectory directory;
  copy_file(run.get_directory() / "replay.toml", directory.get_path() / "replay.toml");
  HistoryWriter writer(directory.get_path(), run.get_layout());
  bool has_rows = true;
  for (std::size_t index = 0; std::exchange(has_rows, false); ++index) {
    boost::mp11::mp_for_each<RowTypes>([&]<typename Row>(const Row&) {
      for (const auto& [source, rows] : std::get<Streams<Row>>(streams)) {
        if (index >= rows.size()) continue;
        writer.append(source, rows[index].time_ns, rows[index].row);
        has_rows = true;
      }
    });
  }
  writer.finish(run.get_info());
}

struct Input {
  explicit Input(const std::filesystem::path& run_directory) : run(run_directory) {}

  StoredRun run;
  AllStreams streams = read_all_streams(run);
  std::vector<RawBlock> blocks = divide_into_blocks(streams);
  CheckResult result = check_run(run.get_directory(), 1);
};
std::optional<Input> benchmark_input;

void measure_encoding(benchmark::State& state, const std::function<std::size_t(const RawBlock&)>& encode) {
  double raw_bytes = 0;
  double encoded_bytes = 0;
  while (state.KeepRunning()) {
    for (const RawBlock& block : benchmark_input->blocks) {
      raw_bytes += static_cast<double>(block.rows.size());
      encoded_bytes += static_cast<double>(encode(block));
    }
  }
  state.counters["raw_bytes"] = {raw_bytes, benchmark::Counter::kAvgIterations};
  state.counters["encoded_bytes"] = {encoded_bytes, benchmark::Counter::kAvgIterations};
}

void measure_row_encoding(benchmark::State& state) {
  measure_encoding(state, [&](const RawBlock& block) {
    return compress_rows(block, state.range(0) != 0, static_cast<int>(state.range(1)));
  });
}

void measure_plane_encoding(benchmark::State& state) {
  measure_encoding(state, [](const RawBlock& block) { return encode_block(block.rows, block.row_size).size(); });
}

void measure_writing(benchmark::State& state) {
  while (state.KeepRunning()) write_history(benchmark_input->run, benchmark_input->streams);
}

void measure_check(benchmark::State& state) {
  const auto job_count = static_cast<int>(state.range(0));
  while (state.KeepRunning()) benchmark::DoNotOptimize(check_run(benchmark_input->run.get_directory(), job_count));
}

void measure_html(benchmark::State& state) {
  const auto job_count = static_cast<int>(state.range(0));
  while (state.KeepRunning()) {
    benchmark::DoNotOptimize(format_html_report(benchmark_input->run.get_directory(), &benchmark_input->run,
                                                benchmark_input->result, 0, job_count));
  }
}

void measure_json(benchmark::State& state) {
  while (state.KeepRunning()) {
    benchmark::DoNotOptimize(format_json_report(&benchmark_input->run, benchmark_input->result, 0));
  }
}

BENCHMARK(measure_row_encoding)->ArgsProduct({{0, 1}, {-1, 1}})->ArgNames({"delta", "zstd"});
BENCHMARK(measure_plane_encoding);
BENCHMARK(measure_writing);
BENCHMARK(measure_check)->ArgName("jobs")->Arg(1)->Arg(std::ssize(get_allowed_cpus()))->UseRealTime();
BENCHMARK(measure_html)->ArgName("jobs")->Arg(1)->Arg(std::ssize(get_allowed_cpus()))->UseRealTime();
BENCHMARK(measure_json);

}  // namespace
}  // namespace peerex

int main(int argument_count, char** arguments) {
  benchmark::Initialize(&argument_count, arguments);
  if (argument_count != 2) {
    fmt::print(stderr, "usage: history_benchmark RUN_DIRECTORY\n");
    return 2;
  }
  peerex::benchmark_input.emplace(arguments[1]);
  benchmark::SetDefaultTimeUnit(benchmark::kMillisecond);
  benchmark::RunSpecifiedBenchmarks();
  return 0;
}
