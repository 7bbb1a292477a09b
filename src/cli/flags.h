// Checks on the values of flags, for all commands.
#pragma once

#include <CLI/CLI.hpp>
#include <cstdint>

namespace driftwell {

constexpr uint64_t kMaxThreads = 4096;  // For --threads.

// For an option that takes a count: refuses signs, fractions and all else that is not a whole number within bounds.
CLI::Validator whole_number(uint64_t least, uint64_t most);
// Turns a duration such as 90m or 7d into seconds.
CLI::Validator duration_in_seconds();
// Turns a size such as 500GB or 1.5GiB into bytes.
CLI::Validator size_in_bytes();
// For a rate on a network, where people write 100Mb for bits. It must come before `size_in_bytes`.
CLI::Validator bytes_and_not_bits();
// CLI11 takes an empty text for a flag that was not given, so `--until "$UNSET"` would run for ever.
void refuse_empty_numbers(CLI::App& command);
// For a snapshot that will be written: refuses a file name whose extension promises a format other than HDF5.
CLI::Validator hdf5_file_name();

}  // namespace driftwell
