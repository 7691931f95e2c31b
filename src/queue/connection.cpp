#include "queue/connection.h"

#include <nats/nats.h>

#include <boost/algorithm/string/split.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <nlohmann/json.hpp>
#include <regex>
#include <thread>

#include "config/text_input.h"
#include "core/error.h"
#include "queue/handshake_timeout.h"
#include "queue/job_protocol.h"

namespace peerex {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::int64_t kRequestTimeoutMs = 5000;
constexpr std::int64_t kPingIntervalMs = 3000;
constexpr std::chrono::milliseconds kReconnectInterval{500};
/// The library reports a refused certificate and a server that stops in the handshake alike. Only the first repeats.
constexpr int kMaxHandshakeErrorCount = 8;
constexpr std::size_t kMaxUrlBytes = 1000;

template <auto destroy>
struct Deleter {
  void operator()(auto* object) const { destroy(object); }
};
template <typename Object, auto destroy>
using Handle = std::unique_ptr<Object, Deleter<destroy>>;
using MessageHandle = Handle<natsMsg, natsMsg_Destroy>;

/// Ends the library's threads after the last handle.
struct LibraryScope {
  LibraryScope() = default;
  LibraryScope(LibraryScope&&) = delete;
  ~LibraryScope() { nats_CloseAndWait(kRequestTimeoutMs); }
};

std::string describe_status(natsStatus status) {
  static const std::regex kSourceLocation(R"(^\([^)]*\): )");
  natsStatus last_status = NATS_OK;
  const char* const text = nats_GetLastError(&last_status);
  return last_status == status && text != nullptr ? std::regex_replace(text, kSourceLocation, "")
                                                  : natsStatus_GetText(status);
}

void check_status(natsStatus status, std::string_view operation) {
  if (status != NATS_OK) throw QueueError(fmt::format("cannot {}: {}", operation, describe_status(status)));
}

/// `error_code` is that of the server's reply, or 0 if none has arrived.
void check_reply(natsStatus status, jsErrCode error_code, std::string_view operation) {
  constexpr std::array kOutageCodes{
      jsErrCode{},           JSClusterIncompleteErr, JSClusterNoPeersErr, JSClusterNotAssignedErr, JSClusterNotAvailErr,
      JSClusterNotLeaderErr, JSConsumerOfflineErr,   JSNotEnabledErr,     JSStreamNotFoundErr,     JSStreamOfflineErr};
  if (status == NATS_MAX_PAYLOAD || std::ranges::count(kOutageCodes, error_code) == 0)
    throw QueueLimitError(fmt::format("cannot {}: {}", operation, describe_status(status)));
  check_status(status, operation);
}

void check_option(natsStatus status, std::string_view option, const std::filesystem::path& path) {
  if (status != NATS_OK) throw InputError("{} {}: {}", option, path.string(), describe_status(status));
}

/// Returns HOST:PORT, which has no password.
std::string parse_server_address(const std::string& url) {
  static const std::regex kUrl(R"((?:(?:nats|tls)://)?(?:[^/]*@)?((?:[\w.-]+|\[[\da-fA-F:.]+\])(?::\d{1,5})?)/?)");
  std::smatch match;
  if (url.size() > kMaxUrlBytes || !std::regex_match(url, match, kUrl))
    throw InputError("--queue: expected nats://HOST:PORT or tls://HOST:PORT");
  return match[1];
}

/// The library copies credentials into a JSON string as they are.
std::string escape_json(const std::string& text) {
  const std::string quoted = nlohmann::json(text).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  return quoted.substr(1, quoted.size() - 2);
}

void set_credentials(natsOptions* settings, const std::filesystem::path& path) {
  const std::string line = boost::trim_copy(normalise_text(read_input_file(path), path));
  const std::size_t separator = line.find(':');
  if (separator == std::string::npos || line.find('\n') != std::string::npos)
    throw InputError("--queue-credentials {}: expected one line, USER:PASSWORD", path.string());
  natsOptions_SetUserInfo(settings, escape_json(line.substr(0, separator)).c_str(),
                          escape_json(line.substr(separator + 1)).c_str());
}

void apply_options(natsOptions* settings, const QueueOptions& options) {
  const auto& [url, credentials_path, authority_path, certificate_path] = options;
  natsOptions_SetURL(settings, url.c_str());
  natsOptions_SetIgnoreDiscoveredServers(settings, true);
  natsOptions_SetTimeout(settings, kRequestTimeoutMs);
  natsOptions_SetWriteDeadline(settings, kRequestTimeoutMs);
  natsOptions_SetPingInterval(settings, kPingIntervalMs);
  // The library's reconnection has no HandshakeTimeout, and blocks every call during its handshake.
  natsOptions_SetAllowReconnect(settings, false);
  natsOptions_SetSendAsap(settings, true);
  natsOptions_SetFailRequestsOnDisconnect(settings, true);
  // A pulled message keeps its own subject, so only a subscription for each request can match it to that request.
  natsOptions_UseOldRequestStyle(settings, true);
  if (!credentials_path.empty()) set_credentials(settings, credentials_path);
  natsOptions_SetSecure(settings, url.starts_with("tls://") || !authority_path.empty() || !certificate_path.empty());
  if (!authority_path.empty())
    check_option(natsOptions_LoadCATrustedCertificates(settings, authority_path.c_str()), "--queue-ca", authority_path);
  if (!certificate_path.empty()) {
    check_option(natsOptions_LoadCertificatesChain(settings, certificate_path.c_str(), certificate_path.c_str()),
                 "--queue-certificate", certificate_path);
  }
}

QueueMessage copy_message(const MessageHandle& message) {
  const char* const reply_subject = natsMsg_GetReply(message.get());
  const int size = natsMsg_GetDataLength(message.get());
  return {size == 0 ? "" : std::string(natsMsg_GetData(message.get()), size),
          reply_subject == nullptr ? "" : reply_subject, natsMsg_GetSequence(message.get())};
}

/// An acknowledgement's subject is $JS.ACK.[DOMAIN.ACCOUNT.]STREAM.CONSUMER.DELIVERY_COUNT and four or more tokens.
int parse_delivery_count(const std::string& reply_subject) {
  constexpr std::size_t kShortTokenCount = 9;
  std::vector<std::string> tokens;
  boost::split(tokens, reply_subject, [](char character) { return character == '.'; });
  if (tokens.size() < kShortTokenCount) throw QueueError("a message has the invalid reply subject " + reply_subject);
  return std::stoi(tokens.at(tokens.size() == kShortTokenCount ? 4 : 6));
}

}  // namespace

