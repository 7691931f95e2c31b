#include "config/dyr_model.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>

#include "config/plant.h"

namespace peerex {
namespace {

/// Accepts Fortran's forms too: +.5 and 1.0D-2.
std::optional<double> parse_number(std::string text) {
  std::ranges::replace(text, 'D', 'E');
  double value = 0;
  const char* end = text.data() + text.size();
  const auto result = std::from_chars(text.data() + (text.starts_with('+') ? 1 : 0), end, value);
  return result == std::from_chars_result{end, std::errc()} && std::isfinite(value) ? std::optional(value)
                                                                                    : std::nullopt;
}

}  // namespace

std::string_view get_section_name(DyrRole role) {
  if (role == DyrRole::kMachine) return "generator";
  return role == DyrRole::kGovernor ? "governor" : "regulator";
}

DyrConversion::DyrConversion(const DyrModel& model, const DyrRecord& record, UnitConfig& unit)
    : role_(model.role), record_(record), unit_(unit) {
  const auto fields = std::span(record).subspan(std::min(kDyrHeaderFieldCount, record.size()));
  if (fields.size() != model.parameters.size()) {
    throw DyrRecordError{&record, record[0].line_number,
                         fmt::format("expected {} values after the machine id, found {} (a comma separates values)",
                                     model.parameters.size(), fields.size())};
  }
  for (std::size_t index = 0; index < fields.size(); ++index) copy_parameter(model.parameters[index], fields[index]);
  if (role_ == DyrRole::kStabiliser) set_choice("pss_enabled", true);
  if (model.convert != nullptr) model.convert(*this);
  if (const auto error = find_parameter_error(unit_)) reject(error->message);
}

void DyrConversion::copy_parameter(const DyrParameter& parameter, const DyrField& field) {
  const std::optional<double> value = parse_number(field.text);
  if (const auto error = value ? assign_key(parameter.key, *value) : "expected a number") {
    throw DyrRecordError{&record_, field.line_number, fmt::format("{} = {}: {}", parameter.name, field.text, *error),
                         value.has_value()};
  }
  values_[parameter.name] = value.value_or(0);
  if (parameter.modelled_value && value != parameter.modelled_value) {
    add_notice(fmt::format("{} = {} is not supported; the unit behaves as with {}", parameter.name,
                           get_value(parameter.name), *parameter.modelled_value));
  }
}

void DyrConversion::set_number(std::string_view key, double value) {
  if (const auto error = assign_key(key, value))
    reject(fmt::format("{}.{} = {:g}: {}", get_section_name(role_), key, value, *error));
}

void DyrConversion::reject(std::string cause) const {
  throw DyrRecordError{&record_, record_[0].line_number, std::move(cause), true};
}

std::optional<std::string> DyrConversion::assign_key(std::string_view key, double value) {
  std::optional<std::string> error;
  auto assign = [&]<typename Field>(std::string_view field_key, Field& field, Range range = {0, UINT8_MAX}) {
    if constexpr (std::is_arithmetic_v<Field> || std::is_enum_v<Field>) {
      if (field_key != key) return;
      if (!(value >= range.minimum && value <= range.maximum)) {
        error = fmt::format("out of range; expected {} to {}", range.minimum, range.maximum);
        return;
      }
      field = static_cast<Field>(value);
      if (static_cast<double>(field) != value) error = "expected an integer";
      writer_(key, field);
    }
  };
  auto assign_in_section = [&](std::string_view name, auto& section) {
    if (name == get_section_name(role_)) section.visit_fields(assign);
  };
  visit_unit_sections(unit_, assign_in_section);
  return error;
}

}  // namespace peerex
