#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace peerex {

/// How a call of a regulator plug-in failed. The history stores the value in 4 bits.
enum class PluginFailure : std::uint8_t {
  kNone,
  kSigsegv,
  kSigbus,
  kSigfpe,
  kSigill,
  kSigabrt,
  kSigtrap,
  kExit,
  kCpuTimeout,
  kBlockingTimeout,
  kInvalidCommand,
  kInvalidState,
  kStateOverrun,
  kStaticState,
  kProcessEnded,
};

/// Returns the predicate of a sentence whose subject is the plug-in.
[[nodiscard]] constexpr std::string_view describe_plugin_failure(PluginFailure failure) {
  constexpr std::array<std::string_view, 16> kDescriptions{
      "",
      "crashed with SIGSEGV",
      "crashed with SIGBUS",
      "crashed with SIGFPE",
      "crashed with SIGILL",
      "crashed with SIGABRT",
      "crashed with SIGTRAP",
      "called exit()",
      "hung: one call computed for more than 0.2 s",
      "hung: one call was blocked for more than 1 s",
      "returned a command that is not finite",
      "set a state component that is not finite in single precision",
      "wrote beyond peerex_regulator_state_count",
      "gave two results for the same arguments, so it has memory outside `state`",
      "lost its process, which was killed"};
  return kDescriptions[static_cast<std::size_t>(failure)];
}

}  // namespace peerex