struct QueueConnection::Handles {
  LibraryScope library;
  Handle<natsOptions, natsOptions_Destroy> settings;
  Handle<natsConnection, natsConnection_Destroy> connection;
  Handle<jsCtx, jsCtx_Destroy> jetstream;
  Handle<natsSubscription, natsSubscription_Destroy> subscription;
};

QueueConnection::QueueConnection(const QueueOptions& options, std::string subscribed_subject)
    : address_(parse_server_address(options.url)),
      subscribed_subject_(std::move(subscribed_subject)),
      handles_(std::make_unique<Handles>()) {
  natsOptions* settings = nullptr;
  check_status(natsOptions_Create(&settings), "start the NATS client");
  handles_->settings.reset(settings);
  apply_options(settings, options);
}

QueueConnection::~QueueConnection() = default;

void QueueConnection::open_connection() {
  handles_->subscription.reset();
  handles_->jetstream.reset();
  handles_->connection.reset();
  natsConnection* connection = nullptr;
  const HandshakeTimeout timeout{std::chrono::milliseconds(kRequestTimeoutMs)};
  const natsStatus status = natsConnection_Connect(&connection, handles_->settings.get());
  handles_->connection.reset(connection);
  if (timeout.has_expired()) check_status(NATS_TIMEOUT, "connect to " + address_);
  const bool is_handshake_error = status == NATS_SSL_ERROR || status == NATS_PROTOCOL_ERROR;
  handshake_error_count_ = is_handshake_error && !connection_time_ ? handshake_error_count_ + 1 : 0;
  if (status == NATS_CONNECTION_AUTH_FAILED || status == NATS_SECURE_CONNECTION_WANTED ||
      handshake_error_count_ == kMaxHandshakeErrorCount) {
    throw InputError("cannot connect to {}: {}; check --queue, --queue-credentials, --queue-ca and --queue-certificate",
                     address_, describe_status(status));
  }
  check_status(status, "connect to " + address_);
  jsCtx* jetstream = nullptr;
  check_status(natsConnection_JetStream(&jetstream, connection, nullptr), "use JetStream");
  handles_->jetstream.reset(jetstream);
  natsSubscription* subscription = nullptr;
  check_status(natsConnection_SubscribeSync(&subscription, connection, subscribed_subject_.c_str()), "subscribe");
  handles_->subscription.reset(subscription);
  connection_time_ = Clock::now();
}

bool QueueConnection::is_connected() const {
  return handles_->subscription && natsConnection_Status(handles_->connection.get()) == NATS_CONN_STATUS_CONNECTED;
}

