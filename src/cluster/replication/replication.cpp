#include "cluster/replication/replication.h"

#include "cluster/agreement/agreement_file.h"
#include "cluster/link/host_sockets.h"
#include "cluster/log/log_service.h"
#include "cluster/membership/failure_detector.h"
#include "cluster/replication/checkpoint_transfer.h"
#include "cluster/replication/station_assigner.h"
#include "config/stations.h"
#include "core/diagnostic.h"
#include "core/error.h"
#include "core/error_description.h"
#include "core/state_archive.h"

namespace peerex {
namespace {

using Lock = std::unique_lock<std::mutex>;
/// A HostSet is the argument of declare_lost_hosts().
using ControlMessage = std::variant<HostReport, AgreementMessage, HostSet>;

constexpr HostStreamId kControlStream = make_stream_id(HostProtocol::kReplication);
constexpr std::chrono::nanoseconds kPollInterval{10 * kMillisecond};
/// With confirmed inputs, a quorum in which every host has booted waits this many failure timeouts for the other hosts,
/// so that the plant starts as it is placed.
constexpr int kColdStartTimeoutCount = 10;
/// A checkpoint that could not be copied is tried again after this long, which doubles with each failure in a row.
constexpr TimeNs kMinTransferRetryNs = 200 * kMillisecond;
constexpr TimeNs kMaxTransferRetryNs = 10 * kSecond;

}  // namespace

class Replication::Implementation {
  friend Replication;

 public:
  Implementation(const Placement& placement, HostNetwork* network, ReplicationOptions options)
      : placement_(placement),
        network_(network),
        options_(std::move(options)),
        self_(network != nullptr ? network->get_own_id() : 0),
        station_count_(static_cast<int>(placement.station_hosts.size())),
        agreement_(make_agreement()),
        started_epochs_(station_count_),
        assigner_(
            {get_quorum_rule(placement),
             self_,
             incarnation_,
             placement.station_hosts,
             placement.failure_timeout_ns,
             {placement.hosts.end() - static_cast<std::ptrdiff_t>(placement.added_host_count), placement.hosts.end()}},
            boot_ns_),
        logs_(network, options_.on_change) {
    status_.live_hosts = status_.current_hosts = HostSet().set(self_);
    status_.has_decision = agreement_.get_decision().version > 0;
    status_.quorum = agreement_.get_quorum();
    status_.costs.resize(placement.hosts.size());
    control_thread_ = std::jthread(std::bind_front(&Implementation::run_control, this));
    if (network == nullptr) return;
    copying_thread_ = std::jthread(std::bind_front(&Implementation::copy_checkpoints, this));
    serving_thread_ = std::jthread([this](const std::stop_token& stop) {
      serve_checkpoints(*network_, std::bind_front(&Implementation::find_store, this), stop);
    });
  }

  ~Implementation() {
    for (std::jthread* thread : {&control_thread_, &copying_thread_, &serving_thread_}) thread->request_stop();
  }

 private:
  [[nodiscard]] CatchUpOptions make_catch_up_options() const {
    const TimeNs timeout_ns = placement_.failure_timeout_ns;
    const bool is_strict = options_.has_confirmed_inputs;
    return {boot_ns_ + timeout_ns, boot_ns_ + (is_strict ? kColdStartTimeoutCount : 1) * timeout_ns, !is_strict};
  }

  [[nodiscard]] VolatileChecksum make_checksum(std::uint64_t identifier, std::string_view file_name) const {
    if (!options_.has_confirmed_inputs || identifier == 0) return {};
    return {identifier, placement_.hosts[self_].name, file_name};
  }

