#pragma once

#include <nlohmann/json.hpp>

#include "config/layout.h"
#include "core/bytes.h"

namespace peerex {

/// Describes a frame's header, and the message of the control, setpoint and status topics. Other messages are given as
/// hexadecimal bytes. Accepts any payload.
[[nodiscard]] nlohmann::ordered_json describe_frame(const Layout& layout, TimeNs time_ns, ByteView payload);

}  // namespace peerex