void QueueConnection::ensure_connection() {
  if (is_connected()) return;
  std::this_thread::sleep_until(attempt_time_ + kReconnectInterval);
  attempt_time_ = Clock::now();
  open_connection();
}

void QueueConnection::check_connection() const {
  if (!is_connected()) throw QueueError("no connection to " + address_);
}

void QueueConnection::check_jetstream() {
  jsAccountInfo* information = nullptr;
  const natsStatus status = js_GetAccountInfo(&information, handles_->jetstream.get(), nullptr, nullptr);
  jsAccountInfo_Destroy(information);
  if (status == NATS_OK) return;
  throw InputError("{} offers no JetStream to this user ({}); start nats-server with --jetstream", address_,
                   describe_status(status));
}

void QueueConnection::send_message(const std::string& subject, std::string_view data) {
  check_connection();
  check_status(
      natsConnection_Publish(handles_->connection.get(), subject.c_str(), data.data(), static_cast<int>(data.size())),
      "send a message");
}

std::optional<QueueMessage> QueueConnection::receive_message() {
  check_connection();
  natsMsg* message = nullptr;
  if (natsSubscription_NextMsg(&message, handles_->subscription.get(), 0) != NATS_OK) return std::nullopt;
  return copy_message(MessageHandle(message));
}

void QueueConnection::create_stream(const std::string& stream, const std::string& subject_pattern) {
  check_connection();
  const char* subject = subject_pattern.c_str();
  jsStreamConfig config;
  jsStreamConfig_Init(&config);
  config.Name = stream.c_str();
  config.Subjects = &subject;
  config.SubjectsLen = 1;
  config.Retention = js_WorkQueuePolicy;
  config.Storage = js_MemoryStorage;
  jsErrCode error_code{};
  const natsStatus status = js_AddStream(nullptr, handles_->jetstream.get(), &config, nullptr, &error_code);
  check_reply(status, error_code, "create a stream");
}

void QueueConnection::delete_stream(const std::string& stream) {
  check_connection();
  const natsStatus status = js_DeleteStream(handles_->jetstream.get(), stream.c_str(), nullptr, nullptr);
  if (status != NATS_NOT_FOUND) check_status(status, "delete a stream");
}

std::vector<std::string> QueueConnection::list_streams() {
  check_connection();
  jsStreamNamesList* new_names = nullptr;
  const natsStatus status = js_StreamNames(&new_names, handles_->jetstream.get(), nullptr, nullptr);
  if (status == NATS_NOT_FOUND) return {};
  check_status(status, "list the streams");
  const Handle<jsStreamNamesList, jsStreamNamesList_Destroy> names(new_names);
  return {names->List, names->List + names->Count};
}

bool QueueConnection::is_work_queue(const std::string& stream, const std::string& subject_pattern) {
  check_connection();
  jsStreamInfo* new_info = nullptr;
  const natsStatus status = js_GetStreamInfo(&new_info, handles_->jetstream.get(), stream.c_str(), nullptr, nullptr);
  if (status == NATS_NOT_FOUND) return false;
  check_status(status, "query a stream");
  const Handle<jsStreamInfo, jsStreamInfo_Destroy> info(new_info);
  const jsStreamConfig& config = *info->Config;
  return config.Retention == js_WorkQueuePolicy && config.Storage == js_MemoryStorage && config.SubjectsLen == 1 &&
         config.Subjects[0] == subject_pattern;
}

void QueueConnection::create_consumer(const std::string& stream, const std::string& consumer,
                                      const std::string& subject, std::chrono::seconds redelivery_time,
                                      std::chrono::seconds inactivity_timeout) {
  check_connection();
  jsConsumerConfig config;
  jsConsumerConfig_Init(&config);
  config.Durable = consumer.c_str();
  config.FilterSubject = subject.c_str();
  config.AckPolicy = js_AckExplicit;
  config.AckWait = std::chrono::nanoseconds(redelivery_time).count();
  // The submitter limits the number of tasks.
  config.MaxAckPending = -1;
  config.InactiveThreshold = std::chrono::nanoseconds(inactivity_timeout).count();
  jsErrCode error_code{};
  const natsStatus status =
      js_AddConsumer(nullptr, handles_->jetstream.get(), stream.c_str(), &config, nullptr, &error_code);
  check_reply(status, error_code, "create a consumer");
}

