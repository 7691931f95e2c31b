#include "batch/run_groups.h"

#include <fmt/core.h>

#include "batch/job_memory.h"
#include "core/error.h"
#include "core/parallel_tasks.h"
#include "history/checksum.h"
#include "plugin/library.h"
#include "simulator/runner/memory_run.h"

namespace peerex {
namespace {

std::string compute_scenario_checksum(const Scenario& scenario) {
  return compute_checksum_text(replace_plugin_paths(format_scenario(scenario)));
}

using Outlines = std::vector<const RunOutline*>;

/// Returns what the simulator reads of an event at its start; see SimulationOptions::is_event_postponed.
std::string format_event_setup(const Event& event, const PlantConfig& plant) {
  if (!event.failed_requests.empty()) return format_event(event, plant);
  if (event.request_id.empty()) return event.after_acknowledgement.empty() ? "" : event.after_acknowledgement + '\0';
  return fmt::format("{1}{0}{2}{0}{3}{0}", '\0', event.after_acknowledgement, event.request_id, event.target);
}

std::vector<bool> find_postponed_events(const Outlines& outlines) {
  std::size_t event_count = 0;
  for (const RunOutline* outline : outlines) event_count = std::max(event_count, outline->events.size());
  std::vector<bool> is_postponed(event_count);
  const std::vector<RunOutline::EventOutline>& first_events = outlines.front()->events;
  bool has_postponed_grid_event = false;
  for (std::size_t index = 0; index < event_count; ++index) {
    const auto is_different = [&](const RunOutline* outline) {
      return index >= outline->events.size() || outline->events[index].checksum != first_events[index].checksum;
    };
    const bool is_grid_event = std::ranges::any_of(outlines, [&](const RunOutline* outline) {
      return index < outline->events.size() && outline->events[index].is_grid_event;
    });
    // The physics orders simultaneous events as it was given them.
    is_postponed[index] = (is_grid_event && has_postponed_grid_event) || std::ranges::any_of(outlines, is_different);
    has_postponed_grid_event |= is_grid_event && is_postponed[index];
  }
  return is_postponed;
}

void add_groups(const Outlines& outlines, std::vector<RunGroup>& groups) {
  RunGroup group{.is_event_postponed = find_postponed_events(outlines)};
  for (const RunOutline* outline : outlines) {
    TimeNs divergence_ns = outline->duration_ns;
    for (std::size_t index = 0; index < outline->events.size(); ++index) {
      if (group.is_event_postponed[index]) divergence_ns = std::min(divergence_ns, outline->events[index].earliest_ns);
    }
    if (outlines.size() == 1 || divergence_ns < kEventLeadCycleCount * outline->cycle_ns) {
      groups.push_back(make_single_group(outline->task, outline->checksum));
    } else {
      group.members.push_back({outline->task, divergence_ns, outline->checksum});
    }
  }
  std::ranges::stable_sort(group.members, {}, &RunGroup::Member::divergence_ns);
  if (!group.members.empty()) groups.push_back(std::move(group));
}

}  // namespace

RunOutline outline_run(int task, const Scenario& scenario) {
  RunOutline outline{.task = task,
                     .checksum = compute_scenario_checksum(scenario),
                     .cycle_ns = from_us(scenario.plant.timing.cycle_us),
                     .duration_ns = scenario.duration_ns,
                     .layout = scenario.plant.layout,
                     .run_bytes = estimate_run_bytes(scenario),
                     .can_fork = list_plugins(scenario.plant).empty() && !is_whole_cascade(scenario)};
  // An event that waits for a request cannot start before the first request that waits for nothing.
  TimeNs first_request_ns = scenario.duration_ns;
  for (const Event& event : scenario.events) {
    if (!event.request_id.empty() && event.after_acknowledgement.empty())
      first_request_ns = std::min(first_request_ns, event.start_ns);
  }
  Scenario settings = scenario;
  settings.events.clear();
  std::string setup_text = format_scenario(settings);
  for (const Event& event : scenario.events) {
    const std::string text = format_event(event, scenario.plant);
    outline.events.push_back({compute_block_checksum(std::as_bytes(std::span(text))),
                              event.after_acknowledgement.empty() ? event.start_ns : first_request_ns,
                              is_grid_event(event.type)});
    setup_text += format_event_setup(event, scenario.plant);
  }
  outline.setup_checksum = compute_checksum_text(setup_text);
  return outline;
}

std::vector<RunOutline> RunSource::outline_runs(std::span<const int> tasks, int job_count) const {
  std::vector<RunOutline> outlines(tasks.size());
  const auto load_outline = [&](std::size_t index, bool loads_plugins) {
    if (outlines[index].checksum.empty())
      outlines[index] = outline_run(tasks[index], load_scenario(tasks[index], loads_plugins));
  };
  // Threads stop at a task that is invalid or has a new plug-in, which only a single thread may load.
  std::atomic<bool> has_stopped = false;
  run_parallel_tasks(tasks.size(), job_count, [&](std::size_t index) {
    try {
      if (!has_stopped) load_outline(index, false);
    } catch (const InputError&) {
      has_stopped = true;
    }
  });
  for (std::size_t index = 0; index < tasks.size(); ++index) load_outline(index, true);
  return outlines;
}

Scenario RunSource::load_unchanged_scenario(int task, const std::string& checksum) const {
  Scenario scenario = load_scenario(task, true);
  if (compute_scenario_checksum(scenario) != checksum)
    throw InputError("{} or a file that it names changed during the {}", scenario_path.string(), describe_kind(kind));
  return scenario;
}

RunGroup make_single_group(int task, const std::string& checksum, int thread_count) {
  return {.members = {{task, 0, checksum}}, .thread_count = thread_count, .is_single = true};
}

std::vector<RunGroup> group_runs(std::span<const RunOutline> outlines, int thread_count) {
  std::vector<RunGroup> groups;
  std::map<std::string_view, Outlines> outlines_by_setup;
  for (const RunOutline& outline : outlines) {
    if (const int used_count = count_run_threads(outline.layout, thread_count); used_count > 1 || !outline.can_fork) {
      groups.push_back(make_single_group(outline.task, outline.checksum, used_count));
    } else {
      outlines_by_setup[outline.setup_checksum].push_back(&outline);
    }
  }
  for (const auto& [checksum, similar_outlines] : outlines_by_setup) add_groups(similar_outlines, groups);
  std::ranges::sort(groups, {}, [](const RunGroup& group) { return group.members.front().task; });
  return groups;
}

}  // namespace peerex
