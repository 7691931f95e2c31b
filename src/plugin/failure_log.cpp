#include "plugin/failure_log.h"

#include <array>
#include <atomic>
#include <mutex>
#include <optional>

#include "core/shared_memory.h"

namespace peerex {
namespace {

struct FailureLog {
  struct Entry {
    std::atomic<bool> is_unread;
    PluginFailure failure;
    std::array<char, 30> caller_name;
    std::array<char, 480> cause;
  };

  std::atomic<std::size_t> added_count;
  /// A ring, with room for every controller and twin of the largest station.
  std::array<Entry, 1024> entries;
};

std::optional<SharedMemory> memory;

template <std::size_t kSize>
void copy_text(std::string_view text, std::array<char, kSize>& destination) {
  destination[text.copy(destination.data(), kSize - 1)] = '\0';
}

}  // namespace

void create_plugin_failure_log() {
  static std::once_flag flag;
  std::call_once(flag, [] { memory.emplace(sizeof(FailureLog)); });
}

void add_plugin_failure(std::string_view caller_name, std::string_view cause, PluginFailure failure) {
  if (!memory || cause.empty()) return;
  FailureLog& log = *memory->get_pointer<FailureLog>();
  FailureLog::Entry& entry = log.entries[log.added_count++ % log.entries.size()];
  copy_text(caller_name, entry.caller_name);
  copy_text(cause, entry.cause);
  entry.failure = failure;
  entry.is_unread = true;
}

PluginFailureEntry take_plugin_failure(std::string_view caller_name) {
  if (!memory) return {};
  for (FailureLog::Entry& entry : memory->get_pointer<FailureLog>()->entries) {
    if (entry.is_unread && entry.caller_name.data() == caller_name && entry.is_unread.exchange(false))
      return {entry.failure, entry.cause.data()};
  }
  return {};
}

}  // namespace peerex
