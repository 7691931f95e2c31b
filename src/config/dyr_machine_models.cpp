#include "config/dyr_model.h"

namespace peerex {

std::span<const DyrModel> get_machine_models() {
  // clang-format off
  static const std::vector<DyrModel> models{
      {"GENSAL", DyrRole::kMachine, {
          {"T'do", "tdo_p"}, {"T''do", "tdo_pp"}, {"T''qo", "tqo_pp"}, {"H", "h"}, {"D", "d"}, {"Xd", "xd"},
          {"Xq", "xq"}, {"X'd", "xd_p"}, {"X''d", "xd_pp"}, {"Xl", "xl"}, {"S(1.0)", "s10"}, {"S(1.2)", "s12"}}}};
  // clang-format on
  return models;
}

}  // namespace peerex
