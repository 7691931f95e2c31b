#pragma once

#include <string>

#include "core/bytes.h"

// Text inside a message whose later fields must stay aligned.

namespace peerex {

/// Appends null characters up to a multiple of 8 bytes.
[[nodiscard]] inline std::string pad_text(std::string text) {
  text.resize((text.size() + 7) / 8 * 8);
  return text;
}

[[nodiscard]] inline std::string_view read_padded_text(ByteView bytes) {
  const std::string_view text(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  return text.substr(0, text.find('\0'));
}

}  // namespace peerex
