#pragma once

#include <cstdint>

#include "config/machine.h"
#include "physics/generator.h"

namespace peerex {

/// A machine's protection relay, which is independent of the excitation system and reads true values.
///
/// Overvoltage has a definite time. Loss of field is an offset mho circle of diameter xd, centred on the negative
/// reactance axis xd_p / 2 below the origin.
class Protection {
 public:
  explicit Protection(const GeneratorConfig& config);

  void step(const GeneratorOutput& output, double cycle_s);
  /// Returns one bit for each Trip whose timer runs at `output`.
  [[nodiscard]] std::uint8_t compute_pickup_mask(const GeneratorOutput& output) const;
  /// Returns whether a first trip is possible within `duration_s`.
  [[nodiscard]] bool can_trip_within(double duration_s) const {
    const auto can_expire = [&](const Timer& timer) { return timer.elapsed_s + duration_s > timer.delay_s; };
    return is_enabled_ && trip_mask_ == 0 && (can_expire(overvoltage_timer_) || can_expire(loss_of_field_timer_));
  }
  /// One bit for each Trip. A trip is permanent.
  [[nodiscard]] std::uint8_t get_trip_mask() const { return trip_mask_; }

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(overvoltage_timer_.elapsed_s, loss_of_field_timer_.elapsed_s, trip_mask_);
  }

 private:
  struct Timer {
    double delay_s;
    double elapsed_s = 0;

    /// Returns whether the element has been picked up without interruption for longer than delay_s.
    bool step(bool is_picked_up, double cycle_s);
  };

  double overvoltage_trip_pu_;
  double circle_centre_pu_;
  double circle_radius_pu_;
  Timer overvoltage_timer_;
  Timer loss_of_field_timer_;
  bool is_enabled_;
  std::uint8_t trip_mask_ = 0;
};

}  // namespace peerex
