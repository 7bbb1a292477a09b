#include "query/groups/places.h"

#include <numbers>

#include "dynamics/systems/velocity.h"

namespace driftwell {
namespace {

// Outside a nucleus, a sample of this size is summed. It gives the velocity of a galaxy like ours to about 0.4 km/s.
constexpr double kSampleForVelocity = 250'000;

Place place_from(const Sphere& nucleus, const Shells& shells) {
  double mass = 0;
  for (const ShellSums& motion : shells.front()) mass += motion.mass;
  const double volume = 4 * std::numbers::pi / 3 * nucleus.radius * nucleus.radius * nucleus.radius;
  return {{nucleus.centre, velocity_of(shells)}, nucleus.radius, mass / volume};
}

pb::Binning binning_of_motions(const Vector& centre, const pb::Binning::Axis& radii) {
  pb::Binning binning;
  binning.mutable_centre()->Assign(centre.begin(), centre.end());
  binning.set_count(true);
  binning.set_mass_words(2);
  *binning.add_axes() = radii;
  *binning.add_axes() = type_axis();
  for (const pb::Quantity quantity : {pb::QUANTITY_VX, pb::QUANTITY_VY, pb::QUANTITY_VZ}) add_moment(binning, quantity);
  add_moment(binning, pb::QUANTITY_SPEED, pb::QUANTITY_SPEED);
  return binning;
}

}  // namespace

Place place_of(const StepReader& reader, const Sample& members, const Vector& start) {
  constexpr uint64_t kPasses = 4;
  const Physics& physics = reader.physics();
  Place place;
  reader.compute(kPasses * kItemsInAPass * members.size(), [&] {
    std::vector<Point> points;
    double softening = INFINITY;
    for (size_t i = 0; i < members.size(); ++i) {
      const Body body = body_of(physics, members.particles, i);
      points.push_back({body.position, body.mass, body.mass > 0 ? body.mass / members.stands_for[i] : 0});
      softening = std::min(softening, body.softening);
    }
    const Sphere nucleus = nucleus_of(std::move(points), start, kMinRadiusInSoftenings * softening);
    place = place_from(nucleus, shells_of(physics, members.particles, nucleus.centre, nucleus.radius));
  });
  return place;
}

std::vector<Place> measure_places(StepReader& reader, const pb::Selection& selection, double count,
                                  std::span<const Surroundings> surroundings) {
  struct Scan {
    size_t place = 0;
    size_t first_shell = 0;
    double share = 1;
  };
  std::vector<Scan> scans;
  std::vector<pb::Selection> cubes;
  std::vector<pb::Binning> binnings;
  const auto add = [&](const Scan& scan, const pb::Binning::Axis& radii) {
    const Vector& centre = surroundings[scan.place].nucleus.centre;
    scans.push_back(scan);
    thin(cubes.emplace_back(within_cube(selection, centre, radii.high())), scan.share);
    binnings.push_back(binning_of_motions(centre, radii));
  };
  for (size_t place = 0; place < surroundings.size(); ++place) {
    const auto& [nucleus, reach] = surroundings[place];
    add({place}, make_axis(pb::QUANTITY_R, 1, 0, nucleus.radius));
    const int shells = std::clamp(std::ilogb(reach / nucleus.radius), 0, int{kShells} - 1);
    if (shells == 0) continue;
    add({place, 1, std::min(kSampleForVelocity / count, 1.0)},
        make_axis(pb::QUANTITY_R, shells, nucleus.radius, std::ldexp(nucleus.radius, shells), /*logarithmic=*/true));
  }

  std::vector<Sums> sums = reader.bin_each(cubes, binnings);
  std::vector<Shells> shells(surroundings.size());
  for (size_t k = 0; k < scans.size(); ++k) {
    const auto [place, first_shell, share] = scans[k];
    const Cells cells(binnings[k], reader.physics().grid, std::move(sums[k]));
    for (size_t cell = 0; cell < size_t{binnings[k].axes(0).bins()} * kTypes; ++cell) {
      shells[place][first_shell + cell / kTypes][cell % kTypes] = {
          static_cast<double>(cells.count(cell)),
          cells.mass(cell) / share,
          {cells.moment(cell, 0) / share, cells.moment(cell, 1) / share, cells.moment(cell, 2) / share},
          cells.moment(cell, 3) / share};
    }
  }
  std::vector<Place> places;
  for (size_t place = 0; place < surroundings.size(); ++place)
    places.push_back(place_from(surroundings[place].nucleus, shells[place]));
  return places;
}

}  // namespace driftwell
