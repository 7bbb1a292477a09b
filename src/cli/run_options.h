// The flags that say how a pool runs a simulation, as opposed to what it computes. None of them changes a digest.
#pragma once

#include <CLI/CLI.hpp>
#include <optional>
#include <string>

#include "proto/pool.pb.h"

namespace driftwell {

struct RunOptions {
  std::optional<uint64_t> steps;
  std::optional<double> until;
  std::optional<std::string> name;
  std::optional<uint32_t> copies;
  std::optional<uint64_t> keep_every;
  std::optional<uint64_t> keep_bytes;
  std::optional<uint64_t> snapshot_every;
  std::optional<double> audit_share;
  std::optional<std::string> balance;

  // This object must stay where it is until the command line has been parsed.
  void add_to(CLI::App& command);

  // Changes only what was given, but for the last step, which is always set or cleared. Throws InputError.
  void apply(pb::Run& run) const;
  // The defaults, and then `apply`.
  pb::Run new_run() const;
};

}  // namespace driftwell
