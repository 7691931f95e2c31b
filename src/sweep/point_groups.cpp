#include "sweep/point_groups.h"

#include <fmt/core.h>

#include "batch/job_memory.h"
#include "core/error.h"
#include "history/checksum.h"
#include "simulator/runner/memory_run.h"

namespace peerex {
namespace {

using Outlines = std::vector<const PointOutline*>;

/// Returns what the simulator reads of an event at its start; see SimulationOptions::is_event_postponed.
std::string format_event_setup(const Event& event, const PlantConfig& plant) {
  if (!event.failed_requests.empty()) return format_event(event, plant);
  if (event.request_id.empty()) return event.after_acknowledgement.empty() ? "" : event.after_acknowledgement + '\0';
  return fmt::format("{1}{0}{2}{0}{3}{0}", '\0', event.after_acknowledgement, event.request_id, event.target);
}

std::vector<bool> find_postponed_events(const Outlines& outlines) {
  std::size_t event_count = 0;
  for (const PointOutline* outline : outlines) event_count = std::max(event_count, outline->events.size());
  std::vector<bool> is_postponed(event_count);
  const std::vector<PointOutline::EventOutline>& first_events = outlines.front()->events;
  bool has_postponed_grid_event = false;
  for (std::size_t index = 0; index < event_count; ++index) {
    const auto is_different = [&](const PointOutline* outline) {
      return index >= outline->events.size() || outline->events[index].checksum != first_events[index].checksum;
    };
    const bool is_grid_event = std::ranges::any_of(outlines, [&](const PointOutline* outline) {
      return index < outline->events.size() && outline->events[index].is_grid_event;
    });
    // The physics orders simultaneous events as it was given them.
    is_postponed[index] = (is_grid_event && has_postponed_grid_event) || std::ranges::any_of(outlines, is_different);
    has_postponed_grid_event |= is_grid_event && is_postponed[index];
  }
  return is_postponed;
}

void add_groups(const Outlines& outlines, std::vector<PointGroup>& groups) {
  PointGroup group{.is_event_postponed = find_postponed_events(outlines)};
  for (const PointOutline* outline : outlines) {
    TimeNs divergence_ns = outline->duration_ns;
    for (std::size_t index = 0; index < outline->events.size(); ++index) {
      if (group.is_event_postponed[index]) divergence_ns = std::min(divergence_ns, outline->events[index].earliest_ns);
    }
    if (outlines.size() == 1 || divergence_ns < kEventLeadCycleCount * outline->cycle_ns) {
      groups.push_back(make_single_group(*outline));
    } else {
      group.members.push_back({outline->point, divergence_ns, outline->checksum});
    }
  }
  std::ranges::stable_sort(group.members, {}, &PointGroup::Member::divergence_ns);
  if (!group.members.empty()) groups.push_back(std::move(group));
}

}  // namespace

PointOutline outline_point(int point, const Scenario& scenario) {
  PointOutline outline{.point = point,
                       .checksum = compute_checksum_text(format_scenario(scenario)),
                       .cycle_ns = from_us(scenario.plant.timing.cycle_us),
                       .duration_ns = scenario.duration_ns,
                       .layout = scenario.plant.layout,
                       .run_bytes = estimate_run_bytes(scenario),
                       .has_plugin = std::ranges::any_of(scenario.plant.units, [](const UnitConfig& unit) {
                         return !unit.regulator.plugin.empty();
                       })};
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

Scenario load_member(const SweepPlan& plan, const PointGroup::Member& member) {
  Scenario scenario = plan.load_point(member.point);
  if (compute_checksum_text(format_scenario(scenario)) != member.checksum)
    throw InputError("{} or a file that it names changed during the sweep", plan.scenario_path.string());
  return scenario;
}

PointGroup make_single_group(const PointOutline& outline, int thread_count) {
  return {.members = {{outline.point, 0, outline.checksum}}, .thread_count = thread_count, .is_single = true};
}

std::vector<PointGroup> group_points(std::span<const PointOutline> outlines, int thread_count) {
  std::vector<PointGroup> groups;
  std::map<std::string_view, Outlines> outlines_by_setup;
  for (const PointOutline& outline : outlines) {
    if (const int used_count = count_run_threads(outline.layout, thread_count); used_count > 1 || outline.has_plugin) {
      groups.push_back(make_single_group(outline, used_count));
    } else {
      outlines_by_setup[outline.setup_checksum].push_back(&outline);
    }
  }
  for (const auto& [checksum, similar_outlines] : outlines_by_setup) add_groups(similar_outlines, groups);
  std::ranges::sort(groups, {}, [](const PointGroup& group) { return group.members.front().point; });
  return groups;
}

}  // namespace peerex
