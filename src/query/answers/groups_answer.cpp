// The catalogue of a step's self-bound groups (query/groups), as a table.
#include "query/answers/answers.h"
#include "query/groups/catalogues.h"

namespace driftwell {
namespace {

constexpr uint64_t kUsualMinCount = 50;  // Smaller groups come and go by chance.

// The heavier group that is densest at this one's centre and velocity, or 0 if it is bound to none.
uint64_t host_of(const Catalogue& catalogue, size_t index) {
  const std::vector<Group>& groups = catalogue.found->groups;
  const Body centre{groups[index].measured.centre, groups[index].measured.velocity};
  std::pair<double, uint64_t> best;
  for (size_t other = 0; other < index; ++other) {
    const GroupModel& model = groups[other].model;
    const double radius = std::sqrt(squared_distance(centre.position, model.centre));
    if (radius > model.radii.back() || model.energy_of(centre) >= 0) continue;
    best = std::max(best, {model.density_at(centre), catalogue.ids[other]});
  }
  return best.second;
}

}  // namespace

Answerer ask_groups(Parameters& parameters) {
  return [min_count = parameters.whole("min_count", 1, UINT64_MAX).value_or(kUsualMinCount),
          since = parameters.whole("since", 0, UINT64_MAX),
          format = parameters.choice("format", {"json", "npz"})](StepReader& reader, Room&) {
    const Catalogue catalogue = reader.pool().catalogues.get(reader, since);
    std::vector<uint64_t> ids, hosts, counts, sampled;
    std::vector<double> masses, type_masses, centres, velocities, radii;
    for (size_t index = 0; index < catalogue.ids.size(); ++index) {
      const auto& [model, measured, findings] = catalogue.found->groups[index];
      const auto count = static_cast<uint64_t>(std::llround(findings.count()));
      if (count < min_count) continue;
      ids.push_back(catalogue.ids[index]);
      hosts.push_back(host_of(catalogue, index));
      counts.push_back(count);
      sampled.push_back(findings.is_exact() ? 0 : 1);
      masses.push_back(measured.mass);
      type_masses.insert(type_masses.end(), findings.type_masses().begin(), findings.type_masses().end());
      centres.insert(centres.end(), measured.centre.begin(), measured.centre.end());
      velocities.insert(velocities.end(), measured.velocity.begin(), measured.velocity.end());
      radii.push_back(measured.half_mass_radius);
    }
    return table_response(
        reader,
        {make_array("ids", ids), make_array("hosts", hosts), make_array("counts", counts), make_array("masses", masses),
         make_array("type_masses", type_masses, {ids.size(), kTypes}), make_array("centres", centres, {ids.size(), 3}),
         make_array("velocities", velocities, {ids.size(), 3}), make_array("half_mass_radii", radii),
         make_array("sampled", sampled), make_scalar("since", catalogue.reference_step.value)},
        format);
  };
}

}  // namespace driftwell
