// The catalogue of a step's self-bound groups (query/groups), as a table.
#include "query/answers/answers.h"
#include "query/groups/catalogues.h"

namespace driftwell {
namespace {

constexpr uint64_t kUsualMinCount = 50;  // Smaller groups come and go by chance.

}  // namespace

Answerer ask_groups(Parameters& parameters) {
  return [min_count = parameters.whole("min_count", 1, UINT64_MAX).value_or(kUsualMinCount),
          since = parameters.whole("since", 0, UINT64_MAX),
          format = parameters.choice("format", {"json", "npz"})](StepReader& reader, Room&) {
    const SharedCatalogue catalogue = reader.pool().catalogues.get(reader, since);
    std::vector<GroupModel> models;
    for (const Catalogue::Group& group : catalogue->groups) models.push_back(group.measured);
    std::vector<uint64_t> ids, hosts, counts, sampled;
    std::vector<double> masses, type_masses, centres, velocities, radii;
    for (const auto& [id, contender, measured, findings] : catalogue->groups) {
      const auto count = static_cast<uint64_t>(std::llround(findings.count()));
      if (count < min_count) continue;
      ids.push_back(id);
      const GroupModel* host = host_among(models, measured);
      hosts.push_back(host ? catalogue->groups[host - models.data()].id : 0);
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
         make_array("sampled", sampled), make_scalar("since", catalogue->reference_step.value)},
        format);
  };
}

}  // namespace driftwell
