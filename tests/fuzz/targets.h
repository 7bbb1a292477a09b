// The readers of bytes from disks and peers. Whatever the bytes, each must return or throw DataError.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/bytes.h"

namespace driftwell::fuzz {

struct Target {
  std::vector<Bytes> examples;  // Valid inputs, to start from.
  std::function<void(ByteView)> read;

  // Returns whether the input was accepted.
  bool feed(ByteView input) const;
};

// By name.
const std::map<std::string, Target (*)()>& targets();

}  // namespace driftwell::fuzz
