// The catalogue of a step's self-bound groups (query/groups), as a table.
#include "query/answers/answers.h"
#include "query/groups/catalogues.h"

namespace driftwell {
namespace {

constexpr uint64_t kUsualMinCount = 50;  // Smaller groups come and go by chance.
constexpr double kUsualHubble = 70;      // In km/s/Mpc, as in the built-in galaxies.
constexpr double kKilometresInMegaparsec = 3.085678e19;

}  // namespace

Answerer ask_groups(Parameters& parameters) {
  return [min_count = parameters.whole("min_count", 1, UINT64_MAX).value_or(kUsualMinCount),
          hubble = parameters.positive("hubble").value_or(kUsualHubble), asked = parameters.origins(),
          format = parameters.choice("format", {"json", "npz"})](StepReader& reader, Room&) {
    const SharedCatalogue catalogue = reader.pool().catalogues.get(reader, asked);
    std::vector<uint64_t> ids, hosts, counts, sampled;
    std::vector<double> masses, type_masses, centres, velocities, radii, m200, vmax, vmax_radii;
    for (const Group& group : catalogue->groups) {
      const auto count = static_cast<uint64_t>(std::llround(group.count));
      if (count < min_count) continue;
      const auto& [centre, velocity] = group.place.middle;
      ids.push_back(group.id);
      hosts.push_back(group.host);
      counts.push_back(count);
      sampled.push_back(group.system.members ? 0 : 1);
      masses.push_back(group.mass);
      type_masses.insert(type_masses.end(), group.type_masses.begin(), group.type_masses.end());
      centres.insert(centres.end(), centre.begin(), centre.end());
      velocities.insert(velocities.end(), velocity.begin(), velocity.end());
      radii.push_back(group.profile.half_mass_radius());
      m200.push_back(group.profile.m200(hubble / kKilometresInMegaparsec * reader.units().time_s()));
      vmax.push_back(group.profile.peak().speed);
      vmax_radii.push_back(group.profile.peak().radius);
    }
    std::vector<uint64_t> absent, merged, heirs;
    for (const AbsentGroup& group : catalogue->absent) {
      absent.push_back(group.id);
      merged.push_back(group.has_merged ? 1 : 0);
      heirs.push_back(group.heir);
    }
    return table_response(
        reader,
        {make_array("ids", ids), make_array("hosts", hosts), make_array("counts", counts), make_array("masses", masses),
         make_array("type_masses", type_masses, {ids.size(), kTypes}), make_array("centres", centres, {ids.size(), 3}),
         make_array("velocities", velocities, {ids.size(), 3}), make_array("half_mass_radii", radii),
         make_array("m200", m200), make_array("vmax", vmax), make_array("vmax_radii", vmax_radii),
         make_array("sampled", sampled), make_array("absent_ids", absent), make_array("absent_merged", merged),
         make_array("absent_heirs", heirs), make_scalar("since", catalogue->origins->step.value)},
        format);
  };
}

}  // namespace driftwell
