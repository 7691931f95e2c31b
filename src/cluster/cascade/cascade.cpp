#include "cluster/cascade/cascade.h"

#include "cluster/cascade/local_stations.h"
#include "cluster/cascade/station_hosts.h"
#include "core/error.h"

namespace peerex {
namespace {

constexpr TimeNs kReceiveTimeoutNs = 10 * kMillisecond;

/// Joins this host's stations to the replicated logs. The final entry of a log holds the station's summary, and the
/// events that were added to its scenario while it ran.
class CascadeRun {
 public:
  CascadeRun(const Scenario& cascade, const RunOptions& options, HostNetwork* network)
      : cascade_(cascade),
        options_(options),
        network_(network),
        own_id_(network != nullptr ? network->get_own_id() : 0),
        station_hosts_(network != nullptr ? network->get_placement().station_hosts
                                          : std::vector<HostId>(cascade.plant.station_count)),
        logs_(station_hosts_, own_id_, [this](const std::set<HostId>& receivers, const LogMessage& message) {
          if (hosts_) hosts_->send_message(receivers, message);
        }) {
    if (network != nullptr) hosts_.emplace(*network);
  }

  void run_stations(const std::function<void(TimeNs)>& on_progress) {
    std::vector<int> own_stations;
    for (int station = 0; station < std::ssize(station_hosts_); ++station) {
      if (station_hosts_[station] == own_id_) own_stations.push_back(station);
    }
    LocalStations stations(cascade_, own_stations, options_, network_);
    std::jthread receiver;
    if (hosts_) receiver = std::jthread([&](const std::stop_token& stop) { receive_messages(stop, stations); });
    for (bool is_finished = false; !is_finished;) {
      std::vector<StationOutput> outputs = stations.poll_outputs();
      const std::scoped_lock lock(mutex_);
      if (receiver_error_) std::rethrow_exception(receiver_error_);
      for (auto& [station, is_final, payload] : outputs) {
        on_progress(get_end_ns(station));
        logs_.append_entry(station, is_final, is_final ? encode_result(station, payload) : std::move(payload));
      }
      if (hosts_) {
        logs_.exclude_hosts(hosts_->find_failed_hosts(logs_.get_members()));
        hosts_->refuse_restarted_hosts();
      }
      deliver_rounds(stations);
      is_finished = logs_.is_finished();
    }
  }

  /// Also completes replay.toml.
  [[nodiscard]] std::vector<StationSummary> collect_summaries() const {
    std::vector<StationSummary> summaries;
    Scenario replay = cascade_;
    std::string added_events;
    for (int station = 0; station < std::ssize(station_hosts_); ++station) {
      const HostId host = station_hosts_[station];
      const std::string host_name = network_ != nullptr ? network_->get_placement().hosts[host].name : "";
      StationSummary& summary = summaries.emplace_back();
      if (const std::optional<LogPayload>& payload = logs_.get_final_payload(station)) {
        auto result = StationSummary::from_msgpack(*payload);
        summary = std::move(result["summary"]);
        added_events += result["added_events"].get<std::string>();
      } else {
        summary = summarize_loss(station, fmt::format("host {} stopped responding", host_name));
      }
      if (summary.contains("lost_at_ms")) replay.station_losses_ns[station] = get_end_ns(station);
      if (network_ != nullptr) summary["host"] = host_name;
      summary["local"] = host == own_id_;
    }
    replace_file(options_.output_directory / "replay.toml", format_scenario(replay) + added_events);
    return summaries;
  }

 private:
  void receive_messages(const std::stop_token& stop, const LocalStations& stations) try {
    while (!stop.stop_requested()) {
      const auto message = hosts_->receive_message(kReceiveTimeoutNs);
      if (!message) continue;
      const std::scoped_lock lock(mutex_);
      logs_.receive_message(message->first, message->second);
      deliver_rounds(stations);
    }
  } catch (...) {
    const std::scoped_lock lock(mutex_);
    receiver_error_ = std::current_exception();
  }

  void deliver_rounds(const LocalStations& stations) {
    for (auto round = logs_.take_round(); !round.empty(); round = logs_.take_round()) stations.send_round(round);
  }

  /// Returns the time of the first exchange that the station's log lacks.
  [[nodiscard]] TimeNs get_end_ns(int station) const {
    return std::min(logs_.get_round_count(station) * get_exchange_interval_ns(cascade_.plant), cascade_.duration_ns);
  }

  [[nodiscard]] StationSummary summarize_loss(int station, std::string_view cause) const {
    const double time_ms = to_ms(get_end_ns(station));
    StationSummary summary =
        summarize_unjudged_station(cascade_.plant, fmt::format("lost at {} ms: {}", time_ms, cause));
    summary["lost_at_ms"] = time_ms;
    return summary;
  }

  [[nodiscard]] std::string read_added_events(int station) const try {
    const Scenario replay =
        parse_scenario(read_file(get_station_directory(options_.output_directory, station) / "replay.toml"));
    std::string text;
    for (std::size_t index = select_station(cascade_, station).events.size(); index < replay.events.size(); ++index) {
      text += format_event(replay.events[index], replay.plant);
    }
    return text;
  } catch (const std::runtime_error&) {
    // The station was lost before or while it wrote the file.
    return {};
  }

  [[nodiscard]] LogPayload encode_result(int station, const std::string& failure) const {
    const std::filesystem::path directory = get_station_directory(options_.output_directory, station);
    const StationSummary result{
        {"summary", failure.empty() ? read_station_summary(directory) : summarize_loss(station, failure)},
        {"added_events", read_added_events(station)}};
    LogPayload payload;
    StationSummary::to_msgpack(result, payload);
    return payload;
  }

  const Scenario& cascade_;
  const RunOptions& options_;
  HostNetwork* network_;
  HostId own_id_;
  std::vector<HostId> station_hosts_;
  std::optional<StationHosts> hosts_;
  /// Guards the members below it.
  std::mutex mutex_;
  StationLogs logs_;
  std::exception_ptr receiver_error_;
};

}  // namespace

CascadeReport run_cascade(const Scenario& cascade, const RunOptions& options, HostNetwork* network,
                          const std::function<void(TimeNs)>& on_progress) {
  const std::filesystem::path& directory = options.output_directory;
  validate_run(select_station(cascade, 0), options);
  // An unusable directory must be refused before the other hosts count on this one.
  const FileDescriptor lock = lock_run_directory(directory, options.existing_run);
  CascadeRun run(cascade, options, network);
  clear_run_directory(directory, options.existing_run);
  replace_file(directory / "replay.toml", format_scenario(cascade));
  create_directories(get_station_directory(directory, 0).parent_path());

  const auto start_time = std::chrono::steady_clock::now();
  run.run_stations(on_progress);
  const std::chrono::duration<double> wall_time = std::chrono::steady_clock::now() - start_time;
  const std::vector<StationSummary> summaries = run.collect_summaries();
  write_station_summaries(directory, summaries, wall_time.count());
  CascadeReport report(directory, summaries, wall_time.count());
  report.write_files();
  if (network != nullptr) network->flush_messages();
  return report;
}

}  // namespace peerex
