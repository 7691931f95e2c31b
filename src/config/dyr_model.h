#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "config/dyr_records.h"
#include "config/machine.h"
#include "config/table_writer.h"

// How the records of each supported PSS/E model become keys of a plant file.

namespace peerex {

/// A unit has at most one record of each role. The roles are converted in this order.
enum class DyrRole : std::uint8_t { kMachine, kGovernor, kExciter, kStabiliser };

/// Returns the section of the plant file that holds the keys of `role`.
[[nodiscard]] std::string_view get_section_name(DyrRole role);

struct DyrParameter {
  std::string_view name;
  /// Empty if the parameter is not copied to a key.
  std::string_view key;
  /// For a parameter without a key: the only value that the plant models. Another value gives a notice.
  std::optional<double> modelled_value;
};

class DyrConversion;

struct DyrModel {
  std::string_view name;
  DyrRole role;
  /// In record order.
  std::vector<DyrParameter> parameters;
  /// Optional. Runs after the parameters with a key have been copied.
  void (*convert)(DyrConversion& conversion) = nullptr;
};

[[nodiscard]] std::span<const DyrModel> get_machine_models();
[[nodiscard]] std::span<const DyrModel> get_regulator_models();

struct DyrRecordError {
  const DyrRecord* record;
  int line_number;
  std::string cause;
  /// The record is well-formed, but the plant cannot model its values. That concerns only its own machine.
  bool is_well_formed = false;
};

/// Applies one record to a unit. Each failure throws DyrRecordError.
class DyrConversion {
 public:
  /// Converts `record` and validates the resulting `unit`.
  DyrConversion(const DyrModel& model, const DyrRecord& record, UnitConfig& unit);

  /// Returns the record's keys as TOML.
  [[nodiscard]] std::string format_keys() const { return writer_.format_table(); }
  [[nodiscard]] const std::vector<std::string>& get_notices() const { return notices_; }

  [[nodiscard]] double get_value(std::string_view parameter_name) const { return values_.at(parameter_name); }
  /// The unit with the records of the earlier roles, and the keys that have been set.
  [[nodiscard]] const UnitConfig& get_unit() const { return unit_; }
  /// Sets a numeric key of the role's section, and checks its range. A key can be set once.
  void set_number(std::string_view key, double value);

  /// Sets a Boolean or enumerated key of the role's section.
  template <typename Choice>
  void set_choice(std::string_view key, Choice choice) {
    assign_key(key, static_cast<double>(choice));
  }

  /// Equal notices of one model are summarised, so `message` should not name the unit.
  void add_notice(std::string message) { notices_.push_back(std::move(message)); }
  /// Excludes the machine from the import.
  [[noreturn]] void reject(std::string cause) const;

 private:
  void copy_parameter(const DyrParameter& parameter, const DyrField& field);
  /// Returns the cause for which `value` is invalid, if it is.
  std::optional<std::string> assign_key(std::string_view key, double value);

  DyrRole role_;
  const DyrRecord& record_;
  UnitConfig& unit_;
  std::map<std::string_view, double> values_;
  TableWriter writer_;
  std::vector<std::string> notices_;
};

}  // namespace peerex
