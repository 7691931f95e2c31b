#pragma once

#include <gtest/gtest.h>

#include <variant>

#include "cluster/log/replicated_log.h"
#include "cluster/replication/membership.h"
#include "cluster/replication/station_assigner.h"
#include "tests/support/lossy_network.h"

namespace peerex {

using ModelMessage = std::variant<AgreementMessage, HostReport, LogMessage>;

/// A log entry, and the plant's state after it. Its content in a log is its index in ModelWorld::entries.
struct ModelEntry {
  std::size_t parent = 0;
  /// The length of the log that ends with it, and that at the start of its run.
  std::uint64_t log_index = 0;
  std::uint64_t start_index = 0;
};

struct ModelCounts {
  int removal_count = 0;
  int copy_count = 0;
  int refusal_count = 0;
};

struct ModelDisk {
  std::optional<AcceptorState> agreement;
  bool is_verified = true;
  LogRecord log;
  /// Indices of ModelWorld::entries, or 0: the last two checkpoints, and the state of the directory's files.
  std::size_t checkpoint = 0;
  std::size_t previous_checkpoint = 0;
  std::size_t newest_entry = 0;
};

/// What all hosts share.
struct ModelWorld {
  static constexpr TimeNs kTickNs = 20 * kMillisecond;
  static constexpr TimeNs kFailureTimeoutNs = 400 * kMillisecond;

  /// Returns whether `ancestor` is `entry` or precedes it.
  [[nodiscard]] bool descends_from(std::size_t entry, std::size_t ancestor) const {
    while (entry > ancestor) entry = entries[entry].parent;
    return entry == ancestor;
  }

  LossyNetwork<ModelMessage> network;
  Random random;
  ModelCounts& counts;
  TimeNs now_ns = 0;
  std::vector<ModelEntry> entries{{}};
  std::map<HostId, ModelDisk> disks;
  /// By host: the bytes that it can receive in a second, when its link is free, and the probability that its replica
  /// computes an entry in a tick.
  std::map<HostId, std::int64_t> link_rates_per_s;
  std::map<HostId, TimeNs> link_end_ns;
  std::map<HostId, double> step_ratios;
  /// By host: what a HostMonitor would tell the others.
  std::map<HostId, ReplicaReadiness> replicas;
  bool is_new_run_due = false;
  /// The newest entry that any replica has computed. Until a declaration, all computed ones precede it.
  std::size_t newest_entry = 0;
  bool has_declaration = false;
  SharedState newest_state;
  std::uint64_t newest_version = 0;
};

/// One boot of a host. It connects the real classes as Replication and PlantHost do.
class ModelHost {
 public:
  ModelHost(ModelWorld& world, HostId self)
      : world_(world),
        self_(self),
        disk_(world.disks[self]),
        catch_up_{world.now_ns + ModelWorld::kFailureTimeoutNs, world.now_ns + 3 * ModelWorld::kFailureTimeoutNs,
                  false},
        agreement_(make_agreement_options(), disk_.agreement, world.now_ns),
        assigner_({get_placed_quorum(), self, incarnation_, {0}, ModelWorld::kFailureTimeoutNs}, world.now_ns) {}

  [[nodiscard]] HostId get_id() const { return self_; }
  [[nodiscard]] const std::optional<SharedState>& get_state() const { return assigner_.get_state(); }
  [[nodiscard]] const HostReport& get_report() const { return report_; }
  void request_change(std::function<void(SharedState&)> change) { assigner_.request_change(std::move(change)); }
  void expire_report(HostId host) { assigner_.expire_report(host); }
  void restart_replica() {
    entry_ = 0;
    if (log_) log_->stop_epoch();
  }
  void declare_lost_hosts(const HostSet& hosts) { lost_hosts_ |= hosts; }
  [[nodiscard]] HostSet find_missing_hosts() const { return assigner_.find_missing_hosts(); }

