// The names of things: steps, epochs, servers and slices.
#pragma once

#include <compare>
#include <cstdint>
#include <string_view>

#include "base/bytes.h"

namespace driftwell {

// A counter that cannot be mixed up with another kind.
template <class Tag>
struct Ordinal {
  uint64_t value = 0;

  auto operator<=>(const Ordinal&) const = default;
  Ordinal operator+(uint64_t count) const { return {value + count}; }
  Ordinal operator-(uint64_t count) const { return {value - count}; }
};

// Initial conditions are step 0.
using Step = Ordinal<struct StepTag>;

// One attempt by one leader to advance the run. Within an epoch each step is computed once, so an epoch and a step
// together name one way of splitting that step into slices.
using Epoch = Ordinal<struct EpochTag>;

using RunId = uint64_t;
using SliceId = uint32_t;

// A hash of the server's name, and never 0.
using ServerId = uint32_t;
inline ServerId server_id(std::string_view name) { return static_cast<ServerId>(checksum(name)) | 1U; }

}  // namespace driftwell
