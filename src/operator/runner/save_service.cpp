#include "operator/runner/save_service.h"

#include <poll.h>
#include <sys/socket.h>

#include "checkpoint/live_content_store.h"
#include "core/error.h"
#include "operator/plant/control_socket.h"
#include "operator/runner/backup_content.h"
#include "operator/runner/snapshots.h"

namespace peerex {
namespace {

using nlohmann::json;

constexpr std::size_t kMaxWaitingCount = 16;
/// A node's clock can be ahead of plant time.
constexpr Cycle kCycleMargin = 10'000;
constexpr int kPollIntervalMs = 50;
constexpr TimeNs kFinalClientTimeoutNs = 5 * kSecond;
constexpr const char* kStoppedMessage = "the run has ended before its state was saved; repeat the command";

}  // namespace

SaveService::SaveService(const Scenario& scenario, RunOptions& options,
                         std::function<void(bool is_backup)> write_state_files)
    : scenario_(scenario),
      directory_(options.output_directory),
      write_state_files_(std::move(write_state_files)),
      has_periodic_checkpoints_(options.checkpoints.should_save != nullptr) {
  CheckpointOptions& checkpoints = options.checkpoints;
  checkpoints.verifies_contents = !has_periodic_checkpoints_;
  checkpoints.should_save = [this, select = checkpoints.should_save](bool is_due) {
    return should_save(select && select(is_due));
  };
  checkpoints.add_sections = [this, add_sections = checkpoints.add_sections](Checkpoint& checkpoint) {
    add_sections(checkpoint);
    begin_request(checkpoint.time_ns);
  };
  checkpoints.on_written = [this, on_written = checkpoints.on_written](const auto& checkpoint, const auto& paths) {
    if (on_written) on_written(checkpoint, paths);
    if (request_ && request_->is_backup()) return start_backup(checkpoint);
    finish_request(checkpoint.time_ns, [&](Request& request) {
      save_snapshot(directory_, request.arguments.at("name"), scenario_, checkpoint.time_ns, paths, request.files);
    });
  };
  checkpoints.on_failure = [this] {
    // The checkpoint can also fail after on_written, and the backup's thread then has the request.
    if (backup_.valid()) return;
    finish_request(0, [](Request&) {
      throw std::runtime_error("the plant cannot save a checkpoint, as on a full disk; its log has the cause");
    });
  };
}

SaveService::~SaveService() {
  refuse_requests();
  client_timeout_ns_ = std::uncaught_exceptions() > 0 ? 0 : kFinalClientTimeoutNs;
  if (backup_.valid()) backup_.wait();
}

void SaveService::add_request(json arguments, FileDescriptor& socket) {
  if (waiting_requests_.size() == kMaxWaitingCount)
    throw InputError("{} backups and snapshots are already waiting", kMaxWaitingCount);
  waiting_requests_.push_back({std::move(arguments), std::move(socket)});
}

void SaveService::refuse_requests() {
  is_stopped_ = true;
  for (const Request& request : std::exchange(waiting_requests_, {}))
    send_control_packet(request.socket.get(), format_unavailable_reply(kStoppedMessage));
}

bool SaveService::has_direct_backup() const {
  return !has_periodic_checkpoints_ && !waiting_requests_.empty() && waiting_requests_.front().is_backup();
}

void SaveService::advance(SimulationControl& control) {
  if (is_writing_ || !has_direct_backup() || control.get_time_ns() <= 0) return;
  const std::optional<Checkpoint> checkpoint = control.save_checkpoint(std::make_shared<LiveContentStore>());
  if (!checkpoint) return;
  begin_request(checkpoint->time_ns);
  start_backup(*checkpoint);
}

bool SaveService::should_save(bool is_selected) {
  return !is_stopped_ && !is_writing_ && (is_selected || (!waiting_requests_.empty() && !has_direct_backup()));
}

void SaveService::begin_request(TimeNs time_ns) {
  backup_ = {};
  is_writing_ = true;
  if (waiting_requests_.empty()) return;
  request_ = std::move(waiting_requests_.front());
  waiting_requests_.pop_front();
  const TimingConfig& timing = scenario_.plant.timing;
  try {
    write_state_files_(request_->is_backup());
    const Cycle cycle_limit = timing.first_cycle + time_ns / from_us(timing.cycle_us) + kCycleMargin;
    request_->files =
        request_->is_backup() ? capture_state_files(directory_, cycle_limit) : capture_snapshot_files(directory_);
  } catch (const std::runtime_error& error) {
    send_control_packet(request_->socket.get(), format_unavailable_reply(error.what()));
    request_.reset();
  }
}

void SaveService::finish_request(TimeNs time_ns, const std::function<void(Request&)>& save) {
  if (std::optional<Request> request = std::exchange(request_, std::nullopt)) {
    std::string reply = format_json({{"plant_ms", to_ms(time_ns)}});
    try {
      save(*request);
    } catch (const InputError& error) {
      reply = format_json({{"error", error.what()}});
    } catch (const std::exception& error) {
      reply = format_unavailable_reply(error.what());
    }
    send_control_packet(request->socket.get(), reply);
  }
  is_writing_ = false;
}

void SaveService::start_backup(const Checkpoint& checkpoint) {
  const Checkpoint disks{.time_ns = checkpoint.time_ns, .disks = checkpoint.disks, .contents = checkpoint.contents};
  backup_ = std::async(std::launch::async, [this, disks = disks]() mutable {
    // The simulator's threads are pinned.
    set_allowed_cpus(cpus_);
    disks.disks.wait();
    finish_request(disks.time_ns, [&](Request& request) {
      add_running_disks(request.files, directory_, scenario_.plant.layout, disks);
      const FileDescriptor stream = request_control_file(request.socket.get());
      write_backup(request.files, [&](ByteView bytes) { send_bytes(stream, bytes); });
    });
    disks = {};
  });
}

void SaveService::send_bytes(const FileDescriptor& stream, ByteView bytes) const {
  using Clock = std::chrono::steady_clock;
  for (Clock::time_point progress_time = Clock::now(); !bytes.empty();) {
    if (Clock::now() - progress_time >= std::chrono::nanoseconds(client_timeout_ns_.load()))
      throw std::runtime_error(kStoppedMessage);
    pollfd request{stream.get(), POLLOUT};
    if (poll(&request, 1, kPollIntervalMs) <= 0) continue;
    const ssize_t size = send(stream.get(), bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    if (size < 0 && errno == EAGAIN) continue;
    bytes = bytes.subspan(check_system_call(size, "cannot send the backup"));
    progress_time = Clock::now();
  }
}

}  // namespace peerex