  [[nodiscard]] Agreement make_agreement() {
    const AgreementFile file{options_.directory / "agreement", options_.subject};
    const std::optional<AcceptorState> stored_state =
        network_ != nullptr && options_.uses_stored_state ? file.load_state() : std::nullopt;
    const auto get_checksum = [this](const AcceptorState& state) {
      return make_checksum(state.decision.version == 0 ? 0 : decode_shared_state(state.decision.value).identifier,
                           "agreement");
    };
    const AgreementPolicy policy{
        .read_identifier = [](std::string_view value) { return decode_shared_state(value).identifier; },
        .have_diverged = have_diverged,
        .read_own_incarnation =
            [this](std::string_view value) {
              const SharedState state = value.empty() ? SharedState() : decode_shared_state(value);
              return self_ < state.incarnations.size() ? state.incarnations[self_] : 0;
            },
        .adopt_quorum =
            [this](std::string_view value) {
              const SharedState state = decode_shared_state(value);
              if (network_ != nullptr) network_->set_hosts(state.added_hosts, state.quorum.removed_hosts);
              return state.quorum;
            },
        .read_foreign_quorum = [](std::string_view value) { return decode_shared_state(value).quorum; },
        .mismatch_message = options_.mismatch_message,
        .is_stored_state_current =
            stored_state && !file.is_copy() && get_checksum(*stored_state).matches(save_state_bytes(*stored_state))};
    const auto store_state = [this, file, get_checksum](const AcceptorState& state) {
      if (network_ != nullptr)
        get_checksum(state).store_state(save_state_bytes(state), [&] { file.store_state(state); });
    };
    const auto send_message = [this](HostId receiver, const AgreementMessage& message) {
      send_to_live_host(*network_, receiver, kControlStream, save_state_bytes(ControlMessage(message)));
    };
    return {
        {get_quorum_rule(placement_), self_, incarnation_, make_catch_up_options(), store_state, send_message, policy},
        stored_state,
        boot_ns_};
  }

  void run_control(const std::stop_token& stop) {
    for (bool has_failed = false; !stop.stop_requested();) {
      // A stream that is not read would block the other streams, so this goes on after an error.
      const std::optional<HostMessage> message =
          network_ != nullptr ? network_->receive_message(kControlStream, kPollInterval.count()) : std::nullopt;
      try {
        if (!has_failed && message) handle_message(*message);
        if (!has_failed) update_control();
      } catch (...) {
        has_failed = true;
        const Lock lock(mutex_);
        error_ = std::current_exception();
      }
      if (network_ == nullptr) std::this_thread::sleep_for(kPollInterval);
    }
  }

  void handle_message(const HostMessage& received) {
    ControlMessage message;
    load_state_bytes(received.content, message);
    if (const auto* const agreement_message = std::get_if<AgreementMessage>(&message))
      return agreement_.receive_message(received.sender, *agreement_message, read_monotonic_clock_ns());
    const Lock lock(mutex_);
    if (const auto* const hosts = std::get_if<HostSet>(&message)) {
      lost_hosts_ |= *hosts;
      return;
    }
    if (received.sender < status_.costs.size()) status_.costs[received.sender] = std::get<HostReport>(message).cost;
    assigner_.receive_report(received.sender, std::get<HostReport>(std::move(message)));
  }

  void update_control() {
    agreement_.declare_lost_hosts(get_lost_hosts());
    agreement_.handle_timers(read_monotonic_clock_ns());
    apply_decision();
    HostReport report{.is_ready = version_ > 0, .missing_hosts = agreement_.find_missing_hosts()};
    for (int station = 0; station < station_count_ && version_ > 0; ++station) update_station(station, report);
    const HostSet live_hosts = find_live_hosts();
    const std::vector<HostId> reconnected_hosts = find_reconnected_hosts(live_hosts);
    const TimeNs now_ns = read_monotonic_clock_ns();

    Lock lock(mutex_);
    for (const HostId host : reconnected_hosts) assigner_.expire_report(host);
    status_.has_decision = agreement_.get_decision().version > 0;
    status_.quorum = agreement_.get_quorum();
    status_.is_updated = true;
    status_.live_hosts = live_hosts;
    status_.current_hosts = agreement_.find_current_hosts();
    report.cost = status_.costs[self_];
    report.replica = replica_readiness_;
    report.missing_hosts |= awaited_hosts_;
    report = assigner_.update_report(report, live_hosts, now_ns);
    const std::optional<SharedState> state = assigner_.plan_state(now_ns);
    lock.unlock();

    if (network_ != nullptr) send_report(report, now_ns);
    if (!state || !agreement_.has_caught_up()) return agreement_.withdraw_proposal();
    agreement_.propose_value(version_, encode_successor(*state, agreement_.get_decision()), now_ns);
    apply_decision();
  }

  [[nodiscard]] HostSet get_lost_hosts() const {
    const Lock lock(mutex_);
    return lost_hosts_;
  }

