// The flags of a periodic, expanding box.
#pragma once

#include <CLI/CLI.hpp>
#include <vector>

#include "formats/box_input.h"

namespace driftwell {

struct BoxOptions {
  BoxChoices choices;
  std::optional<double> until_redshift;
  std::vector<double> keep_redshifts;

  // This object must stay where it is until the command line has been parsed.
  void add_to(CLI::App& command);
  // Whether any of the flags was given, which makes the input a box.
  bool is_given() const;
};

// For a pool's commands: the same flags, hidden. Each is refused with the reason.
void refuse_box_options(CLI::App& command);

}  // namespace driftwell
