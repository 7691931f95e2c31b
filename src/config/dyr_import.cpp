#include "config/dyr_import.h"

#include <fmt/format.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <charconv>
#include <map>
#include <set>

#include "config/dyr_records.h"
#include "config/names.h"
#include "config/scenario.h"
#include "config/table_writer.h"
#include "core/error.h"

namespace peerex {
namespace {

struct Parameter {
  std::string_view name;
  /// Empty if the plant does not model the parameter.
  std::string_view key;
  /// For a parameter without a key: the only value that the plant models, or nullopt for a limit that it ignores.
  std::optional<double> modelled_value;
};

/// The parameters in record order.
using Model = std::vector<Parameter>;

constexpr std::size_t kHeaderFieldCount = 3;
/// A ceiling VBMAX that acts only above this terminal voltage has no effect.
constexpr double kMaxTerminalVoltagePu = 1.5;

constexpr std::string_view kAddedFunctionsNotice =
    "the units have the reference plant's limiters (over- and under-excitation, V/Hz, stator current, setpoint step) "
    "and protection, which are not from the .dyr file; to compare with PSS/E, set limiters_enabled and "
    "protection_enabled to false";

/// A well-formed record with values that the plant cannot model. It concerns only its own machine.
struct UnusableMachine {
  const DyrRecord* record;
  const DyrField* field;
  std::string cause;
};

const std::map<std::string_view, Model>& get_models() {
  // clang-format off
  static const std::map<std::string_view, Model> models{
      {"GENSAL", {
          {"T'do", "tdo_p"}, {"T''do", "tdo_pp"}, {"T''qo", "tqo_pp"}, {"H", "h"}, {"D", "d"}, {"Xd", "xd"},
          {"Xq", "xq"}, {"X'd", "xd_p"}, {"X''d", "xd_pp"}, {"Xl", "xl"}, {"S(1.0)", "s10"}, {"S(1.2)", "s12"}}},
      {"ESST4B", {
          {"TR", "tr"}, {"KPR", "kpr"}, {"KIR", "kir"}, {"VRMAX", "vrmax"}, {"VRMIN", "vrmin"}, {"TA", "ta"},
          {"KPM", "", 1}, {"KIM", "", 0}, {"VMMAX"}, {"VMMIN"}, {"KG", "", 0}, {"KP", "kp"}, {"KI", "", 0},
          {"VBMAX"}, {"KC", "kc"}, {"XL", "", 0}, {"THETAP", "", 0}}},
      {"PSS2B", {
          {"ICS1", "", 1}, {"REMBUS1", "", 0}, {"ICS2", "", 3}, {"REMBUS2", "", 0}, {"M", "pss_m"}, {"N", "pss_n"},
          {"TW1", "pss_tw1"}, {"TW2", "pss_tw2"}, {"T6", "pss_t6"}, {"TW3", "pss_tw3"}, {"TW4", "pss_tw4"},
          {"T7", "pss_t7"}, {"KS2", "pss_ks2"}, {"KS3", "pss_ks3"}, {"T8", "pss_t8"}, {"T9", "pss_t9"},
          {"KS1", "pss_ks1"}, {"T1", "pss_t1"}, {"T2", "pss_t2"}, {"T3", "pss_t3"}, {"T4", "pss_t4"},
          {"T10", "pss_t10"}, {"T11", "pss_t11"}, {"VS1MAX", "pss_vsi1_max"}, {"VS1MIN", "pss_vsi1_min"},
          {"VS2MAX", "pss_vsi2_max"}, {"VS2MIN", "pss_vsi2_min"}, {"VSTMAX", "pss_vst_max"},
          {"VSTMIN", "pss_vst_min"}}}};
  // clang-format on
  return models;
}

std::string get_machine_name(const DyrRecord& record) {
  return record[0].text + ":" + (record.size() < kHeaderFieldCount ? "" : record[2].text);
}

/// Accepts Fortran's forms too: +.5 and 1.0D-2.
std::optional<double> parse_number(std::string text) {
  std::ranges::replace(text, 'D', 'E');
  double value = 0;
  const char* end = text.data() + text.size();
  const auto result = std::from_chars(text.data() + (text.starts_with('+') ? 1 : 0), end, value);
  return result == std::from_chars_result{end, std::errc()} && std::isfinite(value) ? std::optional(value)
                                                                                    : std::nullopt;
}

/// Sets the numeric field `key` of `unit`, or returns the cause for which `value` is invalid.
std::optional<std::string> assign_field(UnitConfig& unit, std::string_view key, double value) {
  std::optional<std::string> error;
  auto assign = [&]<typename Field>(std::string_view field_key, Field& field, Range range = {}) {
    if constexpr (std::is_arithmetic_v<Field>) {
      if (field_key != key) return;
      // In a plant file a negative pss_ks2 selects a derived gain, which is not what it means in a record.
      if (key == "pss_ks2") range.minimum = 0;
      if (value < range.minimum || value > range.maximum) {
        error = fmt::format("out of range; expected {} to {}", range.minimum, range.maximum);
        return;
      }
      field = static_cast<Field>(value);
      if (field != value) error = "expected an integer";
    }
  };
  auto assign_in_section = [&](std::string_view /*name*/, auto& section) { section.visit_fields(assign); };
  visit_unit_sections(unit, assign_in_section);
  return error;
}

class DyrImporter {
 public:
  DyrImporter(const std::string& text, const std::string& file_name)
      : file_name_(file_name), records_(split_dyr_records(text, file_name)) {
    for (const DyrRecord& record : records_) index_record(record);
  }

