#include <set>

#include "operator/client/gateway_client.h"

namespace peerex {

std::optional<std::string> GatewayClient::find_running_host(const PlantDirectory& directory) {
  constexpr std::chrono::seconds kTimeout{2};
  GatewayClient client(directory, directory.read_state().endpoints);
  const GatewayEndpoints& endpoints = client.endpoints_;
  std::set<std::string> addresses(endpoints.gateway_addresses.begin(), endpoints.gateway_addresses.end());
  for (const auto& [index, others] : endpoints.console_addresses) addresses.insert(others.begin(), others.end());
  for (const std::string& address : addresses) {
    for (int index = 0; index < endpoints.gateway_count; ++index) {
      client.gateways_ = {{index, address}};
      // It sends no token, because any program can listen there now.
      const std::optional<Response> response = client.send_request("status", kTimeout);
      const auto status = nlohmann::json::parse(response ? response->body : "", nullptr, false);
      if (status.contains("run") && status["run"].contains("hosts")) return address;
    }
  }
  return std::nullopt;
}

}  // namespace peerex
