// Finds a repeated ID among any number of them, with bounded memory: sorted runs go to a nameless temporary file (in
// TMPDIR), and are merged at the end.
#pragma once

#include <cstdint>
#include <fstream>
#include <optional>
#include <span>
#include <vector>

namespace driftwell {

// Throws DiskError if the temporary file cannot be written.
class DuplicateFinder {
 public:
  explicit DuplicateFinder(size_t run_length = size_t{1} << 21) : run_length_(run_length) {}

  void add(std::span<const uint64_t> ids);
  // The smallest ID that was added twice. Call once, after the last `add`.
  std::optional<uint64_t> find();

 private:
  void spill();
  std::optional<uint64_t> merge_runs();

  size_t run_length_;
  std::vector<uint64_t> run_;
  std::fstream file_;
  uint64_t spilled_ = 0;
};

}  // namespace driftwell
