#include "history/run_details.h"

#include <nlohmann/json.hpp>
#include <vector>

#include "core/parallel_tasks.h"
#include "history/evidence_error.h"

namespace peerex {
namespace {

constexpr std::array<const char*, kLanCount> kLanKeys{"a", "b"};
/// The summary and the member's end, and each LAN's key and value.
constexpr std::size_t kLineCount = 2 + 2 * kLanCount;

std::string format_line(const nlohmann::json& value) {
  return value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

RunDetails divide_details(nlohmann::json details, int job_count) {
  RunDetails parts;
  if (details.contains("network")) {
    std::array<nlohmann::json, kLanCount> lans;
    for (std::size_t lan = 0; lan < kLanCount; ++lan) lans[lan] = std::move(details["network"][kLanKeys[lan]]);
    details.erase("network");
    // Freeing the values takes longer than formatting them, so the tasks do that too.
    run_parallel_tasks(kLanCount, job_count,
                       [&](std::size_t lan) { parts.lans[lan] = format_line(std::exchange(lans[lan], nullptr)); });
  }
  parts.summary = format_line(details);
  return parts;
}

}  // namespace

std::string append_network_member(std::string object_text, const RunDetails& details) {
  if (details.lans[0].empty()) return object_text + "\n";
  object_text.erase(object_text.find_last_not_of('\n', object_text.size() - 2) + 1);
  return fmt::format("{}{}\n \"network\": {{\"a\":\n{}\n , \"b\":\n{}\n}}}}\n", object_text,
                     object_text == "{" ? ' ' : ',', details.lans[0], details.lans[1]);
}

std::string format_run_details(nlohmann::json details, int job_count) {
  const RunDetails parts = divide_details(std::move(details), job_count);
  return append_network_member(parts.summary, parts);
}

RunDetails split_run_details(std::string_view text) try {
  std::vector<std::string_view> lines;
  for (std::string_view rest = text; !rest.empty() && lines.size() <= kLineCount;) {
    lines.push_back(rest.substr(0, rest.find('\n')));
    rest.remove_prefix(std::min(lines.back().size() + 1, rest.size()));
  }
  if (lines.size() != kLineCount) return divide_details(nlohmann::json::parse(text), 1);
  return {std::string(lines[0].substr(0, lines[0].size() - 1)) + "}", {std::string(lines[2]), std::string(lines[4])}};
} catch (const nlohmann::json::exception& error) {
  throw EvidenceError("details.json: {}", error.what());
}

}  // namespace peerex
