#include "cluster/recovery/station_logs.h"

#include <fmt/core.h>

#include "config/stations.h"
#include "history/checksum.h"

namespace peerex {
namespace {

constexpr std::int64_t kMaxBatchSize = 4096;

}  // namespace

void StationLogs::add_batch(const ExchangeBatch& batch) {
  std::vector<std::string>& log = exchanges_.at(batch.station);
  const std::int64_t known_count = std::ssize(log) - batch.first_index;
  if (known_count < 0 || known_count >= std::ssize(batch.exchanges)) return;
  log.insert(log.end(), batch.exchanges.begin() + known_count, batch.exchanges.end());
}

void StationLogs::add_result(int station, const StationResult& result) {
  if (result.execution > results_.at(station).execution) results_[station] = result;
}

ExchangePrefix StationLogs::compute_prefix(int station, std::int64_t count) const {
  StreamHasher hasher;
  for (const std::string& exchange : std::span(exchanges_[station]).first(count))
    hasher.add_bytes(std::as_bytes(std::span(exchange)));
  return {count, hasher.get_digest().words[0]};
}

bool StationLogs::has_ended(int station, const RunState& state) const {
  const StationResult& result = results_[station];
  return result.execution == state.assignments[station].execution &&
         std::ssize(exchanges_[station]) >= result.exchange_count;
}

std::optional<ExchangeRound> StationLogs::find_round(std::int64_t index, const RunState& state) const {
  ExchangeRound round(exchanges_.size());
  for (int station = 0; station < std::ssize(exchanges_); ++station) {
    if (index < std::ssize(exchanges_[station])) {
      round[station] = exchanges_[station][index];
    } else if (!has_ended(station, state)) {
      return std::nullopt;
    }
  }
  return round;
}

std::vector<StationResult> StationLogs::verify_results() const {
  std::vector<StationResult> results = results_;
  for (int station = 0; station < std::ssize(results); ++station) {
    StationResult& result = results[station];
    for (int source = 0; source < std::ssize(results) && result.failure.empty(); ++source) {
      const std::int64_t published_count = results[source].exchange_count;
      const std::int64_t count = source == station ? published_count : std::min(result.round_count, published_count);
      if (result.used_exchanges.at(source) == compute_prefix(source, count)) continue;
      result.failure = fmt::format("the hosts hold different grid exchanges of {}", get_station_name(source));
    }
  }
  return results;
}

void StationLogs::describe_content(PeerStatus& status) const {
  for (const auto& log : exchanges_) status.exchange_counts.push_back(std::ssize(log));
  for (const StationResult& result : results_) status.result_executions.push_back(result.execution);
}

void StationLogs::add_missing_data(const PeerStatus& status, RunMessage& message) const {
  for (int station = 0; station < std::ssize(exchanges_); ++station) {
    const std::vector<std::string>& log = exchanges_[station];
    const std::int64_t first_index = status.exchange_counts.at(station);
    const std::int64_t end_index = std::min(std::ssize(log), first_index + kMaxBatchSize);
    if (first_index < end_index)
      message.batches.push_back({station, first_index, {log.begin() + first_index, log.begin() + end_index}});
    if (results_[station].execution > status.result_executions.at(station))
      message.results[station] = results_[station];
  }
}

}  // namespace peerex
