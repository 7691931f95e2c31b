#include "operator/runner/save_service.h"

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

}  // namespace

SaveService::SaveService(const Scenario& scenario, RunOptions& options,
                         std::function<void(bool is_backup)> write_state_files)
    : scenario_(scenario), directory_(options.output_directory), write_state_files_(std::move(write_state_files)) {
  CheckpointOptions& checkpoints = options.checkpoints;
  checkpoints.should_save = [this, select = checkpoints.should_save](bool is_due) {
    return should_save(select && select(is_due));
  };
  checkpoints.add_sections = [this, add_sections = checkpoints.add_sections](Checkpoint& checkpoint) {
    add_sections(checkpoint);
    begin_request(checkpoint.time_ns);
  };
  checkpoints.on_written = [this, on_written = checkpoints.on_written](const auto& checkpoint, const auto& paths) {
    if (on_written) on_written(checkpoint, paths);
    finish_request([&](Request& request) { return save_files(request, checkpoint, paths); });
  };
  checkpoints.on_failure = [this] {
    finish_request([](Request&) -> json {
      throw std::runtime_error("the plant cannot save a checkpoint, as on a full disk; its log has the cause");
    });
  };
}

void SaveService::add_request(json arguments, FileDescriptor& socket) {
  if (waiting_requests_.size() == kMaxWaitingCount)
    throw InputError("{} backups and snapshots are already waiting", kMaxWaitingCount);
  waiting_requests_.push_back({std::move(arguments), std::move(socket)});
}

bool SaveService::should_save(bool is_selected) { return !is_writing_ && (is_selected || !waiting_requests_.empty()); }

void SaveService::begin_request(TimeNs time_ns) {
  is_writing_ = true;
  if (waiting_requests_.empty()) return;
  request_ = std::move(waiting_requests_.front());
  waiting_requests_.pop_front();
  const TimingConfig& timing = scenario_.plant.timing;
  try {
    const bool is_backup = request_->arguments.contains("path");
    write_state_files_(is_backup);
    const Cycle cycle_limit = timing.first_cycle + time_ns / from_us(timing.cycle_us) + kCycleMargin;
    request_->files = is_backup ? capture_state_files(directory_, cycle_limit) : capture_record_state(directory_);
  } catch (const std::runtime_error& error) {
    send_control_packet(request_->socket.get(), format_unavailable_reply(error.what()));
    request_.reset();
  }
}

void SaveService::finish_request(const std::function<json(Request&)>& save) {
  if (std::optional<Request> request = std::exchange(request_, std::nullopt)) {
    std::string reply;
    try {
      reply = format_json(save(*request));
    } catch (const InputError& error) {
      reply = format_json({{"error", error.what()}});
    } catch (const std::exception& error) {
      reply = format_unavailable_reply(error.what());
    }
    send_control_packet(request->socket.get(), reply);
  }
  is_writing_ = false;
}

json SaveService::save_files(Request& request, const Checkpoint& checkpoint,
                             const std::vector<std::string>& paths) const {
  json reply{{"plant_ms", to_ms(checkpoint.time_ns)}};
  if (!request.arguments.contains("path")) {
    save_snapshot(directory_, request.arguments.at("name"), scenario_, checkpoint.time_ns, paths, request.files);
    return reply;
  }
  add_running_disks(request.files, directory_, scenario_.plant.layout, checkpoint);
  write_backup(request_control_file(request.socket.get()), request.arguments["path"].get<std::string>(), request.files);
  return reply;
}

}  // namespace peerex
