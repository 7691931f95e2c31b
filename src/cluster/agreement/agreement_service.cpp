#include "cluster/agreement/agreement_service.h"

#include <fcntl.h>
#include <sys/random.h>
#include <sys/stat.h>

#include "cluster/agreement/message_codec.h"
#include "cluster/link/host_sockets.h"
#include "core/error.h"
#include "core/file_replacement.h"
#include "history/checksum.h"

namespace peerex {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Decision, version, value)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Ballot, round, proposer)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(AcceptorState, decision, promised_ballot, accepted_ballot, accepted_value)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(AgreementMessage, state, sender, requester, poll_number, is_reply, has_stored_state,
                                   has_caught_up)

namespace {

constexpr int kFileFormatVersion = 1;
/// A file is this many digits of checksum, and a MessagePack map.
constexpr std::size_t kChecksumSize = 32;
constexpr TimeNs kReceiveTimeoutNs = 10 * kMillisecond;

/// Returns a number that a rename and a reboot preserve, but no copy: the file's creation time, or its inode number on
/// a file system that records none.
std::uint64_t read_file_identity(const FileDescriptor& file) {
  struct statx status {};
  check_system_call(statx(file.get(), "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &status), "statx");
  if ((status.stx_mask & STATX_BTIME) == 0 || status.stx_btime.tv_sec == 0) return status.stx_ino;
  return status.stx_btime.tv_sec * kSecond + status.stx_btime.tv_nsec;
}

/// Returns nullopt if the file is absent or damaged, or has another subject.
std::optional<nlohmann::json> load_document(const AgreementFile& file) {
  const auto& [path, subject] = file;
  if (!is_regular_file(path)) return std::nullopt;
  const std::string bytes = read_file(path);
  const std::string_view content = std::string_view(bytes).substr(std::min(kChecksumSize, bytes.size()));
  if (!bytes.starts_with(compute_checksum_text(content))) return std::nullopt;
  auto document = decode_msgpack<nlohmann::json>(content);
  if (const int version = document.at("format_version"); version != kFileFormatVersion)
    throw InputError("{} has format version {}; this release reads {}", path.string(), version, kFileFormatVersion);
  if (document.at("subject") != subject) return std::nullopt;
  return std::make_optional(std::move(document));
}

}  // namespace

std::optional<AcceptorState> AgreementFile::load_state() const {
  const std::optional<nlohmann::json> document = load_document(*this);
  return document ? std::optional(document->at("state").get<AcceptorState>()) : std::nullopt;
}

bool AgreementFile::is_copy() const {
  const std::optional<nlohmann::json> document = load_document(*this);
  // Release 0.2.0 stored no identity, so each of its files may be a copy.
  return document && (!document->contains("file_identity") ||
                      document->at("file_identity") != read_file_identity(open_file(path, O_RDONLY)));
}

void AgreementFile::store_state(const AcceptorState& state) const {
  create_durable_directories(path.parent_path());
  const FileDescriptor file = create_replacement_file(path);
  const std::string content = encode_msgpack(nlohmann::json{{"format_version", kFileFormatVersion},
                                                            {"subject", subject},
                                                            {"file_identity", read_file_identity(file)},
                                                            {"state", state}});
  commit_replacement_file(path, file, compute_checksum_text(content) + content);
  sync_directory(path.parent_path());
}

HostIncarnation draw_incarnation() {
  HostIncarnation incarnation = 0;
  check_system_call(getrandom(&incarnation, sizeof incarnation, 0), "getrandom");
  return incarnation | 1;
}

AgreementService::AgreementService(HostNetwork& network, HostStreamId stream, const AgreementFile& file,
                                   std::optional<AcceptorState> stored_state, AgreementPolicy policy,
                                   std::function<void(const AcceptorState&)> before_store)
    : network_(network),
      stream_(stream),
      incarnation_(draw_incarnation()),
      agreement_({get_quorum_rule(network.get_placement()), network.get_own_id(), incarnation_,
                  network.get_placement().failure_timeout_ns,
                  [file, before_store = std::move(before_store)](const AcceptorState& state) {
                    if (before_store) before_store(state);
                    file.store_state(state);
                  },
                  [this](HostId receiver, const AgreementMessage& message) {
                    send_to_live_host(network_, receiver, stream_, encode_msgpack(message));
                  },
                  std::move(policy)},
                 std::move(stored_state), read_monotonic_clock_ns()),
      thread_(std::bind_front(&AgreementService::serve_messages, this)) {}

AgreementStatus AgreementService::get_status() const { return wait_for_decision(0, 0); }

AgreementStatus AgreementService::wait_for_decision(std::uint64_t version, TimeNs timeout_ns) const {
  std::unique_lock lock = lock_agreement();
  if (timeout_ns > 0) {
    change_.wait_for(lock, std::chrono::nanoseconds(timeout_ns),
                     [&] { return error_ || agreement_.get_decision().version > version; });
  }
  if (error_) std::rethrow_exception(error_);
  return {agreement_.get_decision(), agreement_.has_caught_up(), agreement_.find_current_hosts()};
}

void AgreementService::propose_value(std::uint64_t base_version, std::string value) {
  const std::unique_lock lock = lock_agreement();
  try {
    agreement_.propose_value(base_version, std::move(value), read_monotonic_clock_ns());
  } catch (...) {
    error_ = std::current_exception();
    throw;
  }
  change_.notify_all();
}

void AgreementService::withdraw_proposal() {
  const std::unique_lock lock = lock_agreement();
  agreement_.withdraw_proposal();
}

std::map<HostId, std::string> AgreementService::take_diverged_values() {
  const std::unique_lock lock = lock_agreement();
  return agreement_.take_diverged_values();
}

void AgreementService::serve_messages(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    const std::optional<HostMessage> message = network_.receive_message(stream_, kReceiveTimeoutNs);
    const std::scoped_lock lock(mutex_);
    if (error_) continue;
    try {
      const TimeNs now_ns = read_monotonic_clock_ns();
      if (message) agreement_.receive_message(message->sender, decode_msgpack<AgreementMessage>(*message), now_ns);
      agreement_.handle_timers(now_ns);
    } catch (...) {
      error_ = std::current_exception();
    }
    change_.notify_all();
  }
}

std::unique_lock<std::mutex> AgreementService::lock_agreement() const {
  std::unique_lock lock(mutex_);
  if (error_) std::rethrow_exception(error_);
  return lock;
}

}  // namespace peerex
