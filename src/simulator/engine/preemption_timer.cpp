#include "simulator/engine/preemption_timer.h"

#include "core/cpus.h"

namespace peerex {

PreemptionTimer::PreemptionTimer(int cpu)
    : thread_([cpu](const std::stop_token& stop) {
        pin_thread(cpu);
        request_short_time_slice();
        // The kernel adds its timer slack of 50 us.
        while (!stop.stop_requested()) std::this_thread::sleep_for(std::chrono::microseconds(200));
      }) {}

}  // namespace peerex