bool QueueConnection::has_consumer(const std::string& stream, const std::string& consumer) {
  check_connection();
  jsConsumerInfo* information = nullptr;
  jsErrCode error_code{};
  const natsStatus status = js_GetConsumerInfo(&information, handles_->jetstream.get(), stream.c_str(),
                                               consumer.c_str(), nullptr, &error_code);
  jsConsumerInfo_Destroy(information);
  if (error_code != JSStreamNotFoundErr && error_code != JSConsumerNotFoundErr) check_status(status, "find a consumer");
  return status == NATS_OK;
}

bool QueueConnection::has_message(const std::string& stream, const std::string& subject) {
  check_connection();
  jsOptions options;
  jsOptions_Init(&options);
  options.Stream.Info.SubjectsFilter = subject.c_str();
  jsStreamInfo* new_info = nullptr;
  const natsStatus status = js_GetStreamInfo(&new_info, handles_->jetstream.get(), stream.c_str(), &options, nullptr);
  if (status == NATS_NOT_FOUND) return false;
  check_status(status, "query a stream");
  const Handle<jsStreamInfo, jsStreamInfo_Destroy> info(new_info);
  return info->State.Subjects != nullptr && info->State.Subjects->Count > 0;
}

void QueueConnection::store_message(const std::string& subject, std::string_view data) {
  check_connection();
  jsErrCode error_code{};
  const natsStatus status = js_Publish(nullptr, handles_->jetstream.get(), subject.c_str(), data.data(),
                                       static_cast<int>(data.size()), nullptr, &error_code);
  check_reply(status, error_code, "store a message");
}

std::optional<QueueMessage> QueueConnection::read_last_message(const std::string& stream, const std::string& subject) {
  check_connection();
  natsMsg* message = nullptr;
  const natsStatus status =
      js_GetLastMsg(&message, handles_->jetstream.get(), stream.c_str(), subject.c_str(), nullptr, nullptr);
  if (status == NATS_NOT_FOUND) return std::nullopt;
  check_status(status, "read a message");
  return copy_message(MessageHandle(message));
}

void QueueConnection::delete_message(const std::string& stream, std::uint64_t sequence) {
  check_connection();
  jsErrCode error_code{};
  const natsStatus status = js_DeleteMsg(handles_->jetstream.get(), stream.c_str(), sequence, nullptr, &error_code);
  if (error_code == 0) check_status(status, "delete a message");
}

// The library's fetch cannot return at once from an empty queue, and keeps a late message until its next call.
std::optional<QueueMessage> QueueConnection::pull_message(const std::string& stream, const std::string& consumer,
                                                          std::chrono::milliseconds max_wait_time) {
  check_connection();
  const std::string subject = fmt::format("$JS.API.CONSUMER.MSG.NEXT.{}.{}", stream, consumer);
  const std::string request =
      fmt::format(R"({{"batch":1,"no_wait":true,"expires":{}}})", std::chrono::nanoseconds(max_wait_time).count());
  natsMsg* reply = nullptr;
  check_status(natsConnection_RequestString(&reply, handles_->connection.get(), subject.c_str(), request.c_str(),
                                            kRequestTimeoutMs),
               "pull a message");
  QueueMessage message = copy_message(MessageHandle(reply));
  // The server's status messages, such as "no messages", take no acknowledgement.
  if (message.reply_subject.empty()) return std::nullopt;
  message.delivery_count = parse_delivery_count(message.reply_subject);
  return message;
}

void QueueConnection::acknowledge_message(const std::string& reply_subject, Acknowledgement acknowledgement) {
  send_message(reply_subject, std::array{"+ACK", "+WPI", "-NAK"}[static_cast<std::size_t>(acknowledgement)]);
}

void check_queue(const QueueOptions& options) try {
  QueueConnection connection(options, kAnnouncementSubject);
  connection.ensure_connection();
  connection.check_jetstream();
} catch (const QueueError& error) {
  throw InputError("{}; check --queue, --queue-credentials, --queue-ca and --queue-certificate", error.what());
}

bool OutageReporter::try_requests(const std::function<void()>& use_queue) {
  constexpr std::chrono::milliseconds kRetryInterval{200};
  // Requests also fail briefly when a job ends.
  constexpr std::chrono::seconds kMinReportedTime{2};
  try {
    use_queue();
  } catch (const QueueError& error) {
    const auto now = std::chrono::steady_clock::now();
    if (!outage_time_) outage_time_ = now;
    if (now - *outage_time_ >= kMinReportedTime && std::exchange(reported_cause_, error.what()) != error.what())
      on_warning_(fmt::format("{}; retrying", error.what()));
    std::this_thread::sleep_for(kRetryInterval);
    return false;
  }
  outage_time_.reset();
  if (!std::exchange(reported_cause_, {}).empty()) on_warning_("the queue works again");
  return true;
}

}  // namespace peerex
