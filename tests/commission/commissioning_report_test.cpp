#include "commission/commissioning_report.h"

#include <gmock/gmock.h>

#include <limits>

namespace peerex {
namespace {

TEST(CommissioningReport, NamesALimitThatIsUndetermined) {
  const CommissioningFigure figure{
      .name = "on_damping_ratio", .value = 0.1, .minimum = std::numeric_limits<double>::quiet_NaN()};
  CommissioningResult result{.unit_name = "u01"};
  result.procedures.push_back({.name = "stabiliser_local_mode", .figures = {figure}});
  EXPECT_THAT(format_commissioning_summary(result), testing::HasSubstr("must be at least an undetermined value"));
}

}  // namespace
}  // namespace peerex
