#include "cluster/health/blame.h"

#include <algorithm>
#include <tuple>

#include "cluster/health/params.h"

namespace driftwell {
namespace {

// To be accused counts double when a silence is to be explained. An accuser has at least reached the leader, which a
// dead server cannot. Otherwise it only breaks ties, since a lab with a slow uplink accuses those to whom it sends.
constexpr double kAccusedFactor = 2;

struct Case {
  double score = 0;
  double weight = 0;  // Of the accusations that name the party at either end.
  std::set<ServerId> servers;
  std::map<std::string, double> weight_by_machine;
  std::set<std::string> other_labs;  // At the far ends of its links.
};

std::map<Party, Case> build_cases(const Evidence& evidence, const ServerPlaces& places, double& total_weight) {
  std::map<Party, Case> cases;
  for (const auto& [accusation, weight] : evidence) {
    if (!places.contains(accusation.accuser) || !places.contains(accusation.accused)) continue;
    total_weight += weight;
    const std::string& accusing_lab = places.at(accusation.accuser).lab;
    const std::string& accused_lab = places.at(accusation.accused).lab;
    const bool within_lab = accusing_lab == accused_lab;
    for (const ServerId server : {accusation.accused, accusation.accuser}) {
      const ServerPlace& place = places.at(server);
      const bool is_accused = server == accusation.accused;
      for (const Party& party : {Party{.server = server}, Party{.lab = place.lab}}) {
        Case& against = cases[party];
        against.servers.insert(server);
        against.weight_by_machine[place.machine] += weight;
        if (party.is_lab() && within_lab && !is_accused) continue;  // It has been counted at its other end.
        against.weight += weight;
        against.score += is_accused ? kAccusedFactor * weight : weight;
        if (!within_lab) against.other_labs.insert(is_accused ? accusing_lab : accused_lab);
      }
    }
  }
  return cases;
}

bool involves_several_machines(const Case& against) {
  double worst = 0;
  for (const auto& [machine, weight] : against.weight_by_machine) worst = std::max(worst, weight);
  return against.weight - worst >= health::kMinShareBeyondOneMachine * against.weight;
}

size_t count_labs(const ServerPlaces& places) {
  std::set<std::string> labs;
  for (const auto& [server, place] : places) labs.insert(place.lab);
  return labs.size();
}

}  // namespace

std::optional<Culprit> blame(const Evidence& evidence, const ServerPlaces& places, ServerId leader,
                             std::optional<Accusation> to_explain) {
  double total_weight = 0;
  const std::map<Party, Case> cases = build_cases(evidence, places, total_weight);
  const std::string leaders_lab = places.contains(leader) ? places.at(leader).lab : "";
  const auto can_be_blamed = [&](const Party& party, const Case& against) {
    if (to_explain && !against.servers.contains(to_explain->accuser) &&
        !against.servers.contains(to_explain->accused)) {
      return false;
    }
    if (!party.is_lab()) return party.server != leader;
    // Stalls between just two labs could be the fault of either.
    if (party.lab == leaders_lab) {
      const auto own = cases.find({.server = leader});
      const bool involves_leader =
          own != cases.end() && own->second.weight >= health::kMinShareBeyondOneMachine * against.weight;
      if (against.other_labs.empty()) return count_labs(places) > 1 && involves_several_machines(against);
      return against.other_labs.size() >= 2 && (involves_leader || involves_several_machines(against));
    }
    return involves_several_machines(against) && (against.other_labs.size() != 1 || count_labs(places) < 3);
  };

  const std::pair<const Party, Case>* worst = nullptr;
  const auto rank = [&](const auto& entry) {
    return std::tuple(to_explain ? 0 : entry.second.weight, entry.second.score, !entry.first.is_lab());
  };
  for (const auto& entry : cases) {
    if (can_be_blamed(entry.first, entry.second) && (!worst || rank(entry) > rank(*worst))) worst = &entry;
  }
  if (!worst || worst->second.weight <= 0) return {};
  const auto& [party, against] = *worst;
  return Culprit{party, against.servers, against.weight / total_weight, against.weight};
}

// If all links between three labs are equally bad, each lab is at one end of two thirds of them. That proves nothing.
bool is_clearly_at_fault(const Culprit& culprit, const ServerPlaces& places) {
  const size_t labs = count_labs(places);
  const double by_chance = culprit.party.is_lab() && labs >= 3 ? 2.0 / static_cast<double>(labs) : 0;
  return culprit.share - by_chance >= health::kClearShare * (1 - by_chance);
}

}  // namespace driftwell
