#include "cli/progress_bar.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>

#include "core/diagnostic.h"

namespace peerex {

ProgressBar::ProgressBar(double total, std::string unit_name)
    : total_(total), unit_name_(std::move(unit_name)), is_terminal_(isatty(STDERR_FILENO)) {}

ProgressBar::~ProgressBar() {
  if (is_terminal_) std::fputs("\r\033[K", stderr);
}

void ProgressBar::set_progress(double completed, std::string_view suffix) {
  constexpr int kWidth = 24;
  if (!is_terminal_ || std::chrono::steady_clock::now() < next_draw_time_) return;
  next_draw_time_ = std::chrono::steady_clock::now() + std::chrono::milliseconds(100);
  completed = std::clamp(completed, 0.0, total_);
  const std::string filled(static_cast<std::size_t>(kWidth * completed / total_), '#');
  print_diagnostic("\r[{:.<{}}] {:.0f} of {:.0f} {}{}\033[K", filled, kWidth, completed, total_, unit_name_, suffix);
}

}  // namespace peerex
