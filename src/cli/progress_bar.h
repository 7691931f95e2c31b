#pragma once

#include <chrono>
#include <optional>
#include <string>

namespace peerex {

/// Shows progress and the time left on standard error. On a terminal it draws a bar, which it erases on destruction.
/// A log file gets a line after `first_line_s`, and further ones at growing intervals.
class ProgressBar {
 public:
  ProgressBar(double total, std::string unit_name, double first_line_s);
  ~ProgressBar();

  void set_total(double total) { total_ = total; }
  /// `work_ratio` is the finished share of the work since the first call. By default it follows from `completed`.
  void set_progress(double completed, std::optional<double> work_ratio = std::nullopt);

 private:
  using Clock = std::chrono::steady_clock;

  double total_;
  std::string unit_name_;
  bool is_terminal_;
  double next_output_s_;
  /// Of the first call of set_progress().
  std::optional<Clock::time_point> start_time_;
  double first_completed_ = 0;
};

}  // namespace peerex
