#pragma once

#include <chrono>
#include <nlohmann/json.hpp>

#include "operator/plant/plant_directory.h"

namespace peerex {

/// Stands for all units in GatewayClient::write_setpoint().
inline constexpr std::string_view kStationName = "station";

/// Percent-encodes a path segment or a query value.
[[nodiscard]] std::string encode_url_component(std::string_view text);

/// A client of a running plant's HTTP API that fails over between the gateways.
/// Its functions throw InputError if a gateway rejects the request, and std::runtime_error if none answers.
class GatewayClient {
 public:
  /// Selects the first gateway that answers, preferring one that hears `unit_name` or, if that is empty, the most
  /// units. Those of the directory's own host come first, because another host's address can serve another plant.
  explicit GatewayClient(const PlantDirectory& directory, const std::string& unit_name = "");

  /// The selected gateway's status document, from the construction.
  [[nodiscard]] const nlohmann::json& get_status() const { return status_; }
  [[nodiscard]] std::string get_console_url() const;

  /// `path` is relative to /api/v1/.
  [[nodiscard]] std::string fetch_body(const std::string& path);
  [[nodiscard]] nlohmann::json fetch_json(const std::string& path) { return nlohmann::json::parse(fetch_body(path)); }

  /// Returns the gateway's document. While the result is unknown, it repeats `request` through the next gateway.
  /// It generates a request_id if `request` has none. An unknown result has an "error" only if the value is invalid.
  [[nodiscard]] nlohmann::json write_setpoint(const std::string& unit_name, nlohmann::json request);

 private:
  struct Gateway {
    int index;
    std::string address;

    bool operator==(const Gateway&) const = default;
  };

  struct Response {
    unsigned status;
    std::string body;
  };

  GatewayClient(PlantDirectory directory, GatewayEndpoints endpoints)
      : directory_(std::move(directory)), endpoints_(std::move(endpoints)) {}

  [[nodiscard]] std::vector<Gateway> list_gateways() const;
  /// Sends a GET, or a POST if `body` is not empty. Returns nullopt if the selected gateway does not answer.
  [[nodiscard]] std::optional<Response> send_request(const std::string& path, std::chrono::seconds timeout,
                                                     const std::string& body = "") const;
  void select_next_gateway() { gateway_index_ = (gateway_index_ + 1) % static_cast<int>(gateways_.size()); }

  PlantDirectory directory_;
  GatewayEndpoints endpoints_;
  std::vector<Gateway> gateways_;
  /// Into gateways_.
  int gateway_index_ = 0;
  nlohmann::json status_;
};

}  // namespace peerex
