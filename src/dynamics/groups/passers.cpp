#include "dynamics/groups/passers.h"

#include <optional>
#include <utility>
#include <vector>

#include "dynamics/groups/group_model.h"

namespace driftwell {
namespace {

std::optional<GroupModel> model_of(const Physics& physics, const BoundSystem& system, const RoundRunner& run) {
  std::optional<GroupModel> model;
  run(system.members.size(), [&] {
    std::vector<Body> bodies = bodies_of(physics, system.members);
    remove_or_weigh_massless(bodies);
    if (bodies.empty()) return;
    const GroupModel shape = shape_of(physics.G, bodies, system.centre);
    model = fit_group(physics.G, std::move(bodies), shape, {});
  });
  return model;
}

}  // namespace

// A particle belongs to the denser model, as in a catalogue. The host has none at first, since it would be fitted about
// the wrong centre, so the passer then gets all that it may hold.
BoundSystem with_own_nucleus(const Physics& physics, BoundSystem host, const BoundSystem& passer,
                             const RoundRunner& run) {
  const std::optional<GroupModel> of_passer = model_of(physics, passer, run);
  if (!of_passer) return host;
  const auto own_particles = [&](const std::optional<GroupModel>& of_host) {
    Particles own;
    run(host.members.size(), [&] {
      const std::vector<Body> bodies = bodies_of(physics, host.members);
      for (size_t i = 0; i < bodies.size(); ++i) {
        if (of_passer->density_at(bodies[i]) <= (of_host ? of_host->density_at(bodies[i]) : 0))
          own.push_back(host.members.get(i));
      }
    });
    return own;
  };
  const Particles undisputed = own_particles(std::nullopt);
  if (undisputed.size() == host.members.size()) return host;
  const std::optional<GroupModel> of_host = model_of(physics, unbind(physics, undisputed, std::nullopt, run), run);
  if (!of_host) return host;
  const BoundSystem own = unbind(physics, own_particles(of_host), std::nullopt, run);
  // If most of that clump is bound, it is a nucleus of the host, and only its fastest part passes.
  if (own.members.empty() || host.mass - own.mass >= passer.mass) return host;
  host.centre = own.centre;
  host.velocity = own.velocity;
  return host;
}

}  // namespace driftwell
