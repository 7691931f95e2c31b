#include "plugin/library.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <cfenv>
#include <csignal>
#include <cstring>
#include <map>
#include <set>

#include "config/table_writer.h"
#include "config/text_input.h"
#include "core/error.h"
#include "core/file.h"
#include "history/checksum.h"
#include "plugin/failure_log.h"

namespace peerex {
namespace {

constexpr unsigned kLoadTimeoutS = 10;
constexpr std::size_t kChecksumLength = 32;
/// Differs from what a library's own call of exit() is likely to give.
constexpr int kProbeSuccessStatus = 87;

std::map<std::filesystem::path, PluginLibrary> libraries;

[[noreturn]] void reject_library(const std::filesystem::path& path, std::string_view cause) {
  throw InputError("regulator.plugin = \"{}\": {}", path.string(), cause);
}

/// Returns the path of a copy of `content` in memory. A mapping of the user's file would follow a later write to it.
std::filesystem::path create_private_copy(std::string_view content) {
  const FileDescriptor file(check_system_call(memfd_create("plugin", MFD_CLOEXEC), "memfd_create"));
  write_all(file, std::as_bytes(std::span(content)));
  // The descriptor stays open, because dlopen() would take the next library with the same path for this one.
  return fmt::format("/proc/self/fd/{}", check_system_call(fcntl(file.get(), F_DUPFD_CLOEXEC, 0), "fcntl"));
}

/// The file that is loaded in place of the library `path`. $ORIGIN expands to that file's directory, so a library that
/// uses it is copied within its own directory, or is loaded itself if that is not writable.
class LibraryCopy {
 public:
  LibraryCopy(const std::filesystem::path& path, std::string_view content) : path_(path) {
    if (content.find("$ORIGIN") == std::string_view::npos && content.find("${ORIGIN}") == std::string_view::npos) {
      path_ = create_private_copy(content);
      return;
    }
    std::string name = path.parent_path() / ".peerex-plugin-XXXXXX";
    const FileDescriptor file(mkostemp(name.data(), O_CLOEXEC));
    if (file.get() < 0) return;
    temporary_path_ = name;
    if (write(file.get(), content.data(), content.size()) == std::ssize(content)) path_ = name;
  }
  LibraryCopy(const LibraryCopy&) = delete;
  LibraryCopy& operator=(const LibraryCopy&) = delete;
  ~LibraryCopy() {
    if (!temporary_path_.empty()) unlink(temporary_path_.c_str());
  }

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
  std::filesystem::path temporary_path_;
};

void* open_library(const std::filesystem::path& path) {
  // A library that was linked with -ffast-math changes the floating-point mode of the whole process.
  std::fenv_t environment;
  std::fegetenv(&environment);
  void* const handle = dlopen(path.c_str(), RTLD_NOW | RTLD_LOCAL);
  std::fesetenv(&environment);
  return handle;
}

/// Runs the library's initialisers in a process of their own.
void probe_library(const std::filesystem::path& path, const std::filesystem::path& copy_path) {
  const pid_t process_id = check_system_call(fork(), "fork");
  if (process_id == 0) {
    alarm(kLoadTimeoutS);
    open_library(copy_path);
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

/// The file `copy_path` has `content`.
PluginLibrary load_library_copy(const std::filesystem::path& path, std::string_view content,
                                const std::filesystem::path& copy_path) {
  probe_library(path, copy_path);
  void* const handle = open_library(copy_path);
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
  return {path.string(), compute_checksum_text(content), state_count,
          reinterpret_cast<decltype(PluginLibrary::reset)>(find_symbol("peerex_regulator_reset")),
          reinterpret_cast<decltype(PluginLibrary::step)>(find_symbol("peerex_regulator_step"))};
}

PluginLibrary load_library(const std::filesystem::path& path) {
  if (!std::filesystem::is_regular_file(path)) reject_library(path, "no such file");
  const std::string content = read_file(path);
  return load_library_copy(path, content, LibraryCopy(path, content).get_path());
}

bool is_plugin_named(const toml::table& table, const std::filesystem::path& path) {
  return std::any_of(table.begin(), table.end(), [&](const auto& entry) {
    if (const toml::table* child = entry.second.as_table()) return is_plugin_named(*child, path);
    return entry.first == "plugin" && std::filesystem::current_path() / entry.second.value_or("") == path;
  });
}

}  // namespace

bool is_plugin_named(std::span<const std::string> overrides, const std::filesystem::path& path) {
  return std::ranges::any_of(
      overrides, [&](const std::string& assignment) { return is_plugin_named(parse_override(assignment), path); });
}

void load_plugins(Scenario& scenario, std::span<const std::string> overrides) {
  for (const std::filesystem::path& path : list_plugins(scenario.plant)) {
    if (libraries.contains(path)) continue;
    if (!are_all_plugins_allowed && !is_plugin_named(overrides, path)) {
      reject_library(path,
                     "a plug-in is native code that runs with your privileges, and the command line does not name this "
                     "one; if you trust it, pass --allow-plugins");
    }
    create_plugin_failure_log();
    libraries.emplace(path, load_library(path));
  }
  record_plugin_checksums(scenario);
}

void load_received_plugin(const std::filesystem::path& path, std::string_view content) {
  if (!are_all_plugins_allowed) reject_library(path, "the worker was started without --allow-plugins");
  create_plugin_failure_log();
  libraries.emplace(path, load_library_copy(path, content, create_private_copy(content)));
}

const std::map<std::filesystem::path, PluginLibrary>& get_loaded_plugins() { return libraries; }

void record_plugin_checksums(Scenario& scenario) {
  std::map<std::string, std::string> expected_checksums;
  for (const std::string& entry : scenario.plugin_checksums) {
    if (entry == "any") continue;
    if (entry.find(' ') != kChecksumLength) {
      throw InputError(R"(plugin_checksums has "{}"; expected "any", or {} hexadecimal digits, a space and a path)",
                       entry, kChecksumLength);
    }
    expected_checksums[entry.substr(kChecksumLength + 1)] = entry.substr(0, kChecksumLength);
  }
  std::set<std::string> entries;
  for (const std::filesystem::path& path : list_plugins(scenario.plant)) {
    const PluginLibrary& library = get_plugin(path);
    const auto expected = expected_checksums.find(library.path);
    if (expected != expected_checksums.end() && expected->second != library.checksum) {
      reject_library(
          library.path,
          fmt::format("the library has changed: its checksum is {}, but plugin_checksums has {}. Restore it "
                      "to repeat the run, or accept the new one with `peerex run --set plugin_checksums=any`",
                      library.checksum, expected->second));
    }
    entries.insert(fmt::format("{} {}", library.checksum, library.path));
  }
  scenario.plugin_checksums.assign(entries.begin(), entries.end());
}

std::string replace_plugin_paths(std::string text) {
  const std::size_t newline_index = text.find("\nplugin_checksums = ");
  if (newline_index == std::string::npos) return text;
  const std::size_t line_index = newline_index + 1;
  const toml::table line = toml::parse(text.substr(line_index, text.find('\n', line_index) - line_index));
  const toml::array* const entries = line["plugin_checksums"].as_array();
  if (entries == nullptr) return text;
  for (const toml::node& node : *entries) {
    const std::string entry = node.value_or("");
    if (entry.find(' ') != kChecksumLength) continue;
    const std::string checksum = format_toml_string(entry.substr(0, kChecksumLength));
    boost::replace_all(text, format_toml_string(entry), checksum);
    boost::replace_all(text, "= " + format_toml_string(entry.substr(kChecksumLength + 1)), "= " + checksum);
  }
  return text;
}

std::string list_loaded_checksums() {
  std::string checksums;
  for (const auto& [path, library] : libraries) checksums += library.checksum;
  return checksums;
}

bool is_plugin_loaded(const std::filesystem::path& path) { return libraries.contains(path); }

const PluginLibrary& get_plugin(const std::filesystem::path& path) {
  const auto entry = libraries.find(path);
  if (entry == libraries.end())
    reject_library(
        path,
        "only a scenario on the command line may load a plug-in; give the scenario file there, with --allow-plugins");
  return entry->second;
}

}  // namespace peerex
