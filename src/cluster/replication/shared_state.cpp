#include "cluster/replication/shared_state.h"

#include "cluster/agreement/message_codec.h"
#include "history/checksum.h"

/// A HostSet is stored as the list of its hosts.
template <>
struct nlohmann::adl_serializer<peerex::HostSet> {
  static void to_json(json& document, const peerex::HostSet& hosts) {
    document = json::array();
    for (std::size_t host = 0; host < hosts.size(); ++host) {
      if (hosts[host]) document.push_back(host);
    }
  }
  static void from_json(const json& document, peerex::HostSet& hosts) {
    for (const std::size_t host : document) hosts.set(host);
  }
};

namespace peerex {
namespace {

constexpr std::size_t kMaxLineageSize = 256;

std::uint64_t compute_checksum(const Decision& decision) {
  return compute_block_checksum(std::as_bytes(std::span(decision.value)));
}

}  // namespace

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StationExecutor, epoch, host, incarnation)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HostAddress, name, address, port)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(QuorumRule, host_count, tie_breaker, learners, removed_hosts, changing_hosts,
                                   change_count)
// A stored state can lack slow_hosts.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SharedState, identifier, executors, incarnations, quorum, added_hosts,
                                                leaving_hosts, drained_hosts, has_ended, user_value, lineage,
                                                slow_hosts)

std::string encode_shared_state(const SharedState& state) { return encode_msgpack(state); }

SharedState decode_shared_state(std::string_view bytes) { return decode_msgpack<SharedState>(bytes); }

std::string encode_successor(SharedState state, const Decision& base) {
  if (state.lineage.size() == kMaxLineageSize) state.lineage.erase(state.lineage.begin());
  state.lineage.push_back(compute_checksum(base));
  return encode_shared_state(state);
}

bool have_diverged(const Decision& earlier, const Decision& later) {
  const std::uint64_t distance = later.version - earlier.version;
  if (distance == 0) return earlier != later;
  const std::vector<std::uint64_t> lineage = decode_shared_state(later.value).lineage;
  return distance <= lineage.size() && lineage[lineage.size() - distance] != compute_checksum(earlier);
}

}  // namespace peerex
