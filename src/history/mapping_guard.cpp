#include "history/mapping_guard.h"

#include <sys/mman.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <cstdint>
#include <mutex>
#include <utility>

namespace peerex {

struct MappingGuard::Slot {
  enum class State : std::uint8_t { kFree, kShared, kRemapping, kPrivate };

  std::atomic<State> state = State::kFree;
  std::span<std::byte> mapping;
  int file = -1;
};

namespace {

using State = MappingGuard::Slot::State;

std::mutex slots_mutex;
std::array<MappingGuard::Slot, 16> slots;
struct sigaction previous_action;

/// Returns whether the access to `address` can be repeated.
bool remap_privately(const std::byte* address) {
  // Several threads can fault before one has changed the mapping. A second fault of one thread has another cause.
  thread_local const std::byte* repeated_address = nullptr;
  for (MappingGuard::Slot& slot : slots) {
    if (slot.state == State::kFree || address < slot.mapping.data() || address > &slot.mapping.back()) continue;
    if (State expected = State::kShared; slot.state.compare_exchange_strong(expected, State::kRemapping)) {
      const void* const result = mmap(slot.mapping.data(), slot.mapping.size(), PROT_READ | PROT_WRITE,
                                      MAP_PRIVATE | MAP_FIXED | MAP_NORESERVE, slot.file, 0);
      slot.state = State::kPrivate;
      return result != MAP_FAILED;
    }
    return slot.state == State::kRemapping || std::exchange(repeated_address, address) != address;
  }
  return false;
}

void handle_bus_error(int signal, siginfo_t* info, void*) {
  if (recover_from_bus_error(*info)) return;
  sigaction(signal, &previous_action, nullptr);
  raise(signal);
}

}  // namespace

bool recover_from_bus_error(const siginfo_t& info) {
  const int saved_errno = errno;
  const bool has_recovered = info.si_signo == SIGBUS && info.si_code == BUS_ADRERR &&
                             remap_privately(static_cast<const std::byte*>(info.si_addr));
  errno = saved_errno;
  return has_recovered;
}

MappingGuard::MappingGuard(std::span<std::byte> mapping, int file) {
  const std::scoped_lock lock(slots_mutex);
  struct sigaction action {};
  sigaction(SIGBUS, nullptr, &action);
  if (action.sa_sigaction != handle_bus_error) {
    action.sa_sigaction = handle_bus_error;
    action.sa_flags = SA_SIGINFO | SA_ONSTACK;
    sigaction(SIGBUS, &action, &previous_action);
  }
  for (Slot& slot : slots) {
    if (slot.state != State::kFree) continue;
    slot.mapping = mapping;
    slot.file = file;
    slot.state = State::kShared;
    slot_ = &slot;
    return;
  }
}

MappingGuard::~MappingGuard() {
  if (slot_ != nullptr) slot_->state = State::kFree;
}

bool MappingGuard::is_shared() const { return slot_ == nullptr || slot_->state == State::kShared; }

}  // namespace peerex
