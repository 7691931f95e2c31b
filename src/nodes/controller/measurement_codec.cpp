#include "nodes/controller/measurement_codec.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>

#include "nodes/messages/control_messages.h"

namespace peerex {
namespace {

constexpr std::array kQuantities{&Measurement::voltage_pu,        &Measurement::active_power_pu,
                                 &Measurement::reactive_power_pu, &Measurement::field_current_pu,
                                 &Measurement::field_voltage_pu,  &Measurement::speed_deviation_pu};
constexpr unsigned kBitsPerQuantity = kMeasurementCodeBitCount / kQuantities.size();
constexpr std::uint64_t kModulus = 1U << kBitsPerQuantity;
/// In multiples of noise_rms_pu. The noise of two right sensors differs by at most 6.93 of those.
constexpr double kMaxDistanceFactor = 8;
/// Keeps the largest valid sample, 500 pu, below 2^51 multiples of the resolution.
constexpr double kMinResolutionPu = 1e-12;
/// Adding it rounds a double of a magnitude below 2^51 to an integer, whose low bits are then those of the sum.
constexpr double kRoundingOffset = 0x1.8p52;

}  // namespace

MeasurementCodec::MeasurementCodec(double noise_rms_pu)
    : resolution_pu_(std::max(2 * kMaxDistanceFactor * noise_rms_pu / kModulus, kMinResolutionPu)),
      inverse_resolution_(1 / resolution_pu_) {}

std::uint64_t MeasurementCodec::round_and_encode(Measurement& measurement) const {
  std::uint64_t code = 0;
#pragma GCC unroll 6
  for (std::size_t index = 0; index < kQuantities.size(); ++index) {
    double& value_pu = measurement.*kQuantities[index];
    const double sum = value_pu * inverse_resolution_ + kRoundingOffset;
    value_pu = (sum - kRoundingOffset) * resolution_pu_;
    code |= std::bit_cast<std::uint64_t>(sum) % kModulus << (index * kBitsPerQuantity);
  }
  return code;
}

Measurement MeasurementCodec::decode_measurement(std::uint64_t code, Measurement own) const {
  for (const auto quantity : kQuantities) {
    const auto residue = static_cast<double>(code % kModulus);
    const double high_part = std::round((own.*quantity * inverse_resolution_ - residue) / kModulus) * kModulus;
    own.*quantity = (high_part + residue) * resolution_pu_;
    code /= kModulus;
  }
  return own;
}

}  // namespace peerex
