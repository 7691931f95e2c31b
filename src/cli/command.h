#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "config/fields.h"

namespace peerex {

inline constexpr int kBadInputStatus = 2;
inline constexpr int kNoVerdictStatus = 3;

/// Prints the error that ended a command, and returns its exit status.
[[nodiscard]] int report_error(const std::exception& error);

/// Describes an option to main.cpp, the only file that includes CLI11, whose headers are slow to compile.
struct Option {
  /// "--name", or "NAME" for a positional argument.
  std::string name;
  /// A bool is a flag, and a vector takes one value from each occurrence. The initial value is the default.
  std::variant<bool*, int*, double*, std::optional<int>*, std::optional<std::int64_t>*, std::optional<double>*,
               std::string*, std::filesystem::path*, std::vector<std::string>*>
      destination;
  std::string description;
  bool is_required = false;
  std::optional<Range> range;
  std::vector<std::string> choices;
};

/// Returns the names of an enumeration, for Option::choices.
template <typename Enum>
[[nodiscard]] std::vector<std::string> list_choices() {
  constexpr auto kNames = get_enum_names(Enum{});
  return {kNames.begin(), kNames.end()};
}

/// A subcommand of the program. Its file registers it with a CommandRegistration at namespace scope.
class Subcommand {
 public:
  virtual ~Subcommand() = default;

  /// Appends options whose destinations are members of this object.
  virtual void add_options(std::vector<Option>& options) = 0;
  /// Returns the exit status. InputError gives status 2, and any other exception status 3.
  [[nodiscard]] virtual int run_command() = 0;
};

struct RegisteredCommand {
  /// An empty description hides the command from --help.
  std::string description;
  std::unique_ptr<Subcommand> command;
};

[[nodiscard]] inline std::map<std::string, RegisteredCommand>& get_command_registry() {
  static std::map<std::string, RegisteredCommand> registry;
  return registry;
}

template <typename Implementation>
struct CommandRegistration {
  CommandRegistration(const char* name, const char* description) {
    get_command_registry()[name] = {description, std::make_unique<Implementation>()};
  }
};

}  // namespace peerex
