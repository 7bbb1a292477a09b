// The start of a periodic box, from a generator's file or from one of our own snapshots, checked and placed on its
// grid.
#pragma once

#include "formats/box_meaning.h"

namespace driftwell {

// What the user asked for, besides PhysicsChoices. Our own snapshots supply whatever is left out.
struct BoxChoices {
  std::optional<std::string> cosmology;
  std::optional<BoxConvention> convention;
  std::optional<Softenings> physical_softening;
  std::optional<double> step_scale;
};

struct BoxInput {
  BoxState state;
  Units units;  // Over h.
  Particles particles;
  BoxConvention convention = BoxConvention::gadget;
  // It is a snapshot of ours, unedited and with the same physics. So it has its schedule, and can also run backward.
  bool is_continued = false;
  std::vector<std::string> notes;  // To be shown to the user once all the input has been accepted.
};

// Softening lengths are in the file's own unit. Throws InputError for whatever is wrong with the file or the choices.
BoxInput open_box(const std::string& ic, const PhysicsChoices& choices, const BoxChoices& box_choices);

// Says so if the velocities follow the growing mode, but are far too fast or slow for it. `speed` is
// BoxRun::speed_over_growing_mode.
std::optional<std::string> misfit_of_velocities(const BoxInput& input, double speed);

}  // namespace driftwell