  [[nodiscard]] HostSet find_live_hosts() const {
    HostSet hosts = agreement_.get_quorum().get_members();
    for (std::size_t host = 0; host < hosts.size(); ++host) {
      if (!hosts[host] || host == self_) continue;
      hosts[host] = FailureDetector(*network_).find_live_session(host) != kNoHostSession &&
                    !network_->get_status(host).is_connection_unstable;
    }
    return hosts.set(self_);
  }

  /// Returns the `live_hosts` whose session has changed since the previous call.
  [[nodiscard]] std::vector<HostId> find_reconnected_hosts(const HostSet& live_hosts) {
    std::vector<HostId> hosts;
    for (std::size_t host = 0; host < agreement_.get_quorum().host_count; ++host) {
      if (!live_hosts[host] || host == self_) continue;
      const HostSessionId session = network_->get_status(host).session;
      if (std::exchange(sessions_[host], session) != session) hosts.push_back(host);
    }
    return hosts;
  }

  void apply_decision() {
    const Decision& decision = agreement_.get_decision();
    if (decision.version == version_) return;
    SharedState state = decode_shared_state(decision.value);
    // No decision follows the end, so it needs no quorum.
    if (!agreement_.has_caught_up() && !state.has_ended) return;
    if (version_ == 0 && !state.quorum.get_members()[self_]) {
      throw InputError("host {0} is no member of this plant; run `peerex add-host {0}` on one that is",
                       placement_.hosts[self_].name);
    }
    if (version_ == 0) join_state(state);
    version_ = decision.version;
    Lock lock(mutex_);
    assigner_.set_state(state);
    status_.state = std::move(state);
    status_.current_hosts = agreement_.find_current_hosts();
    lock.unlock();
    options_.on_change();
  }

  void join_state(const SharedState& state) {
    options_.on_join(state);
    std::vector<std::unique_ptr<CheckpointStore>> stores;
    stores.reserve(station_count_);
    std::vector<LogFile> files;
    for (int station = 0; station < station_count_; ++station) {
      stores.push_back(std::make_unique<CheckpointStore>(options_.directory / ("replica-" + get_station_name(station)),
                                                         state.identifier));
      const std::string name = "log-" + get_station_name(station);
      if (network_ != nullptr)
        files.emplace_back(options_.directory / name, state.identifier, make_checksum(state.identifier, name));
    }
    if (!state.has_ended) {
      logs_.open_logs(std::move(files), state.identifier, station_count_,
                      {state.quorum, self_, incarnation_, make_catch_up_options(),
                       state.incarnations.at(self_) == incarnation_, nullptr, options_.has_client_input},
                      agreement_.get_boot_status());
    }
    const Lock lock(mutex_);
    stores_ = std::move(stores);
  }

  /// Starts and stops this host's epoch of the station, and adds the station to `report`.
  void update_station(int station, HostReport& report) {
    // Only this thread changes the state.
    const StationExecutor& executor = status_.state->executors[station];
    const CheckpointStore& store = *find_store(station);
    const std::optional<CheckpointInfo>& checkpoint = report.checkpoints.emplace_back(store.find_checkpoint());
    Epoch promised_epoch = 0;
    Epoch leading_epoch = 0;
    bool is_deposed = false;
    const HostSet lost_hosts = get_lost_hosts();
    logs_.update_log(station, [&](ReplicatedLog& log) {
      if (options_.truncates_log) {
        log.set_checkpoint_index(checkpoint ? checkpoint->log_index : 0);
        log.truncate_entries(store.get_previous_log_index());
      }
      log.set_quorum(status_.state->quorum);
      log.declare_lost_hosts(lost_hosts);
      report.missing_hosts |= log.find_missing_hosts();
      report.is_ready &= log.has_caught_up();
      promised_epoch = log.get_promised_epoch();
      if (executor.incarnation != incarnation_ || !log.has_caught_up()) return log.stop_epoch();
      if (std::exchange(started_epochs_[station], executor.epoch) != executor.epoch) log.start_epoch(executor.epoch);
      is_deposed = log.get_started_epoch() != executor.epoch;
      leading_epoch = log.get_leading_epoch();
    });
    const Lock lock(mutex_);
    assigner_.set_promised_epoch(station, promised_epoch);
    assigner_.set_leading_epoch(station, leading_epoch);
    // Normally the state is out of date, and the proposal brings the present one.
    if (is_deposed) assigner_.request_handover(station, self_);
  }