  DyrImport import_plant(const DyrImportOptions& options) {
    const std::vector<std::string> machines = select_machines(options.machines);
    for (const DyrRecord& record : records_) {
      const bool is_selected = std::ranges::count(machines, get_machine_name(record)) > 0;
      if (!is_selected && !options.machines.empty()) continue;
      if (!get_models().contains(record[1].text)) {
        add_notice(record, "not imported: the model is not supported");
      } else if (!is_selected) {
        add_notice(record, "not imported: the machine has no GENSAL record");
      }
    }
    std::string unit_sections;
    std::size_t unit_count = 0;
    std::optional<UnusableMachine> first_unusable;
    for (const std::string& machine : machines) {
      const std::size_t notice_count = notices_.size();
      try {
        unit_sections += import_unit(machine, unit_count);
        ++unit_count;
      } catch (const UnusableMachine& unusable) {
        if (!options.machines.empty()) reject(*unusable.record, *unusable.field, unusable.cause);
        if (!first_unusable) first_unusable = unusable;
        notices_.resize(notice_count);
        add_notice(*unusable.record, "the machine is not imported: " + unusable.cause);
      }
    }
    if (first_unusable) {
      if (unit_count == 0) reject(*first_unusable->record, *first_unusable->field, first_unusable->cause);
      notices_.push_back(fmt::format("only {} of {} GENSAL machines are imported", unit_count, machines.size()));
    }
    notices_.emplace_back(kAddedFunctionsNotice);

    std::string text =
        "# Imported from a PSS/E .dyr file. That format has no operating point, transformer or grid,\n"
        "# so those have the values of the reference plant until this file sets them.\n";
    for (const std::string& notice : notices_) text += "# " + notice + "\n";
    text += fmt::format(R"(
[plant]
unit_count = {}
frequency_hz = {}

[generator]
parameter_spread = 0
turbine = "constant_power"  # as in PSS/E without a governor
protection_enabled = true

[regulator]
limiters_enabled = true
)",
                        unit_count, options.frequency_hz);
    return {text + unit_sections, notices_};
  }

 private:
  [[noreturn]] void reject(const DyrRecord& record, const DyrField& field, std::string_view cause) const {
    throw InputError("{}:{}: {} of {}: {}", file_name_, field.line_number, record[1].text, get_machine_name(record),
                     cause);
  }

  void add_notice(const DyrRecord& record, std::string_view message) {
    notices_.push_back(
        fmt::format("line {}: {} of {}: {}", record[0].line_number, record[1].text, get_machine_name(record), message));
  }

  void index_record(const DyrRecord& record) {
    for (const DyrField& field : std::span(record).subspan(2)) {
      if (get_models().contains(field.text)) {
        reject(record, record[0], fmt::format("the closing '/' is missing before line {}", field.line_number));
      }
    }
    if (get_models().contains(record[1].text)) index_[{get_machine_name(record), record[1].text}].push_back(&record);
  }

  [[nodiscard]] const DyrRecord* find_record(const std::string& machine, const std::string& model) const {
    const auto entry = index_.find({machine, model});
    if (entry == index_.end()) return nullptr;
    const std::vector<const DyrRecord*>& matches = entry->second;
    if (matches.size() > 1) {
      reject(*matches[1], matches[1]->front(),
             fmt::format("duplicates the record on line {}", matches[0]->front().line_number));
    }
    return matches[0];
  }

