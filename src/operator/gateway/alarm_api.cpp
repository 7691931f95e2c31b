#include "operator/gateway/alarm_api.h"

#include <fmt/format.h>

#include "core/error.h"
#include "operator/gateway/audit_reports.h"
#include "operator/gateway/worker_thread.h"
#include "operator/view/alarm_documents.h"
#include "operator/view/resume_clock.h"

namespace peerex {
namespace {

using nlohmann::json;

constexpr std::size_t kMaxCachedLogCount = 32;
constexpr std::size_t kMaxSearchBytes = 100;

/// A copy of the gateway's alarms, and the texts that have been built from it. All requests that wait when the copy is
/// taken share it, and so do later ones until the alarms change. So no number of clients multiplies the work.
class AlarmSnapshot {
 public:
  /// Makes the copy at least as new as `min_time`.
  Awaitable<void> update(FrontEnd& front_end, WallTime min_time) {
    if (time_ >= min_time) co_return;
    const WallTime start_time = std::chrono::steady_clock::now();
    AuditReader& reader = front_end.get_audit_reader();
    const bool has_acknowledgements = co_await reader.update_state();
    const PlantModel& model = front_end.get_model();
    plant_ = &model.get_plant();
    time_ = start_time;
    is_log_stale_ = model.is_alarm_log_stale() || !has_acknowledgements;
    are_alarms_stale_ = model.are_alarms_stale();
    if (!rows_.valid() || arrival_count_ != model.get_alarm_log().get_arrival_count()) {
      arrival_count_ = model.get_alarm_log().get_arrival_count();
      rows_ = model.share_alarm_rows();
      log_texts_.clear();
      states_text_.clear();
    }
    if (std::exchange(audit_state_, reader.get_state()) != reader.get_state()) states_text_.clear();
    if (active_alarms_ != model.get_alarms()) {
      active_alarms_ = model.get_alarms();
      states_text_.clear();
    }
  }

  /// Builds the missing parts in a worker thread.
  Awaitable<std::string> format_document(AlarmLogQuery query) {
    if (log_texts_.size() == kMaxCachedLogCount && !log_texts_.contains(query)) log_texts_.clear();
    std::string& log_text = log_texts_[query];
    const std::function<void()> build_texts = [&] {
      if (states_text_.empty())
        states_text_ = format_json(describe_alarm_states(*plant_, active_alarms_, find_unacknowledged_alarms()));
      if (log_text.empty()) log_text = format_json(describe_alarm_log(*plant_, rows_.get(), query));
    };
    if (states_text_.empty() || log_text.empty()) co_await run_in_worker_thread(build_texts);
    const std::string log_object = fmt::format(R"({{"log":{},"stale":{},"active_stale":{}}})", log_text, is_log_stale(),
                                               are_alarms_stale_ || has_expired());
    co_return join_json_objects(states_text_, log_object) + '\n';
  }

  /// O(size of the log).
  [[nodiscard]] std::map<AlarmKey, UnacknowledgedAlarm> find_unacknowledged_alarms() const {
    return peerex::find_unacknowledged_alarms(*plant_, rows_.get(), active_alarms_,
                                              audit_state_->get_acknowledgements());
  }
  [[nodiscard]] bool is_active(const AlarmKey& key) const { return active_alarms_.contains(key); }
  [[nodiscard]] bool is_log_stale() const { return is_log_stale_ || has_expired(); }

 private:
  /// The copy becomes stale as the model's view does, even if the model has a newer view by now.
  [[nodiscard]] bool has_expired() const {
    return get_resume_time() > time_ || std::chrono::steady_clock::now() > time_ + PlantModel::kMaxViewAge;
  }

