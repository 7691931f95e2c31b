#include "operator/view/metrics.h"

#include <fmt/core.h>
#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <boost/algorithm/string/replace.hpp>

namespace peerex {
namespace {

using nlohmann::json;
using prometheus::MetricType;
using Labels = std::vector<prometheus::ClientMetric::Label>;

struct MetricList {
  std::vector<prometheus::MetricFamily> families;

  prometheus::ClientMetric& add_metric(const std::string& name, const char* help, MetricType type,
                                       const Labels& labels) {
    auto family = std::ranges::find(families, "peerex_" + name, &prometheus::MetricFamily::name);
    if (family == families.end()) family = families.insert(family, {"peerex_" + name, help, type});
    return family->metric.emplace_back(prometheus::ClientMetric{.label = labels});
  }

  /// Omits a null value.
  void add_gauge(const std::string& name, const char* help, const json& value, const Labels& labels = {}) {
    if (value.is_null()) return;
    add_metric(name, help, MetricType::Gauge, labels).gauge.value =
        value.is_boolean() ? value.get<bool>() : value.get<double>();
  }
};

void add_unit_metrics(MetricList& metrics, const json& unit) {
  const Labels labels{{"unit", unit["name"]}};
  metrics.add_gauge("unit_stale", "1 if no controller's status is current", unit["stale"], labels);
  metrics.add_gauge("unit_driving_controllers", "Driving controllers", unit["driving_controller_count"], labels);
  metrics.add_gauge("unit_valid_sensors", "Sensors that are not rejected", unit["valid_sensor_count"], labels);
  metrics.add_gauge("unit_firing_bridges", "Bridges that are not holding", unit["firing_bridge_count"], labels);
  metrics.add_gauge("unit_active_alarms", "Active alarms of the unit and its nodes", unit["alarm_count"], labels);
  if (unit["stale"]) return;
  const json& regulation = unit["regulation"];
  const Labels mode_labels{labels[0], {"mode", regulation["mode"]}};
  metrics.add_gauge("unit_mode", "1 for the mode in force", true,
                    {labels[0], mode_labels[1], {"requested_mode", unit["setpoint"]["mode"]}});
  metrics.add_gauge("unit_setpoint_pu", "Setpoint in force", regulation["target"], mode_labels);
  metrics.add_gauge("unit_regulated_value", "Measurement of the mode in force", regulation["measured"], mode_labels);
  for (const auto& [name, value] : unit["measurement"].items())
    metrics.add_gauge("unit_" + name, "Median of the unit's sensors", value, labels);
}

void add_lan_metrics(MetricList& metrics, const json& lan) {
  const Labels labels{{"lan", lan["name"]}};
  const auto to_base_unit = [](const json& time_us) {
    return time_us.is_null() ? json() : json(double{time_us} / 1e6);
  };
  metrics.add_gauge("control_latency_max_seconds", "Largest control latency of the run",
                    to_base_unit(lan["max_control_latency_us"]), labels);
  metrics.add_gauge("control_latency_recent_seconds", "Largest control latency in the last sample",
                    to_base_unit(lan["recent_control_latency_us"]), labels);
  for (const json& port : lan["ports"]) {
    const prometheus::ClientMetric::Label port_label{"port", port["name"]};
    metrics.add_metric("port_dropped_frames_total", "Dropped frames", MetricType::Counter, {labels[0], port_label})
        .counter.value = port["drop_count"];
    for (const auto& [traffic_class, load_mbit_s] : port["load_mbit_s"].items()) {
      metrics.add_gauge("port_load_bytes_per_second", "Load in the last sample", load_mbit_s.get<double>() * 1e6 / 8,
                        {labels[0], port_label, {"class", traffic_class}});
    }
  }
}

void add_setpoint_metrics(MetricList& metrics, const SetpointStatistics& statistics) {
  for (std::size_t result = 0; result < statistics.result_counts.size(); ++result) {
    const Labels labels{{"result", std::string(get_name(static_cast<SetpointResult>(result)))}};
    metrics.add_metric("setpoint_requests_total", "Setpoint requests of all protocols", MetricType::Counter, labels)
        .counter.value = static_cast<double>(statistics.result_counts[result]);
  }
  auto& histogram =
      metrics.add_metric("setpoint_latency_seconds", "Plant time to acknowledge", MetricType::Histogram, {}).histogram;
  histogram.sample_count = statistics.result_counts[static_cast<std::size_t>(SetpointResult::kAcknowledged)];
  histogram.sample_sum = to_seconds(statistics.total_latency_ns);
  for (std::size_t index = 0; index < statistics.latency_counts.size(); ++index)
    histogram.bucket.push_back({statistics.latency_counts[index], SetpointStatistics::kLatencyLimitsMs[index] / 1e3});
}

}  // namespace

void SetpointStatistics::add_result(SetpointResult result, TimeNs latency_ns) {
  ++result_counts[static_cast<std::size_t>(result)];
  if (result != SetpointResult::kAcknowledged) return;
  total_latency_ns += latency_ns;
  for (std::size_t index = 0; index < latency_counts.size(); ++index)
    latency_counts[index] += latency_ns <= kLatencyLimitsMs[index] * kMillisecond;
}

std::string format_prometheus_metrics(const json& status, const json& network, const SetpointStatistics& setpoints) {
  MetricList metrics;
  metrics.add_gauge("plant_time_seconds", "Plant time of this run", status["plant_ms"].get<double>() / 1e3);
  metrics.add_gauge("speed_ratio", "Plant seconds per wall second", status["speed"]);
  metrics.add_gauge("active_alarms", "Active alarms in the plant", status["alarm_count"]);
  metrics.add_gauge("alarms_stale", "1 if active alarms or the counts of nodes can be incomplete",
                    status["alarms_stale"]);
  for (const auto& [alarm, count] : status["alarm_counts"].items())
    metrics.add_gauge("alarm_conditions", "Active alarms of one type", count, {{"alarm", alarm}});
  for (const json& node : status["station_nodes"])
    metrics.add_gauge("node_stale", "1 if a gateway or archive is silent", node["stale"], {{"node", node["name"]}});
  for (const json& unit : status["units"]) add_unit_metrics(metrics, unit);
  if (!network.is_null()) {
    metrics.add_gauge("control_deadline_seconds", "Control deadline", network["deadline_us"].get<double>() / 1e6);
    for (const json& lan : network["lans"]) add_lan_metrics(metrics, lan);
  }
  add_setpoint_metrics(metrics, setpoints);
  std::string text = prometheus::TextSerializer().Serialize(metrics.families);
  // The library prints 16 digits, which gives 0.009 the label "0.008999999999999999".
  for (const int limit_ms : SetpointStatistics::kLatencyLimitsMs)
    boost::replace_first(text, fmt::format("le=\"{:.16}\"", limit_ms / 1e3), fmt::format("le=\"{}\"", limit_ms / 1e3));
  return text;
}

}  // namespace peerex
