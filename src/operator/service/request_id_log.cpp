#include "operator/service/request_id_log.h"

#include <fcntl.h>
#include <unistd.h>

#include "core/error.h"
#include "core/random.h"

namespace peerex {
namespace {

/// The file is an array of these, oldest first. Its name carries the format's version.
struct Entry {
  std::uint64_t request_key;
  Cycle cycle;
};

constexpr std::size_t kMaxEntryCount = 250'000;
/// Keeps the age in nanoseconds from overflowing; ClientRequest::retry_age_ms saturates earlier.
constexpr Cycle kMaxAgeCycles = Cycle{1} << 34;

}  // namespace

std::string load_earlier_requests(const PlantDirectory& directory, const TimingConfig& timing,
                                  SimulationControl& control) {
  const std::filesystem::path path = directory.get_request_ids_path();
  std::string content = exists(path) ? read_file(path) : "";
  content.resize(content.size() - content.size() % sizeof(Entry));
  content.erase(0, content.size() - std::min(content.size(), kMaxEntryCount * sizeof(Entry)));
  for (ByteView bytes = std::as_bytes(std::span(content)); !bytes.empty(); bytes = bytes.subspan(sizeof(Entry))) {
    const auto entry = load_value<Entry>(bytes.data());
    const Cycle cycle = std::clamp(entry.cycle, timing.first_cycle - kMaxAgeCycles, timing.first_cycle - 1);
    control.add_earlier_request(entry.request_key, (cycle - timing.first_cycle) * from_us(timing.cycle_us));
  }
  return content;
}

RequestIdLog::RequestIdLog(const PlantDirectory& directory, const TimingConfig& timing, SimulationControl& control)
    : first_cycle_(timing.first_cycle), cycle_ns_(from_us(timing.cycle_us)) {
  replace_file(directory.get_request_ids_path(), load_earlier_requests(directory, timing, control));
  sync_directory(directory.get_state_directory());
  file_ = open_file(directory.get_request_ids_path(), O_WRONLY | O_APPEND);
}

void RequestIdLog::append_request(std::string_view request_id, TimeNs time_ns) {
  const Entry entry{derive_seed(0, request_id), first_cycle_ + time_ns / cycle_ns_};
  write_all(file_, get_bytes(entry));
  needs_sync_ = true;
}

void RequestIdLog::sync_requests() {
  if (std::exchange(needs_sync_, false)) check_system_call(fdatasync(file_.get()), "cannot sync the request ids");
}

}  // namespace peerex