  const PlantConfig* plant_ = nullptr;
  WallTime time_;
  bool is_log_stale_ = true;
  bool are_alarms_stale_ = true;
  std::uint64_t arrival_count_ = 0;
  std::shared_future<std::vector<AlarmRow>> rows_;
  std::shared_ptr<const AuditState> audit_state_;
  ActiveAlarms active_alarms_;
  /// Empty until they are built.
  std::string states_text_;
  std::map<AlarmLogQuery, std::string> log_texts_;
};

/// The mutex guards the snapshot, and limits an event loop to one worker thread for alarms.
thread_local CoroutineMutex alarm_mutex;
thread_local AlarmSnapshot alarm_snapshot;

template <typename Enum>
Enum parse_choice(std::string_view key, const std::string& name) {
  if (const std::optional<Enum> value = parse_enum<Enum>(name)) return *value;
  throw InputError("{}: expected one of {}, got \"{}\"", key, fmt::join(get_enum_names(Enum{}), ", "), name);
}

AlarmLogQuery parse_log_query(const HttpCall& call) {
  AlarmLogQuery query;
  for (const auto& [key, value] : call.target.parse_query({"log", "priority", "unit", "search"})) {
    if (key == "log") query.form = parse_choice<AlarmLogForm>(key, value);
    if (key == "priority") query.min_priority = parse_choice<AlarmPriority>(key, value);
    if (key == "unit") query.unit_name = get_unit_name(find_unit(call.front_end, value));
    if (key == "search") query.search_text = value;
  }
  if (query.search_text.size() > kMaxSearchBytes)
    throw InputError("search: expected at most {} bytes", kMaxSearchBytes);
  return query;
}

void validate_subject_name(const PlantConfig& plant, const std::string& name) {
  const auto has_link = [&](const auto& lan) { return std::ranges::count(lan.devices, name, &Device::link_name) > 0; };
  if (name.empty() || (!plant.layout.find_unit(name) && !plant.layout.find_node(name) &&
                       std::ranges::none_of(plant.topology, has_link)))
    throw InputError("subject: \"{}\" is no unit, node or link of this plant", name);
}

/// The alarms that a request acknowledges.
struct AlarmSelection {
  explicit AlarmSelection(const json& body) {
    for (const auto& [key, value] : body.items()) {
      if (key == "until_unix_ms" && value.is_number()) {
        until_unix_ms = value;
      } else if (key == "run_number" && value.is_number_unsigned()) {
        run_number = value;
      } else if ((key == "active" && value.is_boolean()) ||
                 ((key == "alarm" || key == "subject") && value.is_string()) ||
                 ((key == "lan" || key == "detail") && (value.is_string() || value.is_null()))) {
        members[key] = value;
      } else {
        throw InputError(
            "\"{}\": {}: expected alarm, subject, lan or detail as a string, active as a boolean, until_unix_ms as "
            "a number, or run_number as a whole number",
            key, format_json(value));
      }
    }
    if (members.contains("alarm")) std::ignore = parse_choice<Alarm>("alarm", members["alarm"]);
  }

