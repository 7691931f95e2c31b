#include "operator/gateway/audit_api.h"

#include <deque>

#include "core/error.h"
#include "operator/audit/audit_query.h"
#include "operator/gateway/http_authorization.h"
#include "operator/gateway/worker_thread.h"

namespace peerex {
namespace {

constexpr std::size_t kMaxPageSize = 1000;
/// Each holds one segment's rows in memory.
constexpr int kMaxDownloadCount = 8;
/// A download ends within this many bytes of its token's revocation.
constexpr std::size_t kDownloadPartBytes = 65'536;

/// An event loop runs one worker thread for pages and one for downloads.
thread_local CoroutineMutex page_mutex;
thread_local CoroutineMutex download_mutex;

/// The entries that match a filter, of the segments that exist at its start.
class CsvDownload {
 public:
  CsvDownload(const HttpCall& call, AuditFilter filter)
      : front_end_(call.front_end), user_(call.user), filter_(std::move(filter)) {
    thread_local const auto counter = std::make_shared<char>();
    if (counter.use_count() > kMaxDownloadCount) {
      throw HttpError(HttpStatus::service_unavailable,
                      fmt::format("the gateway is serving {} other downloads of the audit log", kMaxDownloadCount));
    }
    counter_ = counter;
  }

  /// Call it once, before read_part().
  Awaitable<void> list_segments() {
    const std::function<void()> task = [this] {
      std::ranges::copy(list_audit_segments(front_end_.get_options().directory), std::back_inserter(segment_numbers_));
    };
    co_await run_in_worker_thread(task);
  }

  /// A BodySource.
  Awaitable<std::string> read_part() {
    const std::function<void()> read_segment = [this] {
      text_ = format_audit_csv_rows(front_end_.get_options().directory, filter_, segment_numbers_.front(), last_id_);
    };
    for (; offset_ == text_.size() && !segment_numbers_.empty(); segment_numbers_.pop_front()) {
      const std::shared_ptr<void> lock = co_await download_mutex.acquire_lock();
      co_await run_in_worker_thread(read_segment);
      offset_ = 0;
    }
    // Another host can have removed the user.
    co_await require_current_view(front_end_);
    const auto state = co_await require_audit_state(front_end_);
    if (is_revoked(*state, user_.name, user_.token_hash)) throw std::runtime_error("the token has been revoked");
    std::string part = text_.substr(offset_, kDownloadPartBytes);
    offset_ += part.size();
    co_return part;
  }

 private:
  FrontEnd& front_end_;
  User user_;
  AuditFilter filter_;
  /// Its use count tells how many downloads exist.
  std::shared_ptr<void> counter_;
  std::deque<std::uint64_t> segment_numbers_;
  std::string text_ = format_audit_csv_header();
  std::size_t offset_ = 0;
  std::uint64_t last_id_ = 0;
};

struct AuditRequest {
  AuditFilter filter;
  std::size_t limit = kMaxPageSize;
  bool is_csv = false;
};

AuditRequest parse_request(const HttpTarget& target) {
  AuditRequest request;
  const auto query = target.parse_query(
      {"format", "limit", "before_id", "from_unix_ms", "to_unix_ms", "user", "client", "action", "target", "result"});
  for (const auto& [key, value] : query) {
    if (key == "format") {
      if (value != "csv" && value != "json") throw InputError("format: expected json or csv, got \"{}\"", value);
      request.is_csv = value == "csv";
    } else if (key == "limit") {
      request.limit = parse_count(key, value);
      if (request.limit > kMaxPageSize) throw InputError("limit: expected at most {}, got {}", kMaxPageSize, value);
    } else if (key == "before_id") {
      request.filter.before_id = parse_count(key, value);
    } else if (key == "from_unix_ms") {
      request.filter.from_unix_ms = parse_count(key, value);
    } else if (key == "to_unix_ms") {
      request.filter.to_unix_ms = parse_count(key, value);
    } else {
      request.filter.texts[key] = value;
    }
  }
  if (request.is_csv && query.contains("limit")) throw InputError("limit: format=csv gives every entry that matches");
  return request;
}

}  // namespace

Awaitable<HttpResponse> get_audit_log(const HttpCall& call) {
  const AuditRequest request = parse_request(call.target);
  AuditReader& reader = call.front_end.get_audit_reader();
  const bool has_all_entries = co_await reader.wait_for_entries();
  // On one machine, the log is what its files have. A host must show the same as the others.
  if (!has_all_entries && call.front_end.get_options().log_timeout)
    throw HttpError(HttpStatus::service_unavailable, reader.describe_failure());
  if (request.is_csv) {
    const auto download = std::make_shared<CsvDownload>(call, request.filter);
    co_await download->list_segments();
    call.body_source = std::bind_front(&CsvDownload::read_part, download);
    HttpResponse response = make_response("", "text/csv; charset=utf-8");
    response.set(boost::beast::http::field::content_disposition, "attachment; filename=\"audit.csv\"");
    co_return response;
  }
  const std::shared_ptr<void> lock = co_await acquire_request_lock(call, page_mutex);
  // Named here, because the worker thread has other thread-local objects.
  thread_local std::map<std::uint64_t, AuditSegmentSummary> loop_summaries;
  auto& summaries = loop_summaries;
  std::string text;
  const std::function<void()> task = [&] {
    text = format_audit_page(call.front_end.get_options().directory, request.filter, request.limit, summaries);
  };
  co_await run_in_worker_thread(task);
  co_return make_response(std::move(text), "application/json");
}

}  // namespace peerex
