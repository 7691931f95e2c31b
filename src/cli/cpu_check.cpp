// Compiled for the oldest CPU of the architecture, so that it can run where the rest of the program cannot.

#ifdef __x86_64__
#include <unistd.h>

#include <cstdio>

namespace {

/// Runs before every other initialiser of the program.
[[gnu::constructor(101)]] void check_cpu() {
  __builtin_cpu_init();
  if (__builtin_cpu_supports("sse4.2") && __builtin_cpu_supports("popcnt")) return;
  std::fputs(
      "peerex: this CPU lacks SSE4.2 or POPCNT; the program needs x86-64-v2. For a virtual machine, select the CPU "
      "model `host`\n",
      stderr);
  constexpr int kNoVerdictStatus = 3;
  _exit(kNoVerdictStatus);
}

}  // namespace
#endif