  /// Throws InputError if this host refuses the sender's branch.
  void receive_message(HostId sender, const ModelMessage& message) {
    if (const auto* report = std::get_if<HostReport>(&message)) assigner_.receive_report(sender, *report);
    if (const auto* vote = std::get_if<AgreementMessage>(&message))
      agreement_.receive_message(sender, *vote, world_.now_ns);
    if (const auto* entries = std::get_if<LogMessage>(&message); entries != nullptr && log_)
      log_->receive_message(sender, *entries, world_.now_ns);
  }

  void run_tick(const HostSet& heard_hosts) {
    live_hosts_ = (heard_hosts & agreement_.get_quorum().get_members()).set(self_);
    agreement_.declare_lost_hosts(lost_hosts_);
    agreement_.handle_timers(world_.now_ns);
    if (agreement_.has_caught_up() && agreement_.get_decision().version != version_) apply_decision();
    HostReport report{.missing_hosts = agreement_.find_missing_hosts()};
    if (log_) {
      update_log(report);
      update_replica();
    }
    report.replica = world_.replicas[self_] = get_readiness();
    const bool had_ready_replica = report_.replica.is_ready;
    report_ = assigner_.update_report(report, live_hosts_, world_.now_ns);
    if (world_.now_ns % StationAssigner::kReportIntervalNs == 0 || had_ready_replica != report_.replica.is_ready)
      send_message(agreement_.get_quorum().get_members().reset(self_), report_);
    const std::optional<SharedState> state = assigner_.plan_state(world_.now_ns);
    if (!state || !agreement_.has_caught_up()) return agreement_.withdraw_proposal();
    agreement_.propose_value(version_, encode_successor(*state, agreement_.get_decision()), world_.now_ns);
  }

 private:
  static constexpr Cycle kCyclesPerEntry = 100;
  static constexpr TimeNs kEntryIntervalNs = 100 * kMillisecond;
  static constexpr std::uint64_t kEntriesPerCheckpoint = 50;
  static constexpr std::int64_t kCheckpointSize = 500'000;

  /// A placement file lists the founders, and the added hosts up to this one.
  [[nodiscard]] QuorumRule get_placed_quorum() const { return {std::max<std::size_t>(3, self_ + 1)}; }

  [[nodiscard]] AgreementOptions make_agreement_options() {
    return {
        get_placed_quorum(),
        self_,
        incarnation_,
        catch_up_,
        [this](const AcceptorState& state) {
          disk_.agreement = state;
          disk_.is_verified = true;
        },
        [this](HostId receiver, const AgreementMessage& message) { send_message(HostSet().set(receiver), message); },
        {.read_identifier = [](std::string_view value) { return decode_shared_state(value).identifier; },
         .have_diverged = have_diverged,
         .adopt_quorum = [](std::string_view value) { return decode_shared_state(value).quorum; },
         .read_foreign_quorum = [](std::string_view value) { return decode_shared_state(value).quorum; },
         .is_stored_state_current = disk_.is_verified}};
  }

  [[nodiscard]] TimeNs get_transfer_time_ns(HostId receiver, std::int64_t size) const {
    return size * kSecond / world_.link_rates_per_s.try_emplace(receiver, 10'000'000).first->second;
  }

  void send_message(const HostSet& receivers, const ModelMessage& message) {
    const auto* const log_message = std::get_if<LogMessage>(&message);
    const std::int64_t entry_count =
        log_message != nullptr && log_message->suffix ? std::ssize(log_message->suffix->entries) : 0;
    for (const auto& [host, disk] : world_.disks) {
      if (!receivers[host]) continue;
      TimeNs& end_ns = world_.link_end_ns[host];
      end_ns = std::max(end_ns, world_.now_ns) + get_transfer_time_ns(host, 200 + 100 * entry_count);
      world_.network.send_message(self_, host, message, end_ns);
    }
  }

