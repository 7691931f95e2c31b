#include "operator/runner/cycle_marker.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <fnmatch.h>

#include <charconv>
#include <map>

#include "nodes/archive/catalog.h"
#include "nodes/sensor/recorder.h"
#include "operator/plant/durable_files.h"

namespace peerex {
namespace {

/// Returns the files in `directory` for which get_cycle_text(path) is a number. With `is_redundant`, a medium error
/// only ends the list.
std::map<Cycle, std::filesystem::path> list_files_by_cycle(const std::filesystem::path& directory, bool is_redundant,
                                                           auto get_cycle_text) {
  std::map<Cycle, std::filesystem::path> files;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error); entry != end(entry); entry.increment(error)) {
    const std::string text = get_cycle_text(entry->path());
    Cycle cycle = 0;
    const auto result = std::from_chars(text.data(), text.data() + text.size(), cycle);
    if (result.ec == std::errc() && *result.ptr == '\0') files[cycle] = *entry;
  }
  if (error && error != std::errc::no_such_file_or_directory && error != std::errc::not_a_directory &&
      !(is_redundant && is_medium_error(std::system_error(error))))
    throw std::filesystem::filesystem_error("cannot list the directory", directory, error);
  return files;
}

std::map<Cycle, std::filesystem::path> list_markers(const PlantDirectory& directory) {
  return list_files_by_cycle(directory.get_state_directory(), false, [](const std::filesystem::path& path) {
    const std::string name = path.filename();
    return name.starts_with(kCycleMarkerPrefix) ? name.substr(kCycleMarkerPrefix.size()) : "";
  });
}

Cycle find_last_indexed_cycle(const std::filesystem::path& index_path, const Layout& layout) {
  Cycle cycle = 0;
  for (const CatalogEntry& entry : decode_entries(try_read_redundant_file(index_path).value_or(""), layout))
    cycle = std::max(cycle, entry.key.trigger_cycle);
  return cycle;
}

/// Returns the highest trigger cycle in a node's record files, index and spools, or 0.
Cycle find_last_trigger_cycle(const std::filesystem::path& node_directory, const Layout& layout) {
  Cycle cycle = find_last_indexed_cycle(node_directory / kIndexPath, layout);
  for (const char* name : {"records", "partial"}) {
    const auto files = list_files_by_cycle(node_directory / name, true, [](const std::filesystem::path& path) {
      const std::string stem = path.stem();
      // Other files, such as an operator's notes with a date in their name, must not move the calendar.
      const bool is_record = fnmatch("u[0-9]*_s[0-9]*_*", stem.c_str(), 0) == 0 && std::ranges::count(stem, '_') == 2;
      return is_record ? stem.substr(stem.rfind('_') + 1) : "";
    });
    if (!files.empty()) cycle = std::max(cycle, files.rbegin()->first);
  }
  for (std::size_t slot_index = 0; slot_index < kCaptureSlotCount; ++slot_index) {
    const std::string content = try_read_redundant_file(node_directory / get_spool_name(slot_index)).value_or("");
    if (const auto spool = decode_spool(std::as_bytes(std::span(content))))
      cycle = std::max(cycle, spool->info.trigger_cycle);
  }
  return cycle;
}

}  // namespace

Cycle read_marked_cycle_limit(const PlantDirectory& directory, const PlantConfig& plant) {
  if (const auto markers = list_markers(directory); !markers.empty()) return markers.rbegin()->first;
  const Layout widest_layout = get_widest_layout(plant.layout);
  Cycle cycle = find_last_indexed_cycle(directory.get_unarchived_index_path(), widest_layout);
  for (int node = 0; node < plant.layout.get_node_count(); ++node)
    cycle = std::max(cycle, find_last_trigger_cycle(directory.get_node_directory(plant.layout, node), widest_layout));
  return cycle == 0 ? 0 : cycle + get_trigger_holdoff_cycles(plant);
}

void mark_cycle_limit(const PlantDirectory& directory, Cycle cycle_limit) try {
  std::ignore = open_file(directory.get_state_directory() / fmt::format("{}{}", kCycleMarkerPrefix, cycle_limit),
                          O_WRONLY | O_CREAT);
  for (const auto& [cycle, path] : list_markers(directory)) {
    if (cycle != cycle_limit) remove(path);
  }
} catch (const std::system_error&) {
  // plant.json or the replicated log has the limit too, and the plant must start on a full disk.
  return;
}

}  // namespace peerex
