#include "dynamics/galaxy/equilibrium.h"

#include <cmath>

#include "dynamics/galaxy/disc.h"
#include "dynamics/galaxy/spheroid.h"

namespace driftwell::galaxy {
namespace {

using Samples = PoissonSolver::Samples;

constexpr double kSplineRadiusInSoftenings = 2.8;

// The cubic spline of Monaghan and Lattanzio (1985), up to a constant factor. It ends at u = 1.
double spline_density(double u) {
  if (u < 0.5) return 1 - 6 * u * u * (1 - u);
  return u < 1 ? 2 * (1 - u) * (1 - u) * (1 - u) : 0;
}

bool has_flattened_host(const GalaxyShape& shape) { return shape.host && !shape.host->is_spherical(); }

PoissonSolver make_solver(double G, const GalaxyShape& shape, double black_hole_radius) {
  // The margin leaves room for the flattening of the spheroids, and for the corners of the disc's tables.
  constexpr double kOutermostOverEdge = 2;
  constexpr double kInnermostOverBlackHoleRadius = 0.03;
  double innermost = kInnermostOverSmallestScale * shape.smallest_scale();
  double edge = shape.edge();
  if (shape.black_hole_mass > 0) {
    innermost = std::min(innermost, kInnermostOverBlackHoleRadius * black_hole_radius);
    edge = std::max(edge, black_hole_radius);
  }
  const double order = shape.disc ? kMultipolesPerDiscAspect * shape.disc->scale / shape.disc->height : 0;
  return {G, innermost, kOutermostOverEdge * edge,
          std::max(static_cast<size_t>(order), has_flattened_host(shape) ? kMultipolesInFlattenedHost : 0)};
}

class Iteration {
 public:
  Iteration(double G, const GalaxyShape& shape, double black_hole_softening)
      : G_(G), shape_(shape), solver_(make_solver(G, shape, kSplineRadiusInSoftenings * black_hole_softening)) {
    if (shape.disc) disc_.emplace(G, *shape.disc);
    if (shape.host) host_ = solver_.tabulate(*shape.host);
    black_hole_density_ = solver_.sample([&](double R, double z) {
      return spline_density(std::sqrt(R * R + z * z) / (kSplineRadiusInSoftenings * black_hole_softening));
    });
  }

  Equilibrium run() {
    update_potential();
    // For a spherical galaxy that first potential is already the answer.
    const bool is_spherical = !disc_ && !has_flattened_host(shape_);
    for (int iteration = 0; !is_spherical && iteration < kFittingIterations + kSettlingIterations; ++iteration) {
      if (disc_) disc_->respond_to(potential_);
      if (disc_ && iteration < kFittingIterations) disc_->improve_fit();
      update_potential();
    }

    Equilibrium equilibrium;
    if (shape_.halo) equilibrium.halo = spheroid_sampler(G_, *shape_.halo, potential_);
    if (shape_.bulge) equilibrium.bulge = spheroid_sampler(G_, *shape_.bulge, potential_);
    if (disc_) {
      disc_->respond_to(potential_);
      equilibrium.disc = disc_->sampler();
    }
    return equilibrium;
  }

 private:
  // Before there is a potential, a spheroid has exactly its shape.
  Samples spheroid_density(const SpheroidShape& shape, const Samples& potentials) const {
    if (!potential_) {
      return solver_.sample([&](double R, double z) { return shape.density(std::sqrt(R * R + z * z), shape.edge()); });
    }
    const DensityLaw law(shape, *potential_);
    Samples density;
    for (size_t i = 0; i < potentials.size(); ++i) density.push_back(law(potentials[i], radii_[i]));
    return density;
  }

  void update_potential() {
    Samples total(black_hole_density_.size());
    const auto add = [&](const Samples& density, double mass) {
      const double factor = mass / solver_.mass_of(density);
      for (size_t i = 0; i < total.size(); ++i) total[i] += factor * density[i];
    };
    const Samples potentials = potential_ ? solver_.sample(std::cref(*potential_)) : Samples();
    if (shape_.halo) add(spheroid_density(*shape_.halo, potentials), shape_.halo->mass);
    if (shape_.bulge) add(spheroid_density(*shape_.bulge, potentials), shape_.bulge->mass);
    if (disc_) add(solver_.sample([&](double R, double z) { return disc_->density(R, z); }), shape_.disc->mass);
    if (shape_.black_hole_mass > 0) add(black_hole_density_, shape_.black_hole_mass);
    Potential potential = solver_.solve(total);
    if (host_) potential += *host_;
    potential_ = std::make_shared<const Potential>(std::move(potential));
  }

  double G_;
  const GalaxyShape& shape_;
  PoissonSolver solver_;
  Samples radii_ = solver_.sample([](double R, double z) { return std::sqrt(R * R + z * z); });
  Samples black_hole_density_;
  std::optional<Disc> disc_;
  std::optional<Potential> host_;
  std::shared_ptr<const Potential> potential_;
};

}  // namespace

Equilibrium find_equilibrium(double G, const GalaxyShape& shape, double black_hole_softening) {
  return Iteration(G, shape, black_hole_softening).run();
}

}  // namespace driftwell::galaxy
