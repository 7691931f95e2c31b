#include "operator/service/request_expiry.h"

#include <gtest/gtest.h>

#include <chrono>
#include <nlohmann/json.hpp>

#include "core/setpoint.h"

namespace peerex {
namespace {

using nlohmann::json;

json make_write(UnitId unit, TimeNs remaining_ns) {
  const TimeNs now_ns = std::chrono::steady_clock::now().time_since_epoch().count();
  return {{"unit", unit}, {"is_read", false}, {"expiry_time", now_ns + remaining_ns}};
}

TEST(RequestExpiry, ExpiresALateWriteAndOneThatAMuchLaterWriteOfItsUnitFollows) {
  constexpr TimeNs kHourNs = 3600 * kSecond;
  std::vector requests{make_write(0, kHourNs), make_write(0, 2 * kHourNs), make_write(1, kHourNs),
                       make_write(2, -kSecond)};
  RequestExpiry expiry;
  for (const json& request : requests) expiry.record_write(request);
  std::vector<bool> results;
  for (json& request : requests) {
    expiry.mark_request(request);
    results.push_back(request.at("is_expired"));
  }
  EXPECT_EQ(results, (std::vector{true, false, false, true}));
}

TEST(RequestExpiry, WriteOfTheTargetSupersedesThoseThroughOtherUnits) {
  std::vector requests{make_write(0, 0), make_write(1, 0), make_write(2, 3600 * kSecond)};
  requests[0]["mode"] = requests[2]["mode"] = ControlMode::kBusVoltage;
  RequestExpiry expiry;
  for (const json& request : requests) expiry.record_write(request);
  EXPECT_TRUE(expiry.is_superseded(requests[0]));
  EXPECT_FALSE(expiry.is_superseded(requests[1]));
}

TEST(RequestExpiry, LeavesAMalformedRequestUnchanged) {
  RequestExpiry expiry;
  for (const json& original : {json(3), json::array({1}), json{{"expiry_time", "soon"}, {"is_read", false}}}) {
    json request = original;
    expiry.record_write(request);
    expiry.mark_request(request);
    EXPECT_EQ(request, original);
  }
}

}  // namespace
}  // namespace peerex