  /// Those that the description of a condition must have.
  json members = json::object();
  double until_unix_ms = INFINITY;
  /// Of the run in which the client has read until_unix_ms. A return to a snapshot repeats times.
  std::optional<std::uint64_t> run_number;
};

struct NewAcknowledgements {
  AcknowledgementBatches batches;
  std::size_t condition_count = 0;
  std::set<std::string> subjects;
  std::map<std::string, std::size_t> counts_by_alarm;
};

NewAcknowledgements make_acknowledgements(const PlantConfig& plant, const AlarmSnapshot& snapshot,
                                          const AlarmSelection& selection) {
  NewAcknowledgements result;
  for (const auto& [key, alarm] : snapshot.find_unacknowledged_alarms()) {
    json condition = describe_condition(plant, key);
    condition["active"] = snapshot.is_active(key);
    json selected_condition = condition;
    selected_condition.update(selection.members);
    const auto count = std::ranges::count_if(
        alarm.times, [&](AlarmTime time) { return get_unix_ms(plant, time) <= selection.until_unix_ms; });
    if (selected_condition != condition || count == 0) continue;
    result.batches.add_occurrences(format_condition_name(plant, key), alarm, count);
    ++result.condition_count;
    result.subjects.insert(condition["subject"]);
    ++result.counts_by_alarm[condition["alarm"]];
  }
  return result;
}

json make_acknowledgement_report(const HttpCall& call, const NewAcknowledgements& acknowledgements) {
  std::vector<std::string> counts;
  counts.reserve(acknowledgements.counts_by_alarm.size());
  for (const auto& [alarm, count] : acknowledgements.counts_by_alarm)
    counts.push_back(fmt::format("{} {}", count, alarm));
  json report = make_audit_report(call.front_end.get_model(), call.actor);
  report.update({{"action", "acknowledge"},
                 {"target", fmt::to_string(fmt::join(acknowledgements.subjects, " "))},
                 {"new_value", counts.empty() ? "no alarm" : fmt::to_string(fmt::join(counts, ", "))}});
  return report;
}

Awaitable<void> store_acknowledgements(const HttpCall& call, const NewAcknowledgements& acknowledgements) {
  json request;
  request["audit"] = make_acknowledgement_report(call, acknowledgements);
  for (const json& batch : acknowledgements.batches.get_patches()) {
    if (&batch == &acknowledgements.batches.get_patches().back()) request["audit"]["result"] = "applied";
    request["acknowledgements"] = batch;
    try {
      std::ignore = co_await call.front_end.call_simulator(SimulatorCommand::kAudit, request);
    } catch (const InputError&) {
      throw;
    } catch (const RefusedRequest& error) {
      if (&batch == &acknowledgements.batches.get_patches().front()) throw;
      throw UnconfirmedRequest(error.what());
    } catch (const std::runtime_error& error) {
      throw UnconfirmedRequest(error.what());
    }
  }
}

}  // namespace

Awaitable<HttpResponse> get_alarms(const HttpCall& call) {
  const AlarmLogQuery query = parse_log_query(call);
  const WallTime call_time = std::chrono::steady_clock::now();
  const std::shared_ptr<void> lock = co_await acquire_request_lock(call, alarm_mutex);
  co_await alarm_snapshot.update(call.front_end, call_time);
  std::string text = co_await alarm_snapshot.format_document(query);
  co_return make_response(std::move(text), "application/json");
}

Awaitable<HttpResponse> get_alarm_events(const HttpCall& call) {
  const std::shared_ptr<void> lock = co_await acquire_request_lock(call, alarm_mutex);
  const PlantModel& model = call.front_end.get_model();
  const std::vector<AlarmLogEntry> entries = model.get_alarm_log().list_entries();
  std::string text;
  const std::function<void()> task = [&] { text = format_alarm_events(model.get_plant(), entries); };
  co_await run_in_worker_thread(task);
  HttpResponse response = make_response(std::move(text), "text/csv; charset=utf-8");
  response.set(boost::beast::http::field::content_disposition, "attachment; filename=\"alarms.csv\"");
  co_return response;
}

Awaitable<HttpResponse> acknowledge_alarms(const HttpCall& call) {
  FrontEnd& front_end = call.front_end;
  const AlarmSelection selection(call.request.body().empty() ? json::object() : parse_body(call.request));
  const PlantConfig& plant = front_end.get_model().get_plant();
  if (selection.members.contains("subject")) validate_subject_name(plant, selection.members["subject"]);
  const auto run_number = static_cast<std::uint64_t>(front_end.get_options().run_number);
  if (run_number != 0 && selection.run_number.value_or(run_number) != run_number) {
    throw HttpError(HttpStatus::conflict,
                    "the plant has returned to a snapshot since these alarms were read; nothing was acknowledged");
  }
  check_request_age(call);
  co_await require_current_view(front_end);
  const WallTime call_time = std::chrono::steady_clock::now();
  std::shared_ptr<void> lock = co_await alarm_mutex.acquire_lock();
  // In the worker thread, the variable's name would denote another object.
  AlarmSnapshot& snapshot = alarm_snapshot;
  co_await snapshot.update(front_end, call_time);
  NewAcknowledgements acknowledgements;
  const std::function<void()> task = [&] { acknowledgements = make_acknowledgements(plant, snapshot, selection); };
  co_await run_in_worker_thread(task);
  json body;
  body["acknowledged_count"] = acknowledgements.condition_count;
  body["stale"] = snapshot.is_log_stale();
  lock.reset();
  co_await store_acknowledgements(call, acknowledgements);
  co_return make_json_response(body);
}

}  // namespace peerex
