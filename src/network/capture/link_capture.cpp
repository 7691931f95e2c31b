#include "network/capture/link_capture.h"

#include <pcap/pcap.h>

#include "core/error.h"

namespace peerex {
namespace {

constexpr int kSnapshotBytes = 2048;
/// Ethernet's smallest frame without its frame check sequence, which a capture omits.
constexpr std::size_t kMinCapturedBytes = 60;
/// Locally administered addresses: 02:50:58:LAN:NODE and the group address 03:50:58:LAN:FLOW.
constexpr unsigned kNodeAddressPrefix = 0x0250;
constexpr unsigned kFlowAddressPrefix = 0x0350;
constexpr unsigned kLanAddressWord = 0x580a;
constexpr unsigned kVlanEtherType = 0x8100;
constexpr unsigned kLocalExperimentalEtherType = 0x88b5;
constexpr unsigned kControlPriorityCodePoint = 6;

std::vector<std::uint8_t> make_ethernet_header(const Delivery& delivery, NodeId source, LanId lan) {
  const FrameEnvelope& envelope = delivery.packet->envelope;
  const bool is_multicast = envelope.destination == kNoNode;
  const unsigned priority = kControlPriorityCodePoint - static_cast<unsigned>(delivery.traffic_class);
  const std::array<unsigned, 9> words{is_multicast ? kFlowAddressPrefix : kNodeAddressPrefix,
                                      kLanAddressWord + lan,
                                      is_multicast ? envelope.flow : envelope.destination,
                                      kNodeAddressPrefix,
                                      kLanAddressWord + lan,
                                      source,
                                      kVlanEtherType,
                                      priority << 13,
                                      kLocalExperimentalEtherType};
  std::vector<std::uint8_t> header;
  for (const unsigned word : words) {
    header.push_back(static_cast<std::uint8_t>(word >> 8));
    header.push_back(static_cast<std::uint8_t>(word));
  }
  return header;
}

}  // namespace

Target find_link(const Topology& topology, const std::string& link_name) {
  const auto links = NameTable::list_links(topology).match_pattern(link_name);
  if (!links) throw InputError("cannot capture \"{}\": {}", link_name, links.error());
  if (links->size() != 1) throw InputError("cannot capture \"{}\": it matches {} links", link_name, links->size());
  return links->front();
}

LinkCapture::LinkCapture(const PlantConfig& plant, const FlowTable& flows, const std::string& link_name,
                         std::filesystem::path path, CaptureWindow window)
    : flows_(flows),
      window_(window),
      link_(find_link(plant.topology, link_name)),
      path_(std::move(path)),
      dumper_(nullptr, pcap_dump_close) {
  const std::unique_ptr<pcap_t, void (*)(pcap_t*)> handle(
      pcap_open_dead_with_tstamp_precision(DLT_EN10MB, kSnapshotBytes, PCAP_TSTAMP_PRECISION_NANO), pcap_close);
  dumper_.reset(pcap_dump_open(handle.get(), path_.c_str()));
  if (!dumper_) throw std::runtime_error(fmt::format("cannot create the capture {}", pcap_geterr(handle.get())));
}

void LinkCapture::attach(Lan& lan) {
  lan.set_link_tap(link_.index, [this](const Delivery& delivery, TimeNs watermark_ns) {
    write_frames_before(watermark_ns);
    if (delivery.arrival_time_ns >= window_.start_ns && delivery.arrival_time_ns < window_.end_ns) add_frame(delivery);
  });
}

void LinkCapture::finish() {
  write_frames_before(kNever);
  if (pcap_dump_flush(dumper_.get()) != 0 || std::ferror(pcap_dump_file(dumper_.get())) != 0) {
    throw std::runtime_error(fmt::format("cannot write the capture {}", path_.string()));
  }
}

void LinkCapture::add_frame(const Delivery& delivery) {
  auto bytes = make_ethernet_header(delivery, flows_[delivery.packet->envelope.flow].source, link_.lan);
  const std::size_t header_size = bytes.size();
  const ByteView payload = delivery.packet->get_payload();
  bytes.resize(std::max(header_size + payload.size(), kMinCapturedBytes));
  std::memcpy(bytes.data() + header_size, payload.data(), payload.size());
  if (delivery.is_corrupt) bytes[header_size + delivery.corrupt_bit_index / 8] ^= 1U << delivery.corrupt_bit_index % 8;
  pending_frames_.emplace(delivery.arrival_time_ns, std::move(bytes));
}

void LinkCapture::write_frames_before(TimeNs limit_ns) {
  while (!pending_frames_.empty() && pending_frames_.begin()->first < limit_ns) {
    const auto& [time_ns, bytes] = *pending_frames_.begin();
    const auto size = static_cast<bpf_u_int32>(bytes.size());
    const pcap_pkthdr header{{time_ns / kSecond, time_ns % kSecond}, size, size};
    pcap_dump(reinterpret_cast<u_char*>(dumper_.get()), &header, bytes.data());
    pending_frames_.erase(pending_frames_.begin());
  }
}

}  // namespace peerex
