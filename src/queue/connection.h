#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <stdexcept>
#include <vector>

#include "queue/queue_options.h"

// The only user of the NATS client library.

namespace peerex {

/// A request has failed, and can succeed later.
class QueueError : public std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// The server has refused a request because of its limits or settings. It succeeds later only if others free space.
class QueueLimitError : public QueueError {
  using QueueError::QueueError;
};

struct QueueMessage {
  std::string data;
  std::string reply_subject;
  /// Only from read_last_message().
  std::uint64_t sequence = 0;
  /// Only from pull_message(). 1 for the first delivery.
  int delivery_count = 0;
};

enum class Acknowledgement : std::uint8_t { kDone, kInProgress, kReturned };

/// Its functions throw QueueError during an outage, after 5 s at most, and then until ensure_connection() succeeds.
/// A process has one at a time, and has further threads while it does.
class QueueConnection {
 public:
  /// Does not connect. receive_message() gets the messages of `subscribed_subject`. Throws InputError for bad options.
  QueueConnection(const QueueOptions& options, std::string subscribed_subject);
  ~QueueConnection();

  /// Connects unless there is a connection. Throws InputError if the server refuses this client.
  void ensure_connection();
  /// Returns when the latest connection was made.
  [[nodiscard]] std::optional<std::chrono::steady_clock::time_point> get_connection_time() const {
    return connection_time_;
  }

  /// Throws InputError if the server has no JetStream for this user.
  void check_jetstream();

  // These messages are not stored, and can be lost.
  void send_message(const std::string& subject, std::string_view data);
  [[nodiscard]] std::optional<QueueMessage> receive_message();

  /// Creates a work queue in the server's memory. It keeps a message until a consumer has acknowledged it.
  void create_stream(const std::string& stream, const std::string& subject_pattern);
  /// Succeeds if there is none.
  void delete_stream(const std::string& stream);
  [[nodiscard]] std::vector<std::string> list_streams();
  /// Returns whether the stream exists, with the settings that create_stream() gives it for `subject_pattern`.
  [[nodiscard]] bool is_work_queue(const std::string& stream, const std::string& subject_pattern);
  /// The consumer delivers a message again after `redelivery_time` without an acknowledgement. The server deletes it
  /// after `inactivity_timeout` without a pull, unless that is 0.
  void create_consumer(const std::string& stream, const std::string& consumer, const std::string& subject,
                       std::chrono::seconds redelivery_time, std::chrono::seconds inactivity_timeout = {});
  [[nodiscard]] bool has_consumer(const std::string& stream, const std::string& consumer);

  [[nodiscard]] bool has_message(const std::string& stream, const std::string& subject);
  /// Returns once a stream has the message.
  void store_message(const std::string& subject, std::string_view data);
  [[nodiscard]] std::optional<QueueMessage> read_last_message(const std::string& stream, const std::string& subject);
  /// Succeeds if there is none.
  void delete_message(const std::string& stream, std::uint64_t sequence);
  /// Requires max_wait_time > 0: the server answers a pull without one from a count of messages that can be too low.
  [[nodiscard]] std::optional<QueueMessage> pull_message(const std::string& stream, const std::string& consumer,
                                                         std::chrono::milliseconds max_wait_time);
  void acknowledge_message(const std::string& reply_subject, Acknowledgement acknowledgement);

 private:
  struct Handles;

  void open_connection();
  [[nodiscard]] bool is_connected() const;
  void check_connection() const;

  std::string address_;
  std::string subscribed_subject_;
  std::chrono::steady_clock::time_point attempt_time_;
  std::optional<std::chrono::steady_clock::time_point> connection_time_;
  /// In consecutive attempts before the first connection.
  int handshake_error_count_ = 0;
  std::unique_ptr<Handles> handles_;
};

/// Throws InputError unless a server with JetStream accepts `options` now. It leaves no thread running.
void check_queue(const QueueOptions& options);

/// Calls a function that uses the queue, and reports each new cause of an outage, and its end.
class OutageReporter {
 public:
  explicit OutageReporter(std::function<void(const std::string&)> on_warning) : on_warning_(std::move(on_warning)) {}

  /// Returns false, after a short sleep, if `use_queue` throws QueueError.
  bool try_requests(const std::function<void()>& use_queue);

 private:
  std::function<void(const std::string&)> on_warning_;
  std::optional<std::chrono::steady_clock::time_point> outage_time_;
  std::string reported_cause_;
};

}  // namespace peerex
