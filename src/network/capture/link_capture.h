#pragma once

#include <filesystem>
#include <map>
#include <memory>

#include "config/names.h"
#include "network/lan.h"

struct pcap_dumper;

namespace peerex {

/// Returns the link with this name. Throws InputError, with the nearest valid name, if there is not exactly one.
[[nodiscard]] Target find_link(const Topology& topology, const std::string& link_name);

/// A capture holds the frames that arrive in [start_ns, end_ns). Requires start_ns >= 0.
struct CaptureWindow {
  TimeNs start_ns = 0;
  TimeNs end_ns = kNever;
};

/// Writes both directions of one link to a pcap file in arrival order. Timestamps are plant time in nanoseconds.
/// docs/network.md describes the Ethernet header.
class LinkCapture {
 public:
  /// `flows` outlives the capture. Throws like find_link(), or if `path` cannot be created.
  LinkCapture(const PlantConfig& plant, const FlowTable& flows, const std::string& link_name,
              std::filesystem::path path, CaptureWindow window);

  [[nodiscard]] LanId get_lan() const { return link_.lan; }
  /// `lan` is the LAN get_lan(). The capture must not move or end while the LAN advances.
  void attach(Lan& lan);
  /// Writes the remaining frames. Throws if any write has failed.
  void finish();

 private:
  void add_frame(const Delivery& delivery);
  void write_frames_before(TimeNs limit_ns);

  const FlowTable& flows_;
  CaptureWindow window_;
  Target link_;
  std::filesystem::path path_;
  std::unique_ptr<pcap_dumper, void (*)(pcap_dumper*)> dumper_;
  std::multimap<TimeNs, std::vector<std::uint8_t>> pending_frames_;
};

}  // namespace peerex
