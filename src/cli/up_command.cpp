#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "cli/directory_watchdog.h"
#include "cli/plant_command.h"
#include "cli/run_command.h"
#include "cli/running_hosts.h"
#include "config/text_input.h"
#include "core/diagnostic.h"
#include "core/error.h"
#include "core/resource_limits.h"
#include "operator/distributed/plant_host.h"
#include "operator/runner/backup_file.h"
#include "operator/runner/cascade_runner.h"
#include "operator/runner/plant_volumes.h"
#include "plugin/library.h"

namespace peerex {
namespace {

constexpr int kSegmentsPerRetention = 8;
/// About a second of rows. A check opens each segment of its window.
constexpr std::uint64_t kMinSegmentBytesPerUnit = 128 << 10;
constexpr off_t kReservedLogBytes = 256 << 10;

void print_gateways(const FrontEndOptions& options, const GatewayEndpoints& endpoints, std::optional<int> iec104_port,
                    std::string_view prefix) {
  for (int index = 0; index < endpoints.gateway_count; ++index) {
    fmt::print("{}gateway{}: {}api/v1/status, Modbus TCP {}:{} ({})\n", prefix, index + 1, endpoints.format_url(index),
               endpoints.get_address(index), endpoints.modbus_port + index,
               options.allow_modbus_writes ? "writable" : "read-only");
    if (iec104_port) {
      fmt::print("{}gateway{}: IEC 60870-5-104 {}:{} ({})\n", prefix, index + 1, endpoints.get_address(index),
                 *iec104_port + index, options.allow_iec104_writes ? "writable" : "read-only");
    }
  }
}

void print_addresses(const FrontEndOptions& options, std::string_view subject, pid_t process_id,
                     bool are_addresses_known) {
  // The process of a host stores the addresses that it learns from the others.
  const GatewayEndpoints endpoints =
      options.endpoints.gateway_addresses.empty() ? options.endpoints : options.directory.read_state().endpoints;
  const bool is_cascade = !options.cascade_endpoints.empty();
  fmt::print("{} is running in {} as process {}; {} stops it.\n", subject, options.directory.get_path().string(),
             process_id, options.directory.format_command("down"));
  for (int index = 0; index < endpoints.gateway_count; ++index) {
    fmt::print("Console: {}#token={} ({}gateway{})\n", endpoints.format_url(index), options.token,
               is_cascade ? "s1." : "", index + 1);
  }
  if (!is_cascade) print_gateways(options, endpoints, options.endpoints.iec104_port, "");
  for (int index = 0; const GatewayEndpoints& station : options.cascade_endpoints)
    print_gateways(options, station, station.iec104_port, get_station_name(index++) + ".");
  if (!are_addresses_known) {
    fmt::print(
        "The host of a gateway has not answered yet. If it has --address, this host logs that address once they "
        "connect.\n");
  }
  std::fflush(stdout);
}

void validate_dns_name(const std::string& name) {
  const auto is_valid = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '-' || character == '.' || character == '_';
  };
  if (name.empty() || !std::ranges::all_of(name, is_valid))
    throw InputError("--dns-name: expected a name such as plant.example.com, without a port, got \"{}\"", name);
}

void detach_from_terminal(const FileDescriptor& log) {
  setsid();
  // The command that waits for the start may have been interrupted.
  std::signal(SIGPIPE, SIG_IGN);
  dup2(open_file("/dev/null", O_RDONLY).get(), STDIN_FILENO);
  dup2(log.get(), STDOUT_FILENO);
  dup2(log.get(), STDERR_FILENO);
  setlinebuf(stdout);
}

class UpCommand : public PlantCommand {
  [[nodiscard]] CascadeScope get_cascade_scope() const override { return CascadeScope::kWholeCascade; }

