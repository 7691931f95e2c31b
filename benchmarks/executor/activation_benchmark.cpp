// Cost of waking an empty node process and getting its reply, for each candidate mechanism.
// One worker with 24 nodes in 3 windows is the share of one CPU when 720 nodes run on 30.
// The results and the choice are in journal/process-transports.md.
#include <arpa/inet.h>
#include <benchmark/benchmark.h>
#include <liburing.h>
#include <linux/futex.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <functional>

#include "core/cpus.h"
#include "core/error.h"
#include "core/file.h"
#include "core/shared_memory.h"

namespace peerex {
namespace {

constexpr int kWindowSize = 8;
constexpr int kNodeCount = 3 * kWindowSize;
constexpr std::size_t kRequestBytes = 1024;
constexpr std::size_t kReplyBytes = 256;

enum Option : unsigned {
  kPinned = 1 << 0,
  kBatchPolicy = 1 << 1,
  kMultiMessage = 1 << 2,
  kConnectedNodes = 1 << 3,
  kUringWorker = 1 << 4,
  kUringNodes = 1 << 5,
  kChained = 1 << 6,
  kBitset = 1 << 7,
  kTuned = kPinned | kBatchPolicy,
};

/// Applies the scheduling options to this thread and forks the nodes, until destruction.
class NodeProcesses {
 public:
  NodeProcesses(unsigned options, const std::function<void(int)>& run_node) {
    sched_getaffinity(0, sizeof original_cpus_, &original_cpus_);
    if (options & kPinned) pin_thread(sched_getcpu());
    if (options & kBatchPolicy) sched_setscheduler(0, SCHED_BATCH, &kParameters);
    for (int node = 0; node < kNodeCount; ++node) {
      process_ids_[node] = check_system_call(fork(), "fork");
      if (process_ids_[node] != 0) continue;
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      run_node(node);
    }
  }

  ~NodeProcesses() {
    for (const pid_t process_id : process_ids_) {
      kill(process_id, SIGKILL);
      waitpid(process_id, nullptr, 0);
    }
    sched_setaffinity(0, sizeof original_cpus_, &original_cpus_);
    sched_setscheduler(0, SCHED_OTHER, &kParameters);
  }

 private:
  static constexpr sched_param kParameters{};
  cpu_set_t original_cpus_{};
  std::array<pid_t, kNodeCount> process_ids_{};
};

void measure_windows(benchmark::State& state, const std::function<void(int)>& run_window) {
  while (state.KeepRunningBatch(kNodeCount)) {
    for (int first_node = 0; first_node < kNodeCount; first_node += kWindowSize) run_window(first_node);
  }
}

/// Index kNodeCount is the worker.
int get_chain_successor(int node) { return (node + 1) % kWindowSize == 0 ? kNodeCount : node + 1; }

struct Endpoint {
  Endpoint() {
    socklen_t size = sizeof address;
    check_system_call(bind(socket.get(), get_address(), size), "bind");
    getsockname(socket.get(), get_address(), &size);
  }
  sockaddr* get_address() { return reinterpret_cast<sockaddr*>(&address); }

  FileDescriptor socket{::socket(AF_INET, SOCK_DGRAM, 0)};
  sockaddr_in address{AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
};

struct Ring : io_uring {
  Ring() : io_uring{} {
    errno = -io_uring_queue_init(32, this, IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN);
    check_system_call(-errno, "io_uring_queue_init");
  }
  ~Ring() { io_uring_queue_exit(this); }

