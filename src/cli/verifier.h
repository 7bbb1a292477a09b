// Checks a stretch of a run's record (query/digests/run_record.h) by computing its steps again in this process.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace driftwell {

struct VerifyOptions {
  std::string record;
  std::string ic;  // Empty for the record's own model. Its step is found by its digest.
  std::optional<uint64_t> to;
  std::string scratch = ".";
};

// Returns a sentence that says what was checked. Throws DataError at the first digest that differs, and InputError if
// the record or the options are wrong.
std::string verify_record(const VerifyOptions& options);

}  // namespace driftwell
