#pragma once

#include <gmock/gmock.h>

#include "core/error.h"

namespace peerex {

/// Matches a function that throws an InputError whose message contains `expected_text`.
inline auto throws_input_error(const std::string& expected_text) {
  return testing::ThrowsMessage<InputError>(testing::HasSubstr(expected_text));
}

}  // namespace peerex
