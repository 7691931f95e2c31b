#pragma once

#include "checker/result.h"

// The stored form of what a running plant's checks have found: CBOR, which unlike JSON can hold an infinite maximum.

namespace peerex {

[[nodiscard]] std::string encode_findings(const CheckResult& result);
/// Throws EvidenceError.
[[nodiscard]] CheckResult decode_findings(std::string_view bytes);

}  // namespace peerex
