#include "queue/job_protocol.h"

#include <fmt/core.h>
#include <zstd.h>

#include "history/checksum.h"

namespace peerex {
namespace {

/// A server's max_payload is 1 MB by default, and it returns a stored message in Base64.
constexpr std::size_t kMaxChunkBytes = std::size_t{256} << 10;
constexpr std::size_t kMaxBodyBytes = std::size_t{512} << 20;
constexpr std::size_t kChecksumLength = 32;

bool is_checksum(std::string_view text) {
  return text.size() == kChecksumLength && text.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

/// Messages with different headers share no chunk, so that each can delete its own.
std::string get_chunk_subject(const JobAnnouncement& job, std::string_view header_line, std::string_view checksum) {
  return job.get_subject(fmt::format("chunks.{}-{}", compute_checksum_text(header_line), checksum));
}

/// Returns the first line of `data`, and removes it.
std::string_view take_line(std::string_view& data) {
  const std::string_view line = data.substr(0, data.find('\n'));
  data.remove_prefix(std::min(line.size() + 1, data.size()));
  return line;
}

/// Returns nullopt if a chunk is missing. Then a copy of the message has been handled, or the stream has been replaced.
std::optional<JobMessage> read_chunks(QueueConnection& connection, const JobAnnouncement& job,
                                      const QueueMessage& stored) {
  std::string_view data = stored.data;
  JobMessage message{.header_line = std::string(take_line(data)),
                     .delivery_count = stored.delivery_count,
                     .receipt = {stored.reply_subject, job.get_stream()}};
  for (std::string_view checksums = take_line(data); !checksums.empty(); checksums.remove_prefix(kChecksumLength)) {
    const std::string_view checksum = checksums.substr(0, kChecksumLength);
    if (!is_checksum(checksum) || message.body.size() > kMaxBodyBytes) throw QueueError("a message is damaged");
    const std::optional<QueueMessage> chunk =
        connection.read_last_message(job.get_stream(), get_chunk_subject(job, message.header_line, checksum));
    if (!chunk) return std::nullopt;
    message.body += chunk->data;
    message.receipt.chunk_sequences.push_back(chunk->sequence);
  }
  message.body += data;
  return message;
}

std::size_t check_zstd_result(std::size_t result) {
  if (ZSTD_isError(result) != 0) throw std::runtime_error(fmt::format("damaged task: {}", ZSTD_getErrorName(result)));
  return result;
}

}  // namespace

std::string JobAnnouncement::get_stream() const { return fmt::format("{}{}-{}", kStreamPrefix, id, generation); }
std::string JobAnnouncement::get_subject(std::string_view name) const {
  return fmt::format("peerex.job.{}.{}", id, name);
}
std::string JobAnnouncement::get_status_subject() const { return "peerex.status." + id; }
bool JobAnnouncement::is_valid() const { return is_checksum(id) && timeout_s > 0 && run_bytes >= 0; }

std::string format_header(const nlohmann::json& header) {
  return header.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

// A message has a line with the header, a line with the checksums of the chunks, and the rest of the body.
void store_job_message(QueueConnection& connection, const JobAnnouncement& job, std::string_view name,
                       const nlohmann::json& header, std::string_view body) {
  if (body.size() > kMaxBodyBytes)
    throw std::runtime_error(fmt::format("a job's {} exceed the limit of {} MiB", name, kMaxBodyBytes >> 20));
  const std::string header_line = format_header(header);
  std::string checksums;
  for (; body.size() > kMaxChunkBytes; body.remove_prefix(kMaxChunkBytes)) {
    const std::string_view chunk = body.substr(0, kMaxChunkBytes);
    const std::string checksum = compute_checksum_text(chunk);
    connection.store_message(get_chunk_subject(job, header_line, checksum), chunk);
    checksums += checksum;
  }
  connection.store_message(job.get_subject(name), fmt::format("{}\n{}\n{}", header_line, checksums, body));
}

std::string read_job_inputs(QueueConnection& connection, const JobAnnouncement& job) {
  const std::optional<QueueMessage> stored =
      connection.read_last_message(job.get_stream(), job.get_subject(kInputsName));
  std::optional<JobMessage> message = stored ? read_chunks(connection, job, *stored) : std::nullopt;
  if (!message) throw QueueError("the server has lost the job's inputs");
  return std::move(message->body);
}

std::optional<JobMessage> pull_job_message(QueueConnection& connection, const JobAnnouncement& job,
                                           const std::string& name, std::chrono::milliseconds max_wait_time) {
  const std::optional<QueueMessage> stored = connection.pull_message(job.get_stream(), name, max_wait_time);
  if (!stored) return std::nullopt;
  std::optional<JobMessage> message = read_chunks(connection, job, *stored);
  if (!message) connection.acknowledge_message(stored->reply_subject, Acknowledgement::kDone);
  return message;
}

void remove_job_message(QueueConnection& connection, const MessageReceipt& receipt) {
  connection.acknowledge_message(receipt.reply_subject, Acknowledgement::kDone);
  for (const std::uint64_t sequence : receipt.chunk_sequences) connection.delete_message(receipt.stream, sequence);
}

std::string compress_task(std::string_view task, std::string_view dictionary) {
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_enableLongDistanceMatching, 1);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  ZSTD_CCtx_refPrefix(context.get(), dictionary.data(), dictionary.size());
  std::string data(ZSTD_compressBound(task.size()), '\0');
  data.resize(check_zstd_result(ZSTD_compress2(context.get(), data.data(), data.size(), task.data(), task.size())));
  return data;
}

std::string decompress_task(std::string_view data, std::string_view dictionary) {
  const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(), ZSTD_freeDCtx);
  ZSTD_DCtx_refPrefix(context.get(), dictionary.data(), dictionary.size());
  const std::size_t size = ZSTD_getFrameContentSize(data.data(), data.size());
  std::string task(size <= kMaxBodyBytes ? size : 0, '\0');
  check_zstd_result(ZSTD_decompressDCtx(context.get(), task.data(), task.size(), data.data(), data.size()));
  return task;
}

}  // namespace peerex
