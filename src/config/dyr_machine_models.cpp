#include "config/dyr_model.h"

namespace peerex {
namespace {

void convert_saturation(DyrConversion& record) {
  const bool is_ignored = record.get_value("S(1.0)") == 0 && record.get_value("S(1.2)") > 0;
  if (is_ignored) record.add_notice("S(1.0) = 0, so the machine does not saturate, as in PSS/E");
  record.set_number("s12", is_ignored ? 0 : record.get_value("S(1.2)"));
}

void convert_genrou(DyrConversion& record) {
  record.set_choice("model", MachineModel::kGenrou);
  convert_saturation(record);
}

}  // namespace

std::span<const DyrModel> get_machine_models() {
  // clang-format off
  static const std::vector<DyrModel> models{
      {"GENSAL", DyrRole::kMachine, {
          {"T'do", "tdo_p"}, {"T''do", "tdo_pp"}, {"T''qo", "tqo_pp"}, {"H", "h"}, {"D", "d"}, {"Xd", "xd"},
          {"Xq", "xq"}, {"X'd", "xd_p"}, {"X''d", "xd_pp"}, {"Xl", "xl"}, {"S(1.0)", "s10"}, {"S(1.2)"}}, convert_saturation},
      {"GENROU", DyrRole::kMachine, {
          {"T'do", "tdo_p"}, {"T''do", "tdo_pp"}, {"T'qo", "tqo_p"}, {"T''qo", "tqo_pp"}, {"H", "h"}, {"D", "d"},
          {"Xd", "xd"}, {"Xq", "xq"}, {"X'd", "xd_p"}, {"X'q", "xq_p"}, {"X''d", "xd_pp"}, {"Xl", "xl"},
          {"S(1.0)", "s10"}, {"S(1.2)"}}, convert_genrou},
      {"HYGOV", DyrRole::kGovernor, {
          {"R", "droop_pu"}, {"r", "temporary_droop_pu"}, {"Tr", "tr"}, {"Tf", "tf"}, {"Tg", "tg"}, {"VELM", "velm"},
          {"GMAX", "gmax"}, {"GMIN", "gmin"}, {"TW", "tw"}, {"At", "at"}, {"Dturb", "dturb"}, {"qNL", "qnl"}},
       [](DyrConversion& record) { record.set_choice("enabled", true); }}};
  // clang-format on
  return models;
}

}  // namespace peerex
