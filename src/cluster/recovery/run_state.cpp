#include "cluster/recovery/run_state.h"

#include "cluster/agreement/message_codec.h"

namespace peerex {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StationAssignment, execution, host, incarnation, events)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ExchangePrefix, count, checksum)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StationResult, execution, failure, summary, exchange_count, round_count,
                                   used_exchanges)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RunState, run_id, assignments, results)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PeerStatus, incarnation, failed_hosts, exchange_counts, result_executions, idle_ns,
                                   settled_stations)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ExchangeBatch, station, first_index, exchanges)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RunMessage, run_id, status, requests_data, batches, results)

std::string encode_state(const RunState& state) { return encode_msgpack(state); }

RunState decode_state(std::string_view bytes) { return decode_msgpack<RunState>(bytes); }

std::string encode_run_message(const RunMessage& message) { return encode_msgpack(message); }

RunMessage decode_run_message(ByteView bytes) {
  return decode_msgpack<RunMessage>({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
}

}  // namespace peerex