  void apply_decision() {
    version_ = agreement_.get_decision().version;
    const SharedState state = decode_shared_state(agreement_.get_decision().value);
    if (version_ > world_.newest_version) {
      if ((state.quorum.removed_hosts & ~world_.newest_state.quorum.removed_hosts).any()) ++world_.counts.removal_count;
      world_.newest_state = state;
      world_.newest_version = version_;
    }
    assigner_.set_state(state);
    if (log_ || !state.quorum.get_members()[self_]) return;
    LogRecord stored = disk_.log;
    stored.header.status = std::min(stored.header.status, agreement_.get_boot_status());
    log_.emplace(LogOptions{state.quorum, self_, incarnation_, catch_up_, state.incarnations.at(self_) == incarnation_,
                            std::bind_front(&ModelHost::send_message, this), [](std::string_view) { return true; }},
                 std::move(stored));
  }

  void update_log(HostReport& report) {
    const StationExecutor& executor = get_state()->executors[0];
    const std::uint64_t checkpoint_index = world_.entries[disk_.checkpoint].log_index;
    log_->set_checkpoint_index(checkpoint_index);
    log_->truncate_entries(world_.entries[disk_.previous_checkpoint].log_index);
    log_->set_quorum(get_state()->quorum);
    log_->declare_lost_hosts(lost_hosts_);
    log_->handle_timers(world_.now_ns);
    if (executor.incarnation != incarnation_ || !log_->has_caught_up()) {
      log_->stop_epoch();
    } else {
      if (std::exchange(started_epoch_, executor.epoch) != executor.epoch) log_->start_epoch(executor.epoch);
      if (log_->get_started_epoch() != executor.epoch) assigner_.request_handover(0, self_);
    }
    assigner_.set_promised_epoch(0, log_->get_promised_epoch());
    assigner_.set_leading_epoch(0, log_->get_leading_epoch());
    report.is_ready = log_->has_caught_up();
    report.missing_hosts |= log_->find_missing_hosts();
    report.checkpoints = {disk_.checkpoint == 0 ? std::nullopt : std::optional(CheckpointInfo{checkpoint_index})};
    if (log_->has_record()) store_record(log_->take_record());
  }

  void store_record(const LogRecord& record) {
    LogSuffix& suffix = disk_.log.suffix;
    if (record.is_whole) suffix = {record.suffix.first_index, record.suffix.checksum};
    suffix.entries.resize(record.suffix.first_index - suffix.first_index);
    std::ranges::copy(record.suffix.entries, std::back_inserter(suffix.entries));
    disk_.log.branch_indices = record.branch_indices;
    log_->confirm_record(disk_.log.header = record.header);
  }

  [[nodiscard]] ReplicaReadiness get_readiness() const {
    if (entry_ == 0) return {.is_ready = false};
    const ModelEntry& entry = world_.entries[entry_];
    const auto lag_cycle_count = static_cast<Cycle>(log_->get_commit().index - entry.log_index) * kCyclesPerEntry;
    const bool has_later_run = std::ranges::any_of(world_.replicas, [&](const auto& other) {
      return live_hosts_[other.first] && other.second.start_index > entry.start_index;
    });
    return {lag_cycle_count <= ReplicaReadiness::kMaxReadyLagCycleCount && !has_later_run, entry.start_index, 0,
            static_cast<Cycle>(entry.log_index) * kCyclesPerEntry};
  }

  void set_checkpoint(std::size_t entry) {
    if (world_.entries[entry].log_index > world_.entries[disk_.checkpoint].log_index)
      disk_.previous_checkpoint = std::exchange(disk_.checkpoint, entry);
  }

  void copy_checkpoint() {
    const CheckpointInfo own{world_.entries[disk_.checkpoint].log_index};
    const std::vector<HostId> sources = assigner_.list_checkpoint_sources(0, own);
    if (sources.empty()) copy_end_ns_.reset();
    if (sources.empty()) return;
    if (!copy_end_ns_) copy_end_ns_ = world_.now_ns + get_transfer_time_ns(self_, kCheckpointSize);
    if (world_.now_ns < *copy_end_ns_) return;
    copy_end_ns_.reset();
    ++world_.counts.copy_count;
    set_checkpoint(world_.disks[sources.front()].checkpoint);
  }

