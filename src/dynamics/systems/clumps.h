// Tells which particles are those of a clump that has no label, in the step from which it is tracked.
//
// By their energy, a clump binds many of its host's particles, and a patch of a cold disc binds itself. So particles
// are ranked by how much more tightly the clump binds them than its hosts do. Where that order is cut is found by
// controls: a host has as much at any other place on the clump's orbit, so the same well is put at such places. The
// clump reaches up to the rank beyond which it holds less than twice as much as a control does.
#pragma once

#include <optional>

#include "dynamics/systems/well.h"

namespace driftwell {

class Clump {
 public:
  // Without hosts, it holds what the well does.
  explicit Clump(Well well, std::vector<Well> hosts = {});

  const Well& well() const { return well_; }
  const Phase& middle() const { return well_.middle(); }
  double mass() const { return well_.mass(); }

  // The body's energy if the clump were at that place, in units of what binds it to a host. It is negative if bound.
  double rank_about(const Phase& place, const Phase& body) const;
  double rank_of(const Phase& body) const { return rank_about(middle(), body); }
  // From here on, it holds only what has a lower rank. That must not be positive.
  void set_limit(double rank);
  // It holds nothing that its well does not.
  bool holds(const Phase& body) const { return well_.holds(body) && rank_of(body) < limit_; }

 private:
  Well well_;
  std::vector<Well> hosts_;
  double least_unit_ = 1;
  double limit_ = INFINITY;
};

constexpr size_t kControls = 5;

// A place further about the host, in the plane of the clump's orbit. That of control 0 is a third of a turn away.
Phase control_place(const Phase& host, const Phase& clump, size_t control);

// What a clump is told apart from.
struct Background {
  Phase centre;                             // Of the clump's orbit.
  std::vector<Well> hosts;                  // The systems whose particles lie about it.
  std::vector<Phase> heavier;               // It never takes in these middles of other systems.
  std::vector<std::vector<Body>> controls;  // The bodies within reach of the first few control places.
};

// `near` are the bodies within `reach` of the clump. It moves to the middle of its most bound bodies. Returns nothing
// if too few bodies are left.
std::optional<Clump> fit_clump(double G, std::span<const Body> near, const Background& background, Phase middle,
                               double reach);

// The potential in which a host with these bodies competes with a clump. They must have mass.
Well well_of_host(double G, std::span<const Body> bodies, const Phase& middle);

}  // namespace driftwell
