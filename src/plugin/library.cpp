#include "plugin/library.h"

#include <dlfcn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cfenv>
#include <csignal>
#include <cstring>
#include <map>

#include "core/error.h"
#include "core/file.h"
#include "plugin/failure_log.h"

namespace peerex {
namespace {

constexpr unsigned kLoadTimeoutS = 10;
/// Differs from what a library's own call of exit() is likely to give.
constexpr int kProbeSuccessStatus = 87;

std::map<std::filesystem::path, PluginLibrary> libraries;

[[noreturn]] void reject_library(const std::filesystem::path& path, std::string_view cause) {
  throw InputError("regulator.plugin = \"{}\": {}", path.string(), cause);
}

void* open_library(const std::filesystem::path& path) {
  // A library that was linked with -ffast-math changes the floating-point mode of the whole process.
  std::fenv_t environment;
  std::fegetenv(&environment);
  void* const handle = dlopen(path.c_str(), RTLD_NOW | RTLD_LOCAL);
  std::fesetenv(&environment);
  return handle;
}

/// Runs the library's initialisers in a process of their own.
void probe_library(const std::filesystem::path& path) {
  const pid_t process_id = check_system_call(fork(), "fork");
  if (process_id == 0) {
    alarm(kLoadTimeoutS);
    open_library(path);
    _exit(kProbeSuccessStatus);
  }
  int status = 0;
  check_system_call(TEMP_FAILURE_RETRY(waitpid(process_id, &status, 0)), "waitpid");
  if (WIFEXITED(status)) {
    if (WEXITSTATUS(status) != kProbeSuccessStatus) reject_library(path, "it called exit() while it was being loaded");
    return;
  }
  if (WTERMSIG(status) == SIGALRM) reject_library(path, fmt::format("it did not load within {} s", kLoadTimeoutS));
  reject_library(path, fmt::format("it crashed with SIG{} while it was being loaded", sigabbrev_np(WTERMSIG(status))));
}

PluginLibrary load_library(const std::filesystem::path& path) {
  if (!std::filesystem::is_regular_file(path)) reject_library(path, "no such file");
  probe_library(path);
  void* const handle = open_library(path);
  if (handle == nullptr) reject_library(path, fmt::format("not a loadable shared library: {}", dlerror()));
  const auto find_symbol = [&](const char* name) {
    void* const address = dlsym(handle, name);
    if (address == nullptr)
      reject_library(path, fmt::format("it does not export {}, which <peerex/regulator.h> declares", name));
    return address;
  };
  const std::uint32_t version = *static_cast<const std::uint32_t*>(find_symbol("peerex_regulator_version"));
  if (version != PEEREX_REGULATOR_VERSION) {
    reject_library(path, fmt::format("peerex_regulator_version is {}, but this peerex has interface version {}",
                                     version, PEEREX_REGULATOR_VERSION));
  }
  const std::uint32_t state_count = *static_cast<const std::uint32_t*>(find_symbol("peerex_regulator_state_count"));
  if (state_count > kMaxPluginStateCount) {
    reject_library(path, fmt::format("peerex_regulator_state_count is {}; expected at most {}", state_count,
                                     kMaxPluginStateCount));
  }
  return {path.string(), state_count,
          reinterpret_cast<decltype(PluginLibrary::reset)>(find_symbol("peerex_regulator_reset")),
          reinterpret_cast<decltype(PluginLibrary::step)>(find_symbol("peerex_regulator_step"))};
}

}  // namespace

void load_plugins(const PlantConfig& plant) {
  for (const UnitConfig& unit : plant.units) {
    const std::filesystem::path& path = unit.regulator.plugin;
    if (path.empty() || libraries.contains(path)) continue;
    create_plugin_failure_log();
    libraries.emplace(path, load_library(path));
  }
}

void require_loaded_plugins(const PlantConfig& plant) {
  for (const UnitConfig& unit : plant.units) {
    if (!unit.regulator.plugin.empty()) std::ignore = get_plugin(unit.regulator.plugin);
  }
}

std::string read_loaded_plugins() {
  std::string content;
  for (const auto& [path, library] : libraries) content += read_file(path);
  return content;
}

const PluginLibrary& get_plugin(const std::filesystem::path& path) {
  const auto entry = libraries.find(path);
  if (entry == libraries.end())
    reject_library(path, "only a scenario on the command line may load a plug-in; give the scenario file there");
  return entry->second;
}

}  // namespace peerex