  void add_plant_options(std::vector<Option>& options) override {
    const Range port_range{1, 65'534};
    options = {
        {"SCENARIO", &scenario_path_, "Scenario file (default: the directory's plant, or the reference plant)"},
        make_set_option(overrides_),
        make_allow_plugins_option(),
        {"--foreground", &is_foreground_, "Stay attached until `peerex down`, Ctrl-C or SIGTERM"},
        {"--placement", &placement_path_, "Run one host's share of a plant on the hosts of this file"},
        {"--name", &host_name_, "This host's name in the placement file"},
        {"--address", &address_,
         "IPv4 address of the gateways (default: 127.0.0.1, or the host's in the placement); reads need no token, and "
         "nothing is encrypted"},
        {"--http-port", &plant_.http_port, "Of gateway1; gateway2 uses the next (default: 8470 or the next free)",
         false, port_range},
        {"--modbus-port", &plant_.modbus_port, "Likewise (default: 5020 or the next free)", false, port_range},
        {"--allow-modbus-writes", &plant_.allow_modbus_writes, "Accept setpoints over Modbus, without authentication"},
        {"--iec104-port", &plant_.iec104_port, "Serve IEC 60870-5-104 on this port and the next; the usual one is 2404",
         false, port_range},
        {"--allow-iec104-writes", &plant_.allow_iec104_writes, "Accept setpoints there, without authentication"},
        {"--dns-name", &plant_.dns_names, "A name by which HTTP clients may address the gateways; repeatable"},
        {"--speed", &speed_, "Plant seconds per wall second, if the host allows", false, Range{0.01, 1000}},
        {"--history-mib", &history_mib_, "The newest history to keep; older history is checked and deleted", false,
         Range{1, 1e6}},
        {"--max-events", &plant_.max_event_count, "Requests and faults in replay.toml and in each later event log",
         false, Range{1, static_cast<double>(plant_.max_event_count)}},
        make_jobs_option(job_count_)};
  }

  int run_on_plant(const PlantDirectory& directory) override {
    raise_open_file_limit();
    if (plant_.allow_iec104_writes && !plant_.iec104_port)
      throw InputError("--allow-iec104-writes requires --iec104-port");
    std::ranges::for_each(plant_.dns_names, validate_dns_name);
    complete_restore(directory);
    Scenario scenario = load_plant_scenario(directory);
    if (is_whole_cascade(scenario) && !placement_path_.empty()) {
      throw InputError("plant.station_count = {}: a running cascade needs one machine; omit --placement",
                       scenario.plant.station_count);
    }
    const bool names_plugin = std::ranges::any_of(
        list_plugins(scenario.plant),
        [this](const std::filesystem::path& plugin) { return is_plugin_named(overrides_, plugin); });
    if (!uses_stored_scenario(directory) || names_plugin) load_plugins(scenario, overrides_);
    record_plugin_checksums(scenario);
    validate_operating_point(scenario, scenario_path_, overrides_);
    // A detached plant would hold its caller's pipes and locks until `down`.
    if (!is_foreground_) closefrom(STDERR_FILENO + 1);
    if (!address_.empty()) plant_.address = address_;
    if (placement_path_.empty() != host_name_.empty()) throw InputError("--placement and --name require each other");
    const RunOptions options = get_run_options(scenario.plant.layout);
    const RunFunction run = [](const auto&... arguments) { return run_and_report_result(arguments...); };
    if (is_whole_cascade(scenario)) {
      CascadeRunner runner(directory, std::move(scenario), plant_);
      return start_process(runner.get_front_end_options(), "The cascade", [&](const auto& on_ready) {
        return runner.run_until_stopped(options, [&] { on_ready(true); });
      });
    }
    if (placement_path_.empty()) {
      PlantRunner runner(directory, std::move(scenario), plant_);
      record_volumes(directory, true);
      return start_process(runner.get_front_end_options(), "The plant", [&](const auto& on_ready) {
        const int exit_status = runner.run_until_stopped(options, run, [&] { on_ready(true); });
        record_volumes(directory, false);
        return exit_status;
      });
    }
    const Placement placement = load_placement(placement_path_, scenario.plant, LauncherSettings::kNone, true);
    HostDirectory host(directory, scenario, placement, placement.find_host(host_name_), plant_);
    record_volumes(directory, true);
    record_placement_path(directory, placement_path_);
    if (placement.hosts.size() < 3) {
      options.on_warning(
          fmt::format("this placement has no failover, because it has fewer than three hosts: the plant stops while "
                      "host {} is down\n",
                      placement.hosts[placement.station_hosts[0]].name));
    }
    return start_process(host.get_front_end_options(), fmt::format("Host {} of the plant", host_name_),
                         [&](const auto& on_ready) {
                           const int exit_status = run_plant_host(host, options, plant_.max_event_count, run, on_ready);
                           record_volumes(directory, false);
                           return exit_status;
                         });
  }

  /// Calls run_plant(on_ready), in a detached process unless --foreground is set.
  [[nodiscard]] int start_process(const FrontEndOptions& front_end, std::string_view subject,
                                  const std::function<int(const ReadyFunction&)>& run_plant) const {
    const PlantDirectory& directory = front_end.directory;
    // The plant forks before it is ready, so the thread must not start sooner.
    const auto run_with_watchdog = [&](const ReadyFunction& on_ready) {
      std::vector<std::jthread> watchdogs;
      return run_plant([&](bool are_addresses_known) {
        std::vector<PlantDirectory> directories = directory.list_stations();
        directories.push_back(directory);
        for (const PlantDirectory& watched : directories)
          watchdogs.push_back(start_directory_watchdog(watched.get_state_directory() / kControlSocketName));
        on_ready(are_addresses_known);
      });
    };
    if (is_foreground_) return run_with_watchdog(std::bind_front(print_addresses, front_end, subject, getpid()));

    const FileDescriptor log = open_file(directory.get_log_path(), O_WRONLY | O_CREAT | O_APPEND);
    // The verdict must reach the log on a full disk too.
    std::ignore = fallocate(log.get(), FALLOC_FL_KEEP_SIZE, 0, kReservedLogBytes);
    std::array<int, 2> descriptors{};
    check_system_call(pipe(descriptors.data()), "pipe");
    const FileDescriptor ready_reader(descriptors[0]);
    FileDescriptor ready_writer(descriptors[1]);
    const pid_t process_id = check_system_call(fork(), "fork");
    if (process_id == 0) {
      detach_from_terminal(log);
      return run_with_watchdog(
          [&](bool are_addresses_known) { std::ignore = write(ready_writer.get(), &are_addresses_known, 1); });
    }
    ready_writer = {};
    if (bool are_addresses_known = false; TEMP_FAILURE_RETRY(read(ready_reader.get(), &are_addresses_known, 1)) == 1) {
      print_addresses(front_end, subject, process_id, are_addresses_known);
      return 0;
    }
    int status = 0;
    waitpid(process_id, &status, 0);
    print_diagnostic("{}", read_file(directory.get_log_path()));
    if (!WIFEXITED(status)) throw std::runtime_error("the plant was killed while it started");
    return WEXITSTATUS(status);
  }

  /// The stored scenario has the earlier plant file's values, and would override those of a file that --set names.
  [[nodiscard]] bool uses_stored_scenario(const PlantDirectory& directory) const {
    return scenario_path_.empty() && (directory.has_state() || exists(directory.get_scenario_path())) &&
           !has_unconfirmed_scenario(directory) && std::ranges::none_of(overrides_, [](const std::string& assignment) {
             return parse_override(assignment).contains("plant_file");
           });
  }

  [[nodiscard]] Scenario load_plant_scenario(const PlantDirectory& directory) const {
    std::vector<std::string> overrides = overrides_;
    overrides.emplace_back("duration_ms=inf");
    if (!scenario_path_.empty()) return load_scenario(scenario_path_, overrides);
    // The earlier scenario's generated traffic would overwrite the setpoints that clients have stored.
    overrides.insert(overrides.begin(), "operators.rate_per_s=0");
    return uses_stored_scenario(directory) ? load_scenario(directory.get_scenario_path(), overrides)
                                           : parse_scenario("", overrides);
  }

  [[nodiscard]] RunOptions get_run_options(const Layout& layout) const {
    RunOptions options = RunArguments().get_run_options();
    options.transport = Transport::kSharedMemory;
    options.job_count = job_count_;
    options.simulation.speed = speed_;
    options.history.retention_bytes = static_cast<std::uint64_t>(history_mib_) << 20;
    options.history.segment_bytes =
        std::max(options.history.retention_bytes / kSegmentsPerRetention, kMinSegmentBytesPerUnit * layout.unit_count);
    return options;
  }

  std::filesystem::path scenario_path_;
  std::vector<std::string> overrides_;
  std::filesystem::path placement_path_;
  std::string host_name_;
  std::string address_;
  PlantRunnerOptions plant_;
  bool is_foreground_ = false;
  double speed_ = 1;
  int history_mib_ = 256;
  int job_count_ = 0;
};

const CommandRegistration<UpCommand> kRegistration("up", "Start a plant that keeps running, with its web console");

}  // namespace
}  // namespace peerex