  [[nodiscard]] std::vector<std::string> select_machines(std::vector<std::string> machines) const {
    std::vector<std::string> available_machines;
    std::set<std::string> model_names;
    for (const DyrRecord& record : records_) {
      if (record[1].text == "GENSAL") available_machines.push_back(get_machine_name(record));
      model_names.insert(record[1].text);
    }
    if (available_machines.empty()) {
      throw InputError("{}: no record has the model GENSAL, the only supported machine; found [{}]", file_name_,
                       fmt::join(model_names, ", "));
    }
    for (std::string& machine : machines) {
      boost::to_upper(machine);
      if (std::ranges::count(available_machines, machine) > 0) continue;
      throw InputError("{}: machine \"{}\" has no GENSAL record; {}", file_name_, machine,
                       suggest_choice(machine, available_machines));
    }
    if (machines.empty()) machines = available_machines;
    if (machines.size() > kMaxUnitsPerStation) {
      throw InputError("{}: {} machines exceed the limit of {} units; select some with --machine BUS:ID", file_name_,
                       machines.size(), kMaxUnitsPerStation);
    }
    return machines;
  }

  std::string import_unit(const std::string& machine, UnitId unit) {
    const std::string name = get_unit_name(unit);
    UnitConfig config = reference_unit_;
    const DyrRecord& generator = *find_record(machine, "GENSAL");
    std::string text = fmt::format("\n[unit.{}.generator]  # machine {}\n{}\n[unit.{}.regulator]\n", name, machine,
                                   import_record(generator, name, config), name);
    if (const DyrRecord* exciter = find_record(machine, "ESST4B")) {
      text += import_record(*exciter, name, config);
    } else {
      add_notice(generator, fmt::format("no ESST4B record, so {} has the reference plant's regulator", name));
    }
    if (const DyrRecord* stabiliser = find_record(machine, "PSS2B")) {
      return text + "pss_enabled = true\n" + import_record(*stabiliser, name, config);
    }
    add_notice(generator, fmt::format("no PSS2B record, so the stabiliser of {} is off", name));
    return text + "pss_enabled = false\n";
  }

  /// Applies `record` to `config`, validates the result and returns the record's keys as TOML.
  std::string import_record(const DyrRecord& record, const std::string& unit_name, UnitConfig& config) {
    const std::vector<Parameter>& parameters = get_models().at(record[1].text);
    const auto fields = std::span(record).subspan(std::min(kHeaderFieldCount, record.size()));
    if (fields.size() != parameters.size()) {
      reject(record, record[0],
             fmt::format("expected {} values after the machine id, found {} (a comma separates values)",
                         parameters.size(), fields.size()));
    }
    TableWriter writer;
    std::map<std::string_view, double> values;
    for (std::size_t index = 0; index < fields.size(); ++index) {
      const auto& [name, key, modelled_value] = parameters[index];
      std::optional<double> value = parse_number(fields[index].text);
      const auto describe_error = [&](std::string_view error) {
        return fmt::format("{} = {}: {}", parameters[index].name, fields[index].text, error);
      };
      if (!value) reject(record, fields[index], describe_error("expected a number"));
      if (const auto error = assign_field(config, key, *value))
        throw UnusableMachine{&record, &fields[index], describe_error(*error)};
      values[name] = *value;
      if (!key.empty()) writer(key, *value);
      if (modelled_value && value != modelled_value) {
        add_notice(record, fmt::format("{} = {} is not supported; {} behaves as with {}", name, *value, unit_name,
                                       *modelled_value));
      }
    }
    if (const auto error = find_parameter_error(config)) throw UnusableMachine{&record, record.data(), error->message};
    if (record[1].text == "ESST4B") list_ignored_limits(record, values);
    return writer.format_table();
  }

  void list_ignored_limits(const DyrRecord& record, const std::map<std::string_view, double>& values) {
    for (const auto& [name, is_effective] :
         {std::pair("VMMAX", values.at("VMMAX") < values.at("VRMAX")),
          std::pair("VMMIN", values.at("VMMIN") > values.at("VRMIN")),
          std::pair("VBMAX", values.at("VBMAX") < kMaxTerminalVoltagePu * values.at("KP"))}) {
      if (is_effective)
        add_notice(record, fmt::format("{} = {} is not supported; the limit is not applied", name, values.at(name)));
    }
  }

  std::string file_name_;
  std::vector<DyrRecord> records_;
  /// The records of the supported models, by machine and model.
  std::map<std::pair<std::string, std::string>, std::vector<const DyrRecord*>> index_;
  UnitConfig reference_unit_ = parse_scenario("plant.unit_count = 1").plant.units.front();
  std::vector<std::string> notices_;
};

}  // namespace

DyrImport import_dyr(const std::string& text, const std::string& file_name, const DyrImportOptions& options) {
  return DyrImporter(text, file_name).import_plant(options);
}

}  // namespace peerex
