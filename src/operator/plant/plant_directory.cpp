#include "operator/plant/plant_directory.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <boost/algorithm/string/trim.hpp>
#include <nlohmann/json.hpp>
#include <set>
#include <thread>

#include "core/command_text.h"
#include "core/directory_change.h"
#include "core/error.h"
#include "core/file_lock.h"
#include "operator/plant/token.h"

namespace peerex {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(GatewayEndpoints, address, http_port, modbus_port, gateway_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PlantState, endpoints, cycle_limit, exit_status)

namespace {

constexpr int kStateFormatVersion = 1;
/// One sector.
constexpr std::size_t kStateFileBytes = 512;
constexpr std::size_t kMinTokenBytes = 16;

/// Reads until two results are equal, because a read can overlap overwrite_file(). A lock would let any reader of the
/// file stop the plant.
std::string read_overwritten_file(const std::filesystem::path& path) {
  std::string content = read_file(path);
  while (true) {
    const std::string previous_content = std::exchange(content, read_file(path));
    if (content == previous_content) return content;
  }
}

std::int64_t parse_run_number(const std::filesystem::path& path) {
  return std::strtoll(path.filename().c_str(), nullptr, 10);
}

}  // namespace

void overwrite_file(const std::filesystem::path& path, ByteView content) {
  if (!exists(path) || file_size(path) != content.size())
    return replace_file_durably(path, {reinterpret_cast<const char*>(content.data()), content.size()});
  const FileDescriptor file = open_file(path, O_WRONLY);
  write_at(file, 0, content, "cannot write " + path.string());
  check_system_call(fdatasync(file.get()), "cannot sync " + path.string());
}

std::vector<PlantDirectory> PlantDirectory::list_stations() const {
  std::vector<PlantDirectory> stations;
  std::error_code error;
  const int count =
      is_directory(get_station(0).get_path().parent_path(), error) && has_state() ? read_state().station_count : 1;
  for (int station = 0; count > 1 && station < count; ++station) stations.push_back(get_station(station));
  return stations;
}

std::optional<PlantDirectory> PlantDirectory::find_cascade() const {
  std::error_code error;
  const std::filesystem::path path = canonical(path_, error);
  PlantDirectory cascade(path.parent_path().parent_path());
  if (error || path.parent_path() != cascade.get_station(0).get_path().parent_path() || cascade.list_stations().empty())
    return std::nullopt;
  return cascade;
}

std::vector<PlantDirectory> PlantDirectory::list_ended_runs() const {
  std::vector<PlantDirectory> runs;
  if (!is_present(get_state_directory() / "ended")) return runs;
  for (const std::filesystem::path& path : std::filesystem::directory_iterator(get_state_directory() / "ended")) {
    if (path.filename() == std::to_string(parse_run_number(path))) runs.emplace_back(path);
  }
  std::ranges::sort(runs, {}, [](const PlantDirectory& run) { return parse_run_number(run.get_path()); });
  return runs;
}

PlantDirectory PlantDirectory::get_next_ended_run() const {
  const std::vector<PlantDirectory> runs = list_ended_runs();
  const std::int64_t number = runs.empty() ? 1 : parse_run_number(runs.back().get_path()) + 1;
  return PlantDirectory(get_state_directory() / "ended" / std::to_string(number));
}

std::string PlantDirectory::format_command(std::string_view arguments) const {
  return format_plant_command(arguments, find_cascade().value_or(*this).get_path());
}

FileDescriptor PlantDirectory::acquire_lock() const try {
  if (!has_state() && exists(path_ / "replay.toml"))
    throw InputError("directory {} holds the results of `peerex run`; choose another", path_.string());
  if (exists(path_ / "snapshot.json"))
    throw InputError("directory {} is a snapshot, which a plant would erase; choose another", path_.string());
  create_durable_directories(get_state_directory());
  FileDescriptor lock = open_file(get_state_directory(), O_RDONLY | O_DIRECTORY);
  if (!try_lock_file(lock, LockMode::kExclusive, kLockTimeout))
    throw InputError("a plant is already running in {}; {} stops it", path_.string(), format_command("down"));
  complete_directory_change(path_);
  return lock;
} catch (const std::system_error& error) {
  throw InputError("cannot use directory {}: {}", path_.string(), error.what());
}

bool PlantDirectory::is_running(std::chrono::milliseconds exit_timeout) const {
  return has_state() && !try_lock_file(open_file(get_state_directory(), O_RDONLY), LockMode::kShared, exit_timeout);
}

void PlantDirectory::require_running() const {
  if (is_running()) return;
  if (has_state() && !read_state().has_finished) {
    throw InputError("the plant in {} was killed or has failed; see {}, and start it again with {}", path_.string(),
                     get_log_path().string(), format_command("up"));
  }
  throw InputError("no plant is running in {}; start one with {}, or pass another --directory", path_.string(),
                   format_command("up"));
}

FileDescriptor PlantDirectory::open_run_handle() const {
  return open_file(get_state_directory() / kControlSocketName, O_PATH);
}

void PlantDirectory::wait_until_stopped(const FileDescriptor& run_handle) const {
  // The next `up` can take the lock at once. It then unlinks this run's control socket.
  struct stat status {};
  while (is_running() && check_system_call(fstat(run_handle.get(), &status), "fstat") == 0 && status.st_nlink > 0)
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
}

void PlantDirectory::sync_files() const {
  // Any of these directories can be on a volume of its own.
  std::vector paths{path_, get_state_directory(), get_audit_directory(), path_ / "nodes"};
  if (is_directory(path_ / "nodes")) {
    for (const std::filesystem::path& path : std::filesystem::directory_iterator(path_ / "nodes"))
      paths.push_back(path);
  }
  std::set<dev_t> devices;
  for (const std::filesystem::path& path : paths) {
    struct stat status {};
    if (stat(path.c_str(), &status) == 0 && S_ISDIR(status.st_mode) && devices.insert(status.st_dev).second)
      check_system_call(syncfs(open_file(path, O_RDONLY | O_DIRECTORY).get()), "syncfs");
  }
}

bool PlantDirectory::has_state() const { return exists(get_state_path()); }

PlantState PlantDirectory::read_state() const try {
  if (!has_state()) throw InputError("directory {} holds no plant; pass --directory", path_.string());
  const auto state = nlohmann::json::parse(read_overwritten_file(get_state_path()));
  if (state.at("format_version") != kStateFormatVersion) {
    throw InputError("{}: expected format_version {}, got {}", get_state_path().string(), kStateFormatVersion,
                     state["format_version"].dump());
  }
  PlantState result = state;
  if (exists(get_host_path())) {
    const auto host = nlohmann::json::parse(read_file(get_host_path()));
    host.at("gateway_addresses").get_to(result.endpoints.gateway_addresses);
    host.value("console_addresses", nlohmann::json::array()).get_to(result.endpoints.console_addresses);
  }
  result.has_finished = state.value("has_finished", result.exit_status != PlantState().exit_status);
  result.has_stopped_alone = state.value("has_stopped_alone", false);
  result.station_count = std::clamp(state.value("station_count", 1), 1, kMaxStationCount);
  return result;
} catch (const nlohmann::json::exception& error) {
  throw InputError("{}: {}", get_state_path().string(), error.what());
}

void PlantDirectory::write_state(const PlantState& state) const {
  nlohmann::json document = state;
  document["format_version"] = kStateFormatVersion;
  document["has_finished"] = state.has_finished;
  if (state.has_stopped_alone) document["has_stopped_alone"] = true;
  if (state.station_count > 1) document["station_count"] = state.station_count;
  const std::string text = fmt::format("{:<{}}\n", document.dump(1), kStateFileBytes - 1);
  overwrite_file(get_state_path(), std::as_bytes(std::span(text)));
}

std::string PlantDirectory::load_token() const {
  if (!exists(get_token_path())) {
    replace_file(get_token_path(), generate_token() + '\n', 0600);
    sync_directory(get_state_directory());
  }
  std::string token = boost::algorithm::trim_copy(read_file(get_token_path()));
  if (token.size() < kMinTokenBytes) {
    throw InputError("{}: expected at least {} characters; delete the file to get a new token",
                     get_token_path().string(), kMinTokenBytes);
  }
  return token;
}

}  // namespace peerex