  void set_entry(std::size_t entry) {
    entry_ = entry;
    // The directory's files are never replaced by those of another branch.
    const auto [older, newer] = std::ranges::minmax({entry, disk_.newest_entry});
    EXPECT_TRUE(world_.descends_from(newer, older)) << "host " << self_;
    disk_.newest_entry = newer;
    if (world_.has_declaration || entry <= world_.newest_entry) return;
    EXPECT_TRUE(world_.descends_from(entry, std::exchange(world_.newest_entry, entry)));
  }

  void append_entry(bool starts_run) {
    const std::uint64_t log_index = log_->get_end().index + 1;
    world_.entries.push_back({entry_, log_index, starts_run ? log_index : world_.entries[entry_].start_index});
    log_->append_entries({std::to_string(world_.entries.size() - 1)}, 0);
    next_entry_ns_ = world_.now_ns + kEntryIntervalNs;
  }

  void update_replica() {
    if (log_->needs_checkpoint()) return copy_checkpoint();
    is_log_confirmed_ |= log_->has_caught_up() && log_->get_log_epoch() == get_state()->executors[0].epoch;
    if (!is_log_confirmed_) return;
    const std::size_t base = entry_ != 0 ? entry_ : disk_.checkpoint;
    const std::optional<LogSlice> slice = log_->read_entries({world_.entries[base].log_index});
    if (entry_ == 0 && base != 0 && slice) return set_entry(base);
    if (!slice) entry_ = 0;
    if (!slice) return copy_checkpoint();
    if (slice->entries.empty()) return execute_plant();
    if (world_.random.draw_real() >= world_.step_ratios.try_emplace(self_, 1).first->second) return;
    const std::size_t next = std::stoul(slice->entries.front());
    if (world_.entries[next].start_index == world_.entries[next].log_index) return enter_run(next);
    set_entry(next);
    if (world_.entries[next].log_index % kEntriesPerCheckpoint == 0) set_checkpoint(next);
  }

  /// Only the executor makes a run's initial state, and only until the run has begun or while losses are given up.
  void enter_run(std::size_t start) {
    const std::uint64_t start_index = world_.entries[start].log_index;
    const bool may_prepare = log_->get_end().index == start_index || world_.has_declaration;
    if (log_->get_leading_epoch() != 0 && may_prepare) set_checkpoint(start);
    if (world_.entries[disk_.checkpoint].log_index >= start_index) return set_entry(disk_.checkpoint);
    entry_ = 0;
    copy_checkpoint();
  }

  void execute_plant() {
    const ModelEntry& entry = world_.entries[entry_];
    if (log_->get_leading_epoch() == 0 || log_->get_end().index != entry.log_index || world_.now_ns < next_entry_ns_)
      return;
    HostSet holders;
    for (const auto& [host, replica] : world_.replicas)
      holders[host] = live_hosts_[host] && replica.start_index == entry.start_index;
    if (entry_ != 0 && entry.log_index == entry.start_index && !get_state()->quorum.is_quorum(holders)) return;
    append_entry(entry_ == 0 || std::exchange(world_.is_new_run_due, false));
  }

  ModelWorld& world_;
  HostId self_;
  ModelDisk& disk_;
  HostIncarnation incarnation_ = world_.random.draw_bits() | 1;
  CatchUpOptions catch_up_;
  Agreement agreement_;
  StationAssigner assigner_;
  std::optional<ReplicatedLog> log_;
  std::uint64_t version_ = 0;
  Epoch started_epoch_ = 0;
  HostSet live_hosts_;
  HostSet lost_hosts_;
  HostReport report_;
  bool is_log_confirmed_ = false;
  /// The replica's last entry, or 0 if there is no replica.
  std::size_t entry_ = 0;
  TimeNs next_entry_ns_ = 0;
  std::optional<TimeNs> copy_end_ns_;
};

}  // namespace peerex
