#include "core/cpus.h"

#include <sched.h>

#include "core/error.h"

namespace peerex {

std::vector<int> get_allowed_cpus() {
  cpu_set_t mask;
  check_system_call(sched_getaffinity(0, sizeof mask, &mask), "sched_getaffinity");
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &mask)) cpus.push_back(cpu);
  }
  return cpus;
}

void set_allowed_cpus(std::span<const int> cpus) {
  cpu_set_t mask{};
  for (const int cpu : cpus) CPU_SET(cpu, &mask);
  sched_setaffinity(0, sizeof mask, &mask);
}

void pin_thread(int cpu) {
  if (cpu >= 0) set_allowed_cpus({&cpu, 1});
}

}  // namespace peerex
