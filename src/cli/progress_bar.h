#pragma once

#include <chrono>
#include <string>

namespace peerex {

/// Draws progress on standard error if that is a terminal, and erases it on destruction.
class ProgressBar {
 public:
  ProgressBar(double total, std::string unit_name);
  ~ProgressBar();

  void set_total(double total) { total_ = total; }
  void set_progress(double completed, std::string_view suffix = {});

 private:
  double total_;
  std::string unit_name_;
  bool is_terminal_;
  std::chrono::steady_clock::time_point next_draw_time_;
};

}  // namespace peerex
