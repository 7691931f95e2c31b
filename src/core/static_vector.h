#pragma once

#include <boost/container/static_vector.hpp>

namespace peerex {

/// A vector with inline storage that never allocates. The caller checks the capacity before it inserts.
template <typename Value, std::size_t Capacity>
using StaticVector = boost::container::static_vector<Value, Capacity>;

}  // namespace peerex