  /// A datagram also reaches the hosts that this one cannot hear. A change is sent reliably too.
  void send_report(const HostReport& report, TimeNs now_ns) {
    sent_report_.cost = report.cost;
    sent_report_.replica.cycle = report.replica.cycle;
    const bool has_changed = std::exchange(sent_report_, report) != report;
    if (!has_changed && now_ns < next_report_ns_) return;
    next_report_ns_ = now_ns + StationAssigner::kReportIntervalNs;
    const StateBytes bytes = save_state_bytes(ControlMessage(report));
    for (std::size_t host = 0; host < agreement_.get_quorum().host_count; ++host) {
      if (host == self_) continue;
      const HostStatus status = network_->get_status(host);
      const bool uses_datagram = bytes.size() <= HostNetwork::kSafeDatagramSize && status.has_passed_datagrams();
      if (uses_datagram) network_->send_datagram(host, kControlStream, bytes);
      if (!uses_datagram || has_changed || status.are_datagrams_blocked)
        send_to_live_host(*network_, host, kControlStream, bytes);
    }
  }

  /// Returns null before the first state.
  [[nodiscard]] CheckpointStore* find_store(int station) const {
    const Lock lock(mutex_);
    return station >= 0 && station < std::ssize(stores_) ? stores_[station].get() : nullptr;
  }

  /// Returns false if a newer checkpoint exists but could not be copied.
  bool fetch_checkpoint(int station, const std::stop_token& stop) {
    CheckpointStore* const store = find_store(station);
    if (store == nullptr) return true;
    store->reload_unreadable_checkpoint();
    Lock lock(mutex_);
    const std::vector<HostId> sources = assigner_.list_checkpoint_sources(station, store->find_checkpoint());
    lock.unlock();
    return sources.empty() || std::ranges::any_of(sources, [&](HostId source) {
             return transfer_checkpoint(*network_, source, station, *store, stop);
           });
  }

  /// Returns 0 or false if the log is not open.
  template <typename Result>
  [[nodiscard]] Result query_log(int station, Result (ReplicatedLog::*get_result)() const) const {
    Result result{};
    logs_.wait_for_log(station, 0, [&](const ReplicatedLog& log) {
      result = (log.*get_result)();
      return true;
    });
    return result;
  }

  [[nodiscard]] bool needs_checkpoint(int station) const {
    const bool is_needed = query_log(station, &ReplicatedLog::needs_checkpoint);
    const Lock lock(mutex_);
    if (!status_.state || status_.state->has_ended) return false;
    const std::vector<HostId> hosts = assigner_.rank_successors(station, false);
    const auto own_entry = std::ranges::find(hosts, self_);
    return is_needed || (own_entry != hosts.end() && own_entry - hosts.begin() < options_.standby_count);
  }

  void copy_checkpoints(const std::stop_token& stop) {
    struct Retry {
      TimeNs time_ns = 0;
      TimeNs delay_ns = 0;
    };
    for (std::vector<Retry> retries(station_count_); !stop.stop_requested();
         std::this_thread::sleep_for(kPollInterval)) {
      for (int station = 0; station < station_count_; ++station) {
        Retry& retry = retries[station];
        if (read_monotonic_clock_ns() < retry.time_ns || !needs_checkpoint(station)) continue;
        try {
          if (fetch_checkpoint(station, stop)) {
            retry = {};
            continue;
          }
        } catch (const std::runtime_error& error) {
          if (retry.delay_ns == 0)
            print_diagnostic("peerex: warning: cannot copy a checkpoint: {}\n", describe_error(error));
        }
        retry.delay_ns = std::clamp(2 * retry.delay_ns, kMinTransferRetryNs, kMaxTransferRetryNs);
        retry.time_ns = read_monotonic_clock_ns() + retry.delay_ns;
      }
    }
  }

  const Placement& placement_;
  HostNetwork* network_;
  ReplicationOptions options_;
  HostId self_;
  int station_count_;
  HostIncarnation incarnation_ = draw_incarnation();
  TimeNs boot_ns_ = read_monotonic_clock_ns();

  // Only the control thread uses these.
  Agreement agreement_;
  std::uint64_t version_ = 0;
  std::vector<Epoch> started_epochs_;
  std::map<HostId, HostSessionId> sessions_;
  HostReport sent_report_;
  TimeNs next_report_ns_ = 0;

