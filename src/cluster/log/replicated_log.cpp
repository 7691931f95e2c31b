#include "cluster/log/replicated_log.h"

#include <algorithm>

#include "core/error.h"
#include "history/checksum.h"

namespace peerex {
namespace {

std::uint64_t extend_checksum(std::uint64_t checksum, const std::string& entry) {
  return mix_bits(checksum + compute_block_checksum(std::as_bytes(std::span(entry))));
}

/// Returns the checksum of the first `count` entries of the log that ends with `suffix`, or of all if it has fewer.
std::uint64_t compute_prefix_checksum(const LogSuffix& suffix, std::uint64_t count) {
  std::uint64_t checksum = suffix.checksum;
  for (std::size_t offset = 0; suffix.first_index + offset < count && offset < suffix.entries.size(); ++offset)
    checksum = extend_checksum(checksum, suffix.entries[offset]);
  return checksum;
}

std::uint64_t get_end_index(const LogSuffix& suffix) { return suffix.first_index + suffix.entries.size(); }

[[noreturn]] void throw_lost_branch_error() {
  throw InputError(
      "the other hosts have continued without committed inputs that this host's log has, as after `peerex "
      "declare-lost` or a restore of their disks; keep its directory, and start this host with an empty one");
}

/// Returns the number of entries that a replica with `header` has in common with any log at the greater `position`.
std::uint64_t count_common_entries(const LogHeader& header, const LogPosition& position) {
  return header.position.epoch == position.epoch ? header.position.end.index : header.commit.index;
}

}  // namespace

ReplicatedLog::ReplicatedLog(LogOptions options, LogRecord stored)
    : options_(std::move(options)),
      catch_up_(options_.catch_up, options_.self, stored.header.status),
      header_(stored.header),
      first_index_(stored.suffix.first_index),
      first_checksum_(stored.suffix.checksum),
      branch_indices_(std::move(stored.branch_indices)) {
  for (std::string& entry : stored.suffix.entries) push_entry(std::move(entry));
  if (!options_.is_founder) return;
  role_ = Role::kFollower;
  header_.status = ReplicaStatus::kCurrent;
  send_request(get_peers());
}

void ReplicatedLog::start_epoch(Epoch epoch) {
  check_invariant(has_caught_up(), "a replica catches up before it leads");
  if (epoch <= header_.promised_epoch) return;
  role_ = Role::kCandidate;
  header_.promised_epoch = epoch;
  header_.promised_host = options_.self;
  header_.quorum_change_count = options_.quorum.change_count;
  has_change_ = true;
  votes_.clear();
  confirmed_hosts_.reset();
  ++poll_number_;
  send_request(get_peers());
}

LogPoint ReplicatedLog::append_entries(std::vector<std::string> entries, TimeNs horizon_ns) {
  check_invariant(role_ == Role::kLeader, "only a leader appends");
  LogPoint& end = header_.position.end;
  has_change_ |= !entries.empty() || horizon_ns > end.horizon_ns;
  end = {end.index + entries.size(), std::max(end.horizon_ns, horizon_ns)};
  for (std::string& entry : entries) push_entry(std::move(entry));
  return end;
}

void ReplicatedLog::receive_message(HostId sender, const LogMessage& message, TimeNs now_ns) {
  if (message.header.position <= header_.position) {
    transfers_.erase(sender);
  } else if (message.suffix &&
             (transfers_.contains(sender) || get_end_index(*message.suffix) < message.header.position.end.index)) {
    LogMessage whole_message = message;
    whole_message.suffix = collect_part(sender, message);
    return process_message(sender, whole_message, now_ns);
  }
  process_message(sender, message, now_ns);
}

std::optional<LogSuffix> ReplicatedLog::collect_part(HostId sender, const LogMessage& message) {
  const LogSuffix& part = *message.suffix;
  const LogPosition& position = message.header.position;
  const bool is_last = get_end_index(part) == position.end.index;
  const auto entry = transfers_.find(sender);
  const bool is_same_log = entry != transfers_.end() && entry->second.position.incarnation == message.sender &&
                           entry->second.position.epoch == position.epoch;
  if (is_same_log && entry->second.position.end_index == part.first_index) {
    std::ranges::copy(part.entries, std::back_inserter(entry->second.suffix.entries));
    if (is_last) return std::move(transfers_.extract(entry).mapped().suffix);
  } else if (is_last) {
    return part;
  } else {
    const bool is_repeated = is_same_log && part.first_index < entry->second.position.end_index;
    if (is_repeated || !can_merge_from(part.first_index, message)) return std::nullopt;
    transfers_[sender].suffix = part;
  }
  transfers_[sender].position = {message.sender, position.epoch, get_end_index(part)};
  next_pull_ns_ = 0;
  return std::nullopt;
}

void ReplicatedLog::process_message(HostId sender, const LogMessage& message, TimeNs now_ns) {
  const LogHeader& other = message.header;
  if (other.position > header_.position) reject_other_branch(message);
  if (other.promised_epoch > header_.promised_epoch) {
    header_.promised_epoch = other.promised_epoch;
    header_.promised_host = other.promised_host;
    header_.quorum_change_count = other.quorum_change_count;
    has_change_ = true;
    stop_epoch();
  }
  has_change_ |= other.gap_index > header_.gap_index;
  header_.gap_index = std::max(header_.gap_index, other.gap_index);
  // Holding a log from below the promised epoch is safe: it is no vote for that log.
  if (message.suffix && other.position > header_.position) merge_suffix(message);
  if (other.position.epoch == header_.position.epoch) raise_commit(std::min(other.commit, header_.position.end));
  if (message.is_request) send_reply(sender, message, now_ns);

  if (other.position > header_.position) {
    if (message.first_index > count_common_entries(header_, other.position)) needed_index_ = message.first_index;
    if (now_ns >= next_pull_ns_) {
      next_pull_ns_ = now_ns + kRetryIntervalNs;
      send_request(HostSet().set(sender));
    }
    return;
  }
  if (role_ == Role::kCatchingUp) {
    if (!message.is_request && message.requester == options_.incarnation)
      catch_up_.record_reply(sender, other.status, message.has_caught_up);
    return finish_catch_up(now_ns);
  }
  const LogHeader& stored = message.stored_header;
  if (role_ == Role::kFollower || !message.has_caught_up || stored.promised_epoch != header_.promised_epoch) return;
  if (role_ == Role::kCandidate) {
    count_promise(sender, message);
  } else if (stored.position.epoch == header_.promised_epoch) {
    acknowledgements_[sender] = stored.position.end;
    peer_commits_[sender] = other.commit;
  }
  advance_epoch();
}

void ReplicatedLog::handle_timers(TimeNs now_ns) {
  if (role_ == Role::kCatchingUp) finish_catch_up(now_ns);
  if (now_ns < retry_ns_ || role_ == Role::kFollower) return;
  retry_ns_ = now_ns + kRetryIntervalNs;
  HostSet receivers = get_peers();
  if (role_ >= Role::kElected) {
    if (sent_position_ != header_.position) broadcast_entries();
    for (const auto& [host, point] : acknowledgements_)
      receivers[host] = point != header_.position.end || peer_commits_[host] != header_.commit;
  }
  send_request(receivers);
}

LogRecord ReplicatedLog::take_record() {
  has_change_ = false;
  if (role_ >= Role::kElected && sent_position_ != header_.position) broadcast_entries();
  const bool is_whole = std::exchange(needs_whole_record_, false);
  const std::uint64_t changed_index = std::exchange(changed_index_, header_.position.end.index);
  return LogRecord{header_, copy_suffix(is_whole ? first_index_ : changed_index), is_whole, branch_indices_};
}

void ReplicatedLog::confirm_record(const LogHeader& header) {
  stored_header_ = header;
  if (role_ >= Role::kCandidate) return advance_epoch();
  if (role_ == Role::kFollower && header_.promised_epoch > 0 && header_.promised_host != options_.self)
    options_.send_message(HostSet().set(header_.promised_host), make_message());
}

void ReplicatedLog::truncate_entries(std::uint64_t index) {
  index = std::min(index, header_.commit.index);
  if (index <= first_index_) return;
  first_checksum_ = get_checksum(index);
  entries_.erase(entries_.begin(), entries_.begin() + static_cast<std::ptrdiff_t>(index - first_index_));
  first_index_ = index;
  has_change_ = needs_whole_record_ = true;
}

std::optional<LogSlice> ReplicatedLog::read_entries(LogPoint known) const {
  if (known.index < first_index_) return std::nullopt;
  LogSlice slice{.end = std::max(known, header_.commit)};
  for (std::uint64_t index = known.index; index < slice.end.index; ++index)
    slice.entries.push_back(entries_[index - first_index_].content);
  return slice;
}

std::uint64_t ReplicatedLog::get_checksum(std::uint64_t index) const {
  return index == first_index_ ? first_checksum_ : entries_[index - first_index_ - 1].checksum;
}

LogSuffix ReplicatedLog::copy_suffix(std::uint64_t first_index, std::size_t max_size) const {
  first_index = std::clamp(first_index, first_index_, header_.position.end.index);
  LogSuffix suffix{first_index, get_checksum(first_index)};
  for (std::size_t offset = first_index - first_index_, size = 0; offset < entries_.size() && size < max_size; ++offset)
    size += suffix.entries.emplace_back(entries_[offset].content).size() + sizeof(std::uint64_t);
  return suffix;
}

void ReplicatedLog::push_entry(std::string content) {
  const std::uint64_t checksum = extend_checksum(get_checksum(first_index_ + entries_.size()), content);
  entries_.push_back({std::move(content), checksum});
}

void ReplicatedLog::reject_other_branch(const LogMessage& message) const {
  const auto branch_index = std::ranges::find_if(message.branch_indices,
                                                 [&](std::uint64_t index) { return !branch_indices_.contains(index); });
  if (branch_index == message.branch_indices.end()) return;
  // A commit reaches the disk only with the next record, so a later entry can have been confirmed too.
  std::uint64_t confirmed_count = options_.has_client_input ? header_.position.end.index : header_.commit.index;
  while (confirmed_count > header_.commit.index &&
         !options_.has_client_input(entries_[confirmed_count - first_index_ - 1].content))
    --confirmed_count;
  if (*branch_index > confirmed_count) return;
  const std::uint64_t common_count = count_common_entries(header_, message.header.position);
  if (message.first_index > common_count) throw_lost_branch_error();
  if (message.suffix && message.suffix->first_index <= common_count &&
      compute_prefix_checksum(*message.suffix, confirmed_count) != get_checksum(confirmed_count))
    throw_lost_branch_error();
}

bool ReplicatedLog::can_merge_from(std::uint64_t first_index, const LogMessage& message) const {
  const std::uint64_t common_count = count_common_entries(header_, message.header.position);
  // A sender that still has the common entries sends them on request, and they prove that the logs agree.
  return first_index <= common_count || (first_index <= checkpoint_index_ && message.first_index > common_count);
}

void ReplicatedLog::merge_suffix(const LogMessage& message) {
  const LogSuffix& suffix = *message.suffix;
  std::uint64_t common_count = count_common_entries(header_, message.header.position);
  if (!can_merge_from(suffix.first_index, message)) return;
  if (suffix.first_index > common_count) {
    entries_.clear();
    common_count = header_.commit.index = first_index_ = suffix.first_index;
    first_checksum_ = suffix.checksum;
    needs_whole_record_ = true;
  }
  if (compute_prefix_checksum(suffix, common_count) != get_checksum(common_count)) throw_lost_branch_error();
  entries_.resize(common_count - first_index_);
  for (std::size_t offset = common_count - suffix.first_index; offset < suffix.entries.size(); ++offset)
    push_entry(suffix.entries[offset]);
  header_.position = message.header.position;
  add_branch_indices(message.branch_indices);
  changed_index_ = std::min(changed_index_, common_count);
  has_change_ = true;
  needed_index_ = 0;
  transfers_.clear();
}

void ReplicatedLog::add_branch_indices(const BranchIndices& indices) {
  for (const std::uint64_t index : indices) has_change_ |= branch_indices_.insert(index).second;
}

void ReplicatedLog::raise_commit(LogPoint point) {
  header_.commit = {std::max(header_.commit.index, point.index), std::max(header_.commit.horizon_ns, point.horizon_ns)};
}

void ReplicatedLog::count_promise(HostId sender, const LogMessage& message) {
  add_branch_indices(message.branch_indices);
  Vote& vote = votes_[sender];
  if (vote.incarnation != message.sender) {
    vote = {message.sender, poll_number_};
    has_new_vote_ = true;
  }
  if (!message.is_request && message.requester == options_.incarnation && message.poll_number == poll_number_ &&
      vote.poll_number < poll_number_)
    confirmed_hosts_.set(sender);
}

void ReplicatedLog::finish_catch_up(TimeNs now_ns) {
  // This host may have voted under a rule that it has yet to learn.
  if (header_.quorum_change_count > options_.quorum.change_count) return;
  // Only the leader has every entry that this host may have acknowledged, and lost, before its boot.
  const bool has_read_leader = header_.position.epoch == header_.promised_epoch &&
                               (header_.promised_epoch == 0 || catch_up_.has_replied(header_.promised_host));
  if (!catch_up_.is_complete(options_.quorum, now_ns, header_.position == LogPosition(),
                             has_read_leader || header_.status == ReplicaStatus::kCurrent))
    return;
  if (catch_up_.may_have_lost_data(options_.quorum)) {
    header_.gap_index = std::max(header_.gap_index, header_.position.end.index + 1);
    branch_indices_.insert(header_.position.end.index + 1);
  }
  role_ = Role::kFollower;
  header_.status = ReplicaStatus::kCurrent;
  has_change_ = true;
}

void ReplicatedLog::advance_epoch() {
  const Epoch epoch = header_.promised_epoch;
  const auto is_quorum = [&](HostSet hosts) { return options_.quorum.is_quorum(hosts.set(options_.self)); };
  if (role_ == Role::kCandidate) {
    HostSet voters;
    for (const auto& [host, vote] : votes_) voters.set(host);
    if (!is_quorum(confirmed_hosts_) && is_quorum(voters) && std::exchange(has_new_vote_, false)) {
      ++poll_number_;
      confirmed_hosts_.reset();
      send_request(get_peers());
    }
    if (!is_quorum(confirmed_hosts_) || stored_header_.promised_epoch != epoch) return;
    role_ = Role::kElected;
    header_.position.epoch = epoch;
    has_change_ = true;
    acknowledgements_.clear();
    sent_position_ = {.end = header_.commit};
  }
  if (stored_header_.position.epoch != epoch) return;

  std::vector<std::pair<LogPoint, HostId>> points{{stored_header_.position.end, options_.self}};
  for (const auto& [host, point] : acknowledgements_) points.emplace_back(point, host);
  std::ranges::sort(points, std::greater());
  HostSet hosts;
  for (const auto& [point, host] : points) {
    if (!options_.quorum.is_quorum(hosts.set(host)) || !hosts[options_.self]) continue;
    if (std::exchange(role_, Role::kLeader) == Role::kLeader && point <= header_.commit) return;
    raise_commit(point);
    return broadcast_entries();
  }
}

void ReplicatedLog::broadcast_entries() {
  LogMessage message = make_message();
  message.suffix = copy_suffix(std::exchange(sent_position_, header_.position).end.index, options_.max_suffix_size);
  options_.send_message(get_peers(), message);
}

void ReplicatedLog::send_reply(HostId receiver, const LogMessage& request, TimeNs now_ns) {
  LogMessage reply = make_message();
  reply.requester = request.requester;
  reply.poll_number = request.poll_number;
  if (header_.position > request.header.position) reply.suffix = select_suffix(receiver, request, now_ns);
  options_.send_message(HostSet().set(receiver), reply);
}

std::optional<LogSuffix> ReplicatedLog::select_suffix(HostId receiver, const LogMessage& request, TimeNs now_ns) {
  TransferPosition position{options_.incarnation, header_.position.epoch,
                            count_common_entries(request.header, header_.position)};
  if (const auto transfer = request.transfers.find(options_.self);
      transfer != request.transfers.end() && transfer->second.incarnation == position.incarnation &&
      transfer->second.epoch == position.epoch)
    position.end_index = transfer->second.end_index;
  if (first_index_ > std::max(position.end_index, request.checkpoint_index)) return std::nullopt;
  // On a slow link, the retries of a request would queue copies of its part ahead of the next one.
  SentPart& sent = sent_parts_[receiver];
  if (sent.position == position && sent.requester == request.sender && now_ns < sent.time_ns + options_.part_timeout_ns)
    return std::nullopt;
  LogSuffix suffix = copy_suffix(position.end_index, options_.max_suffix_size);
  if (get_end_index(suffix) < header_.position.end.index) sent = {position, request.sender, now_ns};
  return suffix;
}

void ReplicatedLog::send_request(const HostSet& receivers) {
  if (receivers.none()) return;
  LogMessage request = make_message();
  request.is_request = true;
  request.requester = options_.incarnation;
  request.poll_number = poll_number_;
  for (const auto& [host, transfer] : transfers_) request.transfers[host] = transfer.position;
  options_.send_message(receivers, request);
}

LogMessage ReplicatedLog::make_message() const {
  LogMessage message{options_.incarnation, header_, stored_header_, has_caught_up(), first_index_, checkpoint_index_};
  message.branch_indices = branch_indices_;
  return message;
}

}  // namespace peerex
