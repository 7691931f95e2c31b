#pragma once

#include "control/exciter.h"

namespace peerex {

/// Returns the law of config.plugin. Throws InputError unless load_plugins() has loaded it.
[[nodiscard]] std::shared_ptr<const Exciter> create_plugin_exciter(const RegulatorConfig& config, double cycle_s,
                                                                   std::string_view owner_name);

}  // namespace peerex
