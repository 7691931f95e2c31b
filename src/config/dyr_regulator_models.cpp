#include <fmt/core.h>

#include "config/dyr_model.h"

namespace peerex {
namespace {

/// A ceiling VBMAX that acts only above this terminal voltage has no effect.
constexpr double kMaxTerminalVoltagePu = 1.5;

void convert_esst4b(DyrConversion& record) {
  for (const auto& [name, is_effective] :
       {std::pair("VMMAX", record.get_value("VMMAX") < record.get_value("VRMAX")),
        std::pair("VMMIN", record.get_value("VMMIN") > record.get_value("VRMIN")),
        std::pair("VBMAX", record.get_value("VBMAX") < kMaxTerminalVoltagePu * record.get_value("KP"))}) {
    if (is_effective)
      record.add_notice(
          fmt::format("{} = {} is not supported; the limit is not applied", name, record.get_value(name)));
  }
}

void convert_pss2b(DyrConversion& record) {
  // In a plant file a negative pss_ks2 selects a derived gain, which is not what it means in a record.
  if (record.get_value("KS2") < 0) record.reject(fmt::format("KS2 = {} must not be negative", record.get_value("KS2")));
}

}  // namespace

std::span<const DyrModel> get_regulator_models() {
  // clang-format off
  static const std::vector<DyrModel> models{
      {"ESST4B", DyrRole::kExciter, {
          {"TR", "tr"}, {"KPR", "kpr"}, {"KIR", "kir"}, {"VRMAX", "vrmax"}, {"VRMIN", "vrmin"}, {"TA", "ta"},
          {"KPM", "", 1}, {"KIM", "", 0}, {"VMMAX"}, {"VMMIN"}, {"KG", "", 0}, {"KP", "kp"}, {"KI", "", 0},
          {"VBMAX"}, {"KC", "kc"}, {"XL", "", 0}, {"THETAP", "", 0}}, convert_esst4b},
      {"PSS2B", DyrRole::kStabiliser, {
          {"ICS1", "", 1}, {"REMBUS1", "", 0}, {"ICS2", "", 3}, {"REMBUS2", "", 0}, {"M", "pss_m"}, {"N", "pss_n"},
          {"TW1", "pss_tw1"}, {"TW2", "pss_tw2"}, {"T6", "pss_t6"}, {"TW3", "pss_tw3"}, {"TW4", "pss_tw4"},
          {"T7", "pss_t7"}, {"KS2", "pss_ks2"}, {"KS3", "pss_ks3"}, {"T8", "pss_t8"}, {"T9", "pss_t9"},
          {"KS1", "pss_ks1"}, {"T1", "pss_t1"}, {"T2", "pss_t2"}, {"T3", "pss_t3"}, {"T4", "pss_t4"},
          {"T10", "pss_t10"}, {"T11", "pss_t11"}, {"VS1MAX", "pss_vsi1_max"}, {"VS1MIN", "pss_vsi1_min"},
          {"VS2MAX", "pss_vsi2_max"}, {"VS2MIN", "pss_vsi2_min"}, {"VSTMAX", "pss_vst_max"},
          {"VSTMIN", "pss_vst_min"}}, convert_pss2b}};
  // clang-format on
  return models;
}

}  // namespace peerex