  /// Guards the members up to logs_. It is never held during I/O or a call of logs_.
  mutable std::mutex mutex_;
  StationAssigner assigner_;
  ClusterStatus status_;
  HostSet lost_hosts_;
  HostSet awaited_hosts_;
  ReplicaReadiness replica_readiness_ = options_.replica_readiness;
  std::exception_ptr error_;
  std::vector<std::unique_ptr<CheckpointStore>> stores_;

  LogService logs_;
  std::jthread control_thread_;
  std::jthread copying_thread_;
  std::jthread serving_thread_;
};

Replication::Replication(const Placement& placement, HostNetwork* network, ReplicationOptions options)
    : implementation_(std::make_unique<Implementation>(placement, network, std::move(options))) {}

Replication::~Replication() = default;

HostIncarnation Replication::get_incarnation() const { return implementation_->incarnation_; }

ClusterStatus Replication::get_status() const {
  const Lock lock(implementation_->mutex_);
  if (implementation_->error_) std::rethrow_exception(implementation_->error_);
  return implementation_->status_;
}

QuorumRule Replication::get_quorum() const {
  const Lock lock(implementation_->mutex_);
  return implementation_->status_.quorum;
}

HostSet Replication::get_slow_hosts() const {
  const Lock lock(implementation_->mutex_);
  return implementation_->status_.state ? implementation_->status_.state->slow_hosts : HostSet();
}

Epoch Replication::find_own_epoch(int station) const {
  return implementation_->query_log(station, &ReplicatedLog::get_leading_epoch);
}

std::optional<StationExecutor> Replication::find_executor(int station) const {
  const Lock lock(implementation_->mutex_);
  const ClusterStatus& status = implementation_->status_;
  if (!status.state || !status.quorum.is_quorum(status.live_hosts)) return std::nullopt;
  const StationExecutor& executor = status.state->executors[station];
  return status.live_hosts[executor.host] ? std::optional(executor) : std::nullopt;
}

bool Replication::is_isolated() const {
  const Lock lock(implementation_->mutex_);
  const ClusterStatus& status = implementation_->status_;
  return !status.quorum.is_quorum(status.live_hosts) ||
         implementation_->assigner_.has_quorum_lost(implementation_->self_, false);
}

void Replication::restart_station(int station, Epoch epoch) {
  // The log may have uncommitted entries of this epoch, which a second execution would not know. The control thread
  // then asks for a new epoch until it has one.
  implementation_->logs_.update_log(station, [&](ReplicatedLog& log) {
    if (log.get_started_epoch() == epoch) log.stop_epoch();
  });
}

void Replication::request_handover(int station, HostId host) {
  const Lock lock(implementation_->mutex_);
  implementation_->assigner_.request_handover(station, host);
}

bool Replication::yield_station(int station) {
  const Lock lock(implementation_->mutex_);
  return implementation_->assigner_.yield_station(station);
}

bool Replication::replace_executor(int station, bool is_slow) {
  const Lock lock(implementation_->mutex_);
  return implementation_->assigner_.replace_executor(station, is_slow);
}

bool Replication::is_better_connected(int station) const {
  const Lock lock(implementation_->mutex_);
  return implementation_->assigner_.is_better_connected(station);
}

std::vector<HostId> Replication::list_successors(int station) const {
  const Lock lock(implementation_->mutex_);
  return implementation_->status_.state ? implementation_->assigner_.rank_successors(station, true)
                                        : std::vector<HostId>();
}

void Replication::leave_slow_host(int station) {
  const Lock lock(implementation_->mutex_);
  implementation_->assigner_.leave_slow_host(station);
}

void Replication::request_change(std::function<void(SharedState&)> change) {
  const Lock lock(implementation_->mutex_);
  implementation_->assigner_.request_change(std::move(change));
}

HostSet Replication::find_missing_hosts() const {
  const Lock lock(implementation_->mutex_);
  return implementation_->assigner_.find_missing_hosts();
}

void Replication::set_awaited_hosts(const HostSet& hosts) {
  const Lock lock(implementation_->mutex_);
  implementation_->awaited_hosts_ = hosts;
}

HostSet Replication::get_lost_hosts() const { return implementation_->get_lost_hosts(); }

void Replication::declare_lost_hosts(const HostSet& hosts) {
  // A session ends with its host's boot, so no later one gets the message.
  for (std::size_t host = 0; host < get_quorum().host_count; ++host)
    send_to_live_host(*implementation_->network_, host, kControlStream, save_state_bytes(ControlMessage(hosts)));
  const Lock lock(implementation_->mutex_);
  implementation_->lost_hosts_ |= hosts;
}

void Replication::set_host_cost(double cost) {
  const Lock lock(implementation_->mutex_);
  implementation_->status_.costs[implementation_->self_] = cost;
}

void Replication::set_replica_readiness(const ReplicaReadiness& readiness) {
  const Lock lock(implementation_->mutex_);
  implementation_->replica_readiness_ = readiness;
}

std::optional<LogPoint> Replication::append_entries(int station, Epoch epoch, std::vector<std::string> entries,
                                                    TimeNs horizon_ns) {
  std::optional<LogPoint> end;
  implementation_->logs_.update_log(station, [&](ReplicatedLog& log) {
    if (epoch != 0 && log.get_leading_epoch() == epoch) end = log.append_entries(std::move(entries), horizon_ns);
  });
  return end;
}

std::optional<LogPoint> Replication::wait_for_commit(int station, Epoch epoch, LogPoint point,
                                                     TimeNs timeout_ns) const {
  std::optional<LogPoint> commit;
  implementation_->logs_.wait_for_log(station, timeout_ns, [&](const ReplicatedLog& log) {
    commit = epoch != 0 && log.get_leading_epoch() == epoch ? std::optional(log.get_commit()) : std::nullopt;
    return !commit || *commit >= point;
  });
  return commit;
}

Epoch Replication::get_log_epoch(int station) const {
  return implementation_->query_log(station, &ReplicatedLog::get_log_epoch);
}

bool Replication::has_gap_since(int station, std::uint64_t index) const {
  return implementation_->query_log(station, &ReplicatedLog::get_gap_index) > index;
}

TimeNs Replication::get_commit_time_ns() const { return implementation_->logs_.get_commit_time_ns(); }

std::optional<StationExecutor> Replication::find_log_executor(int station) const {
  Lock lock(implementation_->mutex_);
  if (!implementation_->status_.state) return std::nullopt;
  const StationExecutor executor = implementation_->status_.state->executors[station];
  lock.unlock();
  const bool agrees =
      implementation_->query_log(station, &ReplicatedLog::has_caught_up) && get_log_epoch(station) == executor.epoch;
  return agrees ? std::optional(executor) : std::nullopt;
}

bool Replication::is_log_current(int station) const {
  const std::optional<StationExecutor> executor = find_executor(station);
  return executor && executor == find_log_executor(station);
}

std::optional<LogSlice> Replication::read_log(int station, LogPoint known, TimeNs timeout_ns) const {
  std::optional<LogSlice> slice = LogSlice{.end = known};
  implementation_->logs_.wait_for_log(station, timeout_ns, [&](const ReplicatedLog& log) {
    slice = log.read_entries(known);
    return !slice || slice->end > known;
  });
  return slice;
}

void Replication::add_checkpoint(int station, CheckpointInfo info, const std::filesystem::path& directory,
                                 const std::vector<std::string>& paths) {
  if (CheckpointStore* const store = implementation_->find_store(station))
    store->add_checkpoint(info, directory, paths);
}

void Replication::fetch_checkpoint(int station, const std::stop_token& stop) {
  implementation_->fetch_checkpoint(station, stop);
}

std::optional<CheckpointInfo> Replication::find_checkpoint(int station) const {
  const CheckpointStore* const store = implementation_->find_store(station);
  return store != nullptr ? store->find_checkpoint() : std::nullopt;
}

const CheckpointStore& Replication::get_checkpoint_store(int station) const {
  return *implementation_->find_store(station);
}

std::optional<CheckpointInfo> Replication::restore_checkpoint(int station, const std::filesystem::path& directory) {
  CheckpointStore* const store = implementation_->find_store(station);
  return store != nullptr ? store->restore_checkpoint(directory) : std::nullopt;
}

void Replication::discard_checkpoint(int station) {
  if (CheckpointStore* const store = implementation_->find_store(station)) store->discard_checkpoint();
}

std::optional<std::string> Replication::drop_damaged_checkpoint(int station) {
  CheckpointStore* const store = implementation_->find_store(station);
  return store != nullptr ? store->drop_damaged_checkpoint() : std::nullopt;
}

}  // namespace peerex
