#include "report/machine_report.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "config/ratings.h"
#include "core/parallel_tasks.h"
#include "report/buckets.h"
#include "report/bus_voltage.h"

namespace peerex {
namespace {

struct Extremes {
  double minimum = HUGE_VAL;
  double maximum = -HUGE_VAL;

  void add_value(double value) {
    minimum = std::min(minimum, value);
    maximum = std::max(maximum, value);
  }
};

/// In pu.
struct MachineSummary {
  std::array<Extremes, kTerminalQuantityCount> extremes;
  TerminalValues final_values{};

  void add_row(const MachineObservation& row) {
    final_values = compute_terminal_values_pu(row.voltage_pu, row.active_power_pu, row.reactive_power_pu);
    for (std::size_t index = 0; index < extremes.size(); ++index) extremes[index].add_value(final_values[index]);
  }
};

/// One unit's mean active and reactive power in each bucket.
using BucketPowers = std::array<std::vector<double>, 2>;

MachineSummary summarise_machine(const StoredRun& run, int unit, const Buckets& buckets, BucketPowers& powers_pu) {
  MachineSummary summary;
  std::vector<double> row_counts(buckets.get_count());
  powers_pu.fill(row_counts);
  visit_rows<MachineObservation>(run.get_history(), unit, run.get_window(), [&](TimeNs time_ns, const auto& row) {
    summary.add_row(row);
    const std::size_t bucket = buckets.get_index(time_ns);
    ++row_counts[bucket];
    powers_pu[0][bucket] += row.active_power_pu;
    powers_pu[1][bucket] += row.reactive_power_pu;
  });
  for (std::vector<double>& sums : powers_pu) std::ranges::transform(sums, row_counts, sums.begin(), std::divides());
  return summary;
}

void add_power_charts(const PlantConfig& plant, const Buckets& buckets, std::span<const BucketPowers> powers_pu,
                      HtmlPage& page) {
  const bool has_ratings = plant.units.front().generator.rating_mva > 0;
  for (std::size_t index = 0;
       const auto& [name, unit_name] : {std::pair("active power", "MW"), {"reactive power", "Mvar"}}) {
    std::vector<double> sums(buckets.get_count());
    for (std::size_t unit = 0; unit < powers_pu.size(); ++unit) {
      const double weight = has_ratings ? plant.units[unit].generator.rating_mva : 1.0 / plant.layout.unit_count;
      for (std::size_t bucket = 0; bucket < sums.size(); ++bucket)
        sums[bucket] += weight * powers_pu[unit][index][bucket];
    }
    page.add_chart({.title = fmt::format("The station's {}", name),
                    .y_label = has_ratings ? unit_name : "pu",
                    .x_values = buckets.make_centres_ms(),
                    .series = {{"mean", std::move(sums)}}});
    ++index;
  }
}

/// Returns a chart with the lowest and the highest value of each bucket.
Chart make_range_chart(std::string title, std::string unit, const Buckets& buckets,
                       std::span<const Extremes> extremes) {
  Chart chart{.title = std::move(title),
              .y_label = std::move(unit),
              .x_values = buckets.make_centres_ms(),
              .series = {{"highest"}, {"lowest", {}, true}}};
  for (const auto& [minimum, maximum] : extremes) {
    chart.series[0].values.push_back(minimum <= maximum ? maximum : NAN);
    chart.series[1].values.push_back(minimum <= maximum ? minimum : NAN);
  }
  return chart;
}

void add_grid_charts(const StoredRun& run, const Buckets& buckets, HtmlPage& page) {
  std::vector<Extremes> voltages_pu(buckets.get_count());
  std::vector<Extremes> frequencies_hz(buckets.get_count());
  BusVoltageReader bus(run, 0, run.get_window());
  GridSourceCursor grid(run.get_scenario());
  visit_rows<MachineObservation>(run.get_history(), 0, run.get_window(), [&](TimeNs time_ns, const auto& row) {
    const std::size_t bucket = buckets.get_index(time_ns);
    if (const auto voltage_pu = bus.read_voltage_pu(time_ns, row)) voltages_pu[bucket].add_value(*voltage_pu);
    frequencies_hz[bucket].add_value(run.get_plant().frequency_hz * (1 + grid.read_source(time_ns).speed_deviation_pu));
  });
  page.add_chart(make_range_chart("High-voltage bus", "pu", buckets, voltages_pu));
  if (run.get_plant().grid.initial_speed_deviation_pu)
    page.add_chart(make_range_chart("Grid frequency", "Hz", buckets, frequencies_hz));
}

std::vector<TableCell> make_machine_row(UnitId unit, const UnitConfig& config, const MachineSummary& summary) {
  std::vector<std::string_view> models{get_name(config.generator.model), get_name(config.regulator.model)};
  if (config.regulator.stabiliser.enabled) models.push_back(get_name(config.regulator.stabiliser.model));
  if (config.governor.enabled) models.emplace_back("HYGOV");
  std::vector<std::string> ratings;
  if (config.generator.rating_mva > 0) ratings.push_back(fmt::format("{:g} MVA", config.generator.rating_mva));
  if (config.generator.rated_voltage_kv > 0)
    ratings.push_back(fmt::format("{:g} kV", config.generator.rated_voltage_kv));
  std::vector<TableCell> row{get_unit_name(unit), fmt::to_string(fmt::join(models, ", ")),
                             fmt::to_string(fmt::join(ratings, ", "))};
  for (std::size_t index = 0; const TerminalQuantity& quantity : list_terminal_quantities(config.generator)) {
    const auto [minimum_pu, maximum_pu] = summary.extremes[index++];
    const double base = quantity.base > 0 ? quantity.base : 1;
    // About four digits of the rating.
    const int decimal_count = std::max(3 - static_cast<int>(std::floor(std::log10(base))), 0);
    row.emplace_back(fmt::format("{0:.{2}f} to {1:.{2}f} {3}", minimum_pu * base, maximum_pu * base, decimal_count,
                                 quantity.base > 0 ? quantity.unit : "pu"));
  }
  return row;
}

bool has_rating(const UnitConfig& unit) { return unit.generator.rating_mva > 0 || unit.generator.rated_voltage_kv > 0; }

}  // namespace

void add_machine_members(const StoredRun& run, nlohmann::ordered_json& report) {
  for (int unit = 0; unit < run.get_layout().unit_count; ++unit) {
    const UnitConfig& config = run.get_plant().units[unit];
    if (!has_rating(config)) continue;
    MachineSummary summary;
    visit_rows<MachineObservation>(run.get_history(), unit, run.get_window(),
                                   [&](TimeNs, const auto& row) { summary.add_row(row); });
    nlohmann::ordered_json& terminal = report["units"][get_unit_name(unit)]["terminal"];
    const auto quantities = list_terminal_quantities(config.generator);
    for (std::size_t index = 0; index < quantities.size(); ++index) {
      const double base = quantities[index].base;
      if (base == 0) continue;
      terminal[quantities[index].key] = {{"base", base},
                                         {"min", base * summary.extremes[index].minimum},
                                         {"max", base * summary.extremes[index].maximum},
                                         {"final", base * summary.final_values[index]}};
    }
  }
}

void add_machine_section(const StoredRun& run, int job_count, HtmlPage& page) {
  const PlantConfig& plant = run.get_plant();
  const auto is_detailed = [](const UnitConfig& unit) { return has_rating(unit) || unit.governor.enabled; };
  if (!run.get_scenario().grid_profile && std::ranges::none_of(plant.units, is_detailed)) return;
  const Buckets buckets(run, run.get_window(), 2 * kBucketCount);
  std::vector<BucketPowers> powers_pu(plant.units.size());
  PageTable table{{"Unit", "Models", "Rating"}, std::vector<std::vector<TableCell>>(plant.units.size())};
  for (const TerminalQuantity& quantity : list_terminal_quantities({})) table.headings.emplace_back(quantity.title);
  run_parallel_tasks(plant.units.size(), job_count, [&](std::size_t unit) {
    table.rows[unit] = make_machine_row(unit, plant.units[unit],
                                        summarise_machine(run, static_cast<int>(unit), buckets, powers_pu[unit]));
  });
  page.add_heading("Machines and grid");
  add_grid_charts(run, buckets, page);
  add_power_charts(plant, buckets, powers_pu, page);
  page.add_paragraph("The lowest and highest values at each machine's terminal.");
  page.add_table(table);
}

}  // namespace peerex
