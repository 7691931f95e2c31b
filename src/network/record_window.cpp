#include "network/record_window.h"

namespace peerex {

void RecordWindow::update_peak() {
  std::ranges::sort(new_transmissions_, {}, &Transmission::start_ns);
  for (const Transmission& transmission : new_transmissions_) {
    transmissions_.push_back(transmission);
    byte_counts_[transmission.port] += transmission.wire_bytes;
    for (; transmissions_.front().start_ns <= transmission.start_ns - SharedRecordPeak::kWindowNs;
         transmissions_.pop_front()) {
      byte_counts_[transmissions_.front().port] -= transmissions_.front().wire_bytes;
    }
    const SharedRecordPeak candidate{byte_counts_[transmission.port], transmission.port, transmission.start_ns};
    if (candidate.is_higher_than(peak_)) peak_ = candidate;
  }
  new_transmissions_.clear();
}

}  // namespace peerex