  /// Sends the messages and receives as many, in one system call.
  void exchange_messages(int socket, std::span<mmsghdr> messages, std::span<std::byte> buffer) {
    for (const mmsghdr& message : messages) {
      io_uring_prep_sendmsg(io_uring_get_sqe(this), socket, &message.msg_hdr, 0);
      io_uring_prep_recv(io_uring_get_sqe(this), socket, buffer.data(), buffer.size(), 0);
    }
    while (io_uring_cq_ready(this) < 2 * messages.size()) io_uring_submit_and_wait(this, 2 * messages.size());
    io_uring_cq_advance(this, 2 * messages.size());
  }
};

[[noreturn]] void run_udp_node(unsigned options, Endpoint& self, Endpoint& destination) {
  std::array<std::byte, kRequestBytes * kWindowSize> buffer{};
  const int socket = self.socket.get();
  // A chained datagram carries the inputs of the later nodes and the outputs of the earlier ones.
  iovec reply{buffer.data(), options & kChained ? (kRequestBytes + kReplyBytes) * kWindowSize / 2 : kReplyBytes};
  if (options & kUringNodes) {
    mmsghdr message{{destination.get_address(), sizeof(sockaddr_in), &reply, 1}};
    Ring ring;
    recv(socket, buffer.data(), buffer.size(), 0);
    while (true) ring.exchange_messages(socket, {&message, 1}, buffer);
  }
  const bool is_connected = options & kConnectedNodes;
  if (is_connected) check_system_call(connect(socket, destination.get_address(), sizeof(sockaddr_in)), "connect");
  while (true) {
    recv(socket, buffer.data(), buffer.size(), 0);
    sendto(socket, reply.iov_base, reply.iov_len, 0, is_connected ? nullptr : destination.get_address(),
           is_connected ? 0 : sizeof(sockaddr_in));
  }
}

void measure_udp(benchmark::State& state, unsigned options) {
  std::array<Endpoint, kNodeCount + 1> endpoints;
  const NodeProcesses nodes(options, [&](int node) {
    run_udp_node(options, endpoints[node], endpoints[options & kChained ? get_chain_successor(node) : kNodeCount]);
  });
  const int socket = endpoints.back().socket.get();
  const int message_count = options & kChained ? 1 : kWindowSize;
  std::array<std::byte, kRequestBytes * kWindowSize> buffer{};
  iovec request{buffer.data(), buffer.size() / message_count};
  std::array<mmsghdr, kNodeCount> requests{};
  std::array<mmsghdr, kWindowSize> replies{};
  for (int node = 0; node < kNodeCount; ++node) {
    requests[node].msg_hdr = {endpoints[node].get_address(), sizeof(sockaddr_in), &request, 1};
  }
  replies.fill({{nullptr, 0, &request, 1}});
  Ring ring;
  measure_windows(state, [&](int first_node) {
    const auto messages = std::span(requests).subspan(first_node, message_count);
    if (options & kUringWorker) {
      ring.exchange_messages(socket, messages, buffer);
    } else if (options & kMultiMessage) {
      sendmmsg(socket, messages.data(), message_count, 0);
      for (int missing_count = message_count; missing_count > 0;) {
        missing_count -= recvmmsg(socket, replies.data(), missing_count, MSG_WAITFORONE, nullptr);
      }
    } else {
      for (const mmsghdr& message : messages) sendmsg(socket, &message.msg_hdr, 0);
      for (int index = 0; index < message_count; ++index) recv(socket, buffer.data(), buffer.size(), 0);
    }
  });
}

struct FutexState {
  std::array<FutexWord, kNodeCount + 1> turns;
  FutexWord due_mask;

  void wait_for_turn(int index) {
    while (turns[index].exchange(0) == 0) wait_on_futex(turns[index], 0);
  }
  void pass_turn(int index) {
    turns[index] = 1;
    wake_futex(turns[index]);
  }
  void wait_until_due(std::uint32_t bit) {
    for (std::uint32_t mask = due_mask; (mask & bit) == 0; mask = due_mask) {
      syscall(SYS_futex, &due_mask, FUTEX_WAIT_BITSET, mask, nullptr, nullptr, bit);
    }
  }
};

void measure_futex(benchmark::State& state, unsigned options) {
  const SharedMemory memory(sizeof(FutexState));
  FutexState& shared = *memory.get_pointer<FutexState>();
  const NodeProcesses nodes(options, [&](int node) {
    while (true) {
      if (options & kBitset) {
        shared.wait_until_due(1U << node);
      } else {
        shared.wait_for_turn(node);
      }
      const bool is_last = (shared.due_mask &= ~(1U << node)) == 0;
      if (options & kChained) {
        shared.pass_turn(get_chain_successor(node));
      } else if (is_last) {
        shared.pass_turn(kNodeCount);
      }
    }
  });
  measure_windows(state, [&](int first_node) {
    const std::uint32_t mask = shared.due_mask = ((1U << kWindowSize) - 1) << first_node;
    if (options & kBitset) {
      syscall(SYS_futex, &shared.due_mask, FUTEX_WAKE_BITSET, kWindowSize, nullptr, nullptr, mask);
    } else {
      for (int index = 0; index < (options & kChained ? 1 : kWindowSize); ++index) shared.pass_turn(first_node + index);
    }
    shared.wait_for_turn(kNodeCount);
  });
}

BENCHMARK_CAPTURE(measure_udp, plain, 0)->UseRealTime();
BENCHMARK_CAPTURE(measure_udp, pinned, kPinned)->UseRealTime();
BENCHMARK_CAPTURE(measure_udp, tuned, kTuned)->UseRealTime();
BENCHMARK_CAPTURE(measure_udp, mmsg, kTuned | kMultiMessage)->UseRealTime();
BENCHMARK_CAPTURE(measure_udp, mmsg_connected, kTuned | kMultiMessage | kConnectedNodes)->UseRealTime();
BENCHMARK_CAPTURE(measure_udp, uring_worker, kTuned | kUringWorker)->UseRealTime();
BENCHMARK_CAPTURE(measure_udp, uring_both, kTuned | kUringWorker | kUringNodes)->UseRealTime();
BENCHMARK_CAPTURE(measure_udp, chained, kTuned | kChained)->UseRealTime();
BENCHMARK_CAPTURE(measure_futex, plain, 0)->UseRealTime();
BENCHMARK_CAPTURE(measure_futex, pinned, kPinned)->UseRealTime();
BENCHMARK_CAPTURE(measure_futex, tuned, kTuned)->UseRealTime();
BENCHMARK_CAPTURE(measure_futex, chained, kTuned | kChained)->UseRealTime();
BENCHMARK_CAPTURE(measure_futex, bitset, kTuned | kBitset)->UseRealTime();

}  // namespace
}  // namespace peerex
