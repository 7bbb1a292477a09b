#include "query/groups/places.h"

#include "dynamics/systems/peak.h"

namespace driftwell {
namespace {

// Outside a nucleus, a sample of this size is summed. It gives the velocity of a galaxy like ours to about 0.4 km/s.
constexpr double kSampleForVelocity = 250'000;

Place place_from(const Sphere& nucleus, const Shells& own, const Shell& innermost) {
  double mass = 0;
  for (const ShellSums& motion : innermost) mass += motion.mass;
  return {{nucleus.centre, velocity_of(own)}, nucleus.radius, mass / nucleus.volume(), crosses_its_surroundings(own)};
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
  for (const pb::Quantity quantity :
       {pb::QUANTITY_X, pb::QUANTITY_Y, pb::QUANTITY_Z, pb::QUANTITY_LX, pb::QUANTITY_LY, pb::QUANTITY_LZ})
    add_moment(binning, quantity);
  return binning;
}

}  // namespace

Place place_of(const StepReader& reader, const Sample& members, const Vector& start) {
  constexpr uint64_t kPasses = 4;
  Place place;
  reader.compute(kPasses * kItemsInAPass * members.size(), [&] {
    const auto [nucleus, shells] = peak_near(reader.physics(), members.particles, members.stands_for, start);
    place = place_from(nucleus, shells, shells.front());
  });
  return place;
}

std::vector<Place> measure_places(StepReader& reader, const pb::Selection& selection, double count,
                                  std::span<const Surroundings> surroundings) {
  struct Scan {
    Shell* first = nullptr;  // Its sums are added to this shell and the next ones.
    double share = 1;
    double radius = 0;  // Of the nucleus.
  };
  std::vector<Scan> scans;
  std::vector<pb::Selection> cubes;
  std::vector<pb::Binning> binnings;
  std::vector<std::vector<Shells>> of_sources(surroundings.size());
  std::vector<Shell> of_all(surroundings.size());
  const auto has_all = [&](size_t place) { return surroundings[place].sources == Surroundings{}.sources; };
  for (size_t place = 0; place < surroundings.size(); ++place) {
    const Sphere& nucleus = surroundings[place].nucleus;
    const auto add = [&](const Scan& scan, const IdRange& ids, const pb::Binning::Axis& radii) {
      scans.emplace_back(scan).radius = nucleus.radius;
      thin(cubes.emplace_back(within_cube(with_ids(selection, ids), nucleus.centre, radii.high())), scan.share);
      binnings.push_back(binning_of_motions(nucleus.centre, radii));
    };
    const pb::Binning::Axis inside = make_axis(pb::QUANTITY_R, 1, 0, nucleus.radius);
    const int outer = std::clamp(std::ilogb(surroundings[place].reach / nucleus.radius), 0, int{kShells} - 1);
    if (!has_all(place)) add({&of_all[place]}, {}, inside);
    of_sources[place].resize(surroundings[place].sources.size());
    for (size_t source = 0; source < of_sources[place].size(); ++source) {
      Shells& shells = of_sources[place][source];
      for (const IdRange& ids : surroundings[place].sources[source]) {
        add({shells.data()}, ids, inside);
        if (outer == 0) continue;
        add({&shells[1], std::min(kSampleForVelocity / count, 1.0)}, ids,
            make_axis(pb::QUANTITY_R, outer, nucleus.radius, std::ldexp(nucleus.radius, outer), /*logarithmic=*/true));
      }
    }
  }

  std::vector<Sums> sums = reader.bin_each(cubes, binnings);
  for (size_t k = 0; k < scans.size(); ++k) {
    const Cells cells(binnings[k], reader.physics().grid, std::move(sums[k]));
    for (size_t cell = 0; cell < size_t{binnings[k].axes(0).bins()} * kTypes; ++cell) {
      const auto summed = static_cast<double>(cells.count(cell));
      const auto vector_at = [&](size_t first, double unit) {
        return Vector{cells.moment(cell, first) / unit, cells.moment(cell, first + 1) / unit,
                      cells.moment(cell, first + 2) / unit};
      };
      scans[k].first[cell / kTypes][cell % kTypes].add(
          {summed, summed, cells.mass(cell), vector_at(0, 1), cells.moment(cell, 3), vector_at(4, scans[k].radius),
           vector_at(7, scans[k].radius)},
          1 / scans[k].share);
    }
  }
  std::vector<Place> places;
  for (size_t place = 0; place < surroundings.size(); ++place) {
    places.push_back(place_from(surroundings[place].nucleus, merged(of_sources[place]),
                                has_all(place) ? of_sources[place].front().front() : of_all[place]));
  }
  return places;
}

}  // namespace driftwell
