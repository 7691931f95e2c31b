#include "cli/progress_bar.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>

#include "core/diagnostic.h"

namespace peerex {
namespace {

constexpr int kBarWidth = 24;
constexpr double kDrawIntervalS = 0.1;
constexpr double kMaxLineIntervalS = 300;

std::string format_time_left(double elapsed_s, double work_ratio) {
  if (!(work_ratio > 0)) return "time left not known yet";
  const double left_s = std::ceil(elapsed_s * std::max(1 / work_ratio - 1, 0.0));
  if (left_s < 120) return fmt::format("about {:.0f} s left", left_s);
  const double left_min = std::floor(left_s / 60);
  if (left_s < 7200) return fmt::format("about {:.0f} min left", left_min);
  return fmt::format("about {:.0f} h {:.0f} min left", std::floor(left_min / 60), std::fmod(left_min, 60));
}

}  // namespace

ProgressBar::ProgressBar(double total, std::string unit_name, double first_line_s)
    : total_(total),
      unit_name_(std::move(unit_name)),
      is_terminal_(isatty(STDERR_FILENO)),
      next_output_s_(is_terminal_ ? 0 : first_line_s) {}

ProgressBar::~ProgressBar() {
  if (is_terminal_) std::fputs("\r\033[K", stderr);
}

void ProgressBar::set_progress(double completed, std::optional<double> work_ratio) {
  completed = std::clamp(completed, 0.0, total_);
  if (!start_time_) {
    start_time_ = Clock::now();
    first_completed_ = completed;
  }
  const double elapsed_s = std::chrono::duration<double>(Clock::now() - *start_time_).count();
  if (elapsed_s < next_output_s_) return;
  next_output_s_ = elapsed_s + (is_terminal_ ? kDrawIntervalS : std::min(elapsed_s, kMaxLineIntervalS));
  const std::string text = fmt::format(
      "{:.0f} of {:.0f} {}, {}", completed, total_, unit_name_,
      format_time_left(elapsed_s, work_ratio.value_or((completed - first_completed_) / (total_ - first_completed_))));
  if (!is_terminal_) return print_diagnostic("{}\n", text);
  const std::string filled(static_cast<std::size_t>(kBarWidth * completed / total_), '#');
  print_diagnostic("\r[{:.<{}}] {}\033[K", filled, kBarWidth, text);
}

}  // namespace peerex
