#include "query/groups/catalogues.h"
#include "query/answers/cache_key.h"

#include <spdlog/spdlog.h>

#include <numeric>
#include <utility>

#include "query/answers/samples.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

constexpr Duration kGroupsLast = 1h;
constexpr Duration kMembersLast = 5min;
constexpr size_t kBytesOfAGroup = 5000, kBytesOfABlock = 64;
constexpr uint64_t kMemoBytes = 48 << 20, kLimitOverMemo = 32;
constexpr double kMaxSearches = 4;
// Every server that is scanned gets a selection's sets, at 15 bytes a block.
constexpr size_t kMaxBlocks = 300'000;
constexpr double kMaxMembers = 64.0 * kMaxBlocks;
// A group that the reference step did not have gets a number from here on. All stay exact in JSON's numbers.
constexpr uint64_t kFirstNewId = 1'000'000'000'000;
constexpr double kStrippedBelow = 0.95;     // Of its ancestor's mass.
constexpr double kRegrownDeeperBy = 1.3;    // A stripped satellite is far from spherical.
constexpr double kDriftThatMatters = 0.03;  // Of a group's top speed.
constexpr double kMajorMerger = 0.25;       // The usual least ratio of the masses.
constexpr int kMaxRegrowths = 3;
constexpr int kMaxCorrections = 3;
constexpr double kCountThatMatters = 0.03;  // Of the particles in groups. Some are bound only to two together.
constexpr double kLeastOfANucleus = 0.02;   // Of its galaxy's first mass. A clump of debris has less.
constexpr int kVotesOfAMerger = 3;          // Of a group's 48 tracers.

std::string key_of(const StepReader& reader, Step reference_step) {
  return cache_key(reader, std::to_string(reference_step.value));
}

StepReader open_reference(const StepReader& reader, std::optional<uint64_t> step) {
  const PoolView view = reader.pool().view();
  for (const pb::Run* run : lineage_of(*view.config, view.run())) {
    if (!step && is_held(*view.config, run->id(), {run->first_step()})) step = run->first_step();
  }
  if (!step || Step{*step} == reader.step()) return reader;
  return {reader.pool(), reader.pool().run, std::to_string(*step), reader.asker()};
}

// The ID of the group that is densest at the body, or 0 if none may hold it.
uint64_t owner_of(const Catalogue& catalogue, const Body& body) {
  std::pair<double, uint64_t> best;
  for (const Catalogue::Group& group : catalogue.groups) {
    const double density = catalogue.contenders[group.contender].model.density_at(body);
    if (density > best.first) best = {density, group.id};
  }
  return best.second;
}

using Votes = std::map<uint64_t, int>;  // How many of some tracers each group of the reference step had.

struct Descent {
  uint64_t id = kFirstNewId;
  Votes votes;
};

uint64_t winner_of(const Votes& votes) {
  return std::ranges::max_element(votes, {}, [](const auto& vote) { return vote.second; })->first;
}

std::vector<Descent> trace_descents(const StepReader& reader, std::span<const FoundModel> models,
                                    const Catalogue& reference) {
  std::set<uint64_t> tracers;
  for (const FoundModel& found : models) {
    tracers.insert(found.tracers.begin(), found.tracers.end());
    tracers.insert(found.core_tracers.begin(), found.core_tracers.end());
  }
  std::map<uint64_t, Body> earlier =
      bodies_at(reader, reference.reference_step, std::vector(tracers.begin(), tracers.end()));
  const auto votes_of = [&](std::span<const uint64_t> some) {
    Votes votes{{0, 0}};
    for (const uint64_t tracer : some) ++votes[owner_of(reference, earlier[tracer])];
    return votes;
  };
  std::vector<uint64_t> nuclei;  // For each model, the group whose nucleus it has, or 0.
  for (const FoundModel& found : models) {
    const uint64_t id = winner_of(votes_of(found.core_tracers));
    nuclei.push_back(id != 0 && found.model.mass > kLeastOfANucleus * reference.groups[id - 1].measured.mass ? id : 0);
  }
  std::vector<Descent> descents;
  for (const FoundModel& found : models) {
    Votes votes = votes_of(found.tracers);
    uint64_t ancestor = winner_of(votes);
    // Where two nuclei share a halo, either model may have most of it.
    const uint64_t nucleus = nuclei[descents.size()];
    if (nucleus != 0 && ancestor != 0 && std::ranges::count(nuclei, ancestor) > 0 &&
        std::ranges::count(descents, nucleus, &Descent::id) == 0)
      ancestor = nucleus;
    uint64_t hash = descents.size();
    for (const uint64_t tracer : found.tracers) hash = sample_hash(tracer, hash);
    const bool inherits = ancestor != 0 && std::ranges::count(descents, ancestor, &Descent::id) == 0;
    descents.push_back({inherits ? ancestor : kFirstNewId + hash % kFirstNewId, std::move(votes)});
  }
  return descents;
}

// The group whose ID it has, and those that no longer exist and have given it a fair part of its particles.
std::vector<GroupModel> ancestors_of(const Descent& descent, std::span<const Descent> all, const Catalogue& reference) {
  std::vector<GroupModel> ancestors;
  for (const auto& [id, votes] : descent.votes) {
    const bool has_merged = id != 0 && votes >= kVotesOfAMerger && std::ranges::count(all, id, &Descent::id) == 0;
    if (id == descent.id || has_merged)
      ancestors.push_back(reference.contenders[reference.groups[id - 1].contender].model);
  }
  return ancestors;
}

pb::GroupErrand errand_to_measure(const Catalogue& catalogue, size_t contender) {
  pb::GroupErrand errand;
  errand.set_kind(pb::GroupErrand::MEASURE);
  errand.set_reference_step(catalogue.reference_step.value);
  for (const Contender& one : catalogue.contest_of(contender))
    *(errand.has_model() ? errand.add_rivals() : errand.mutable_model()) = to_wire(one);
  return errand;
}

// Much of a stripped satellite is less dense than its host, and after a passage a halo moves against its nucleus. The
// fitted model is then too small. Such a group is therefore unbound from all that its ancestor's potential could hold,
// and gets the potential of what stays. That is repeated if it shows that the group as a whole has another velocity.
void regrow_stripped_models(StepReader& reader, Catalogue& catalogue) {
  const auto ancestor_of = [&](size_t index) -> const GroupModel& {
    return *std::ranges::max_element(catalogue.contenders[index].ancestors, {}, &GroupModel::mass);
  };
  std::vector<size_t> stripped;
  for (size_t index = 0; index < catalogue.contenders.size(); ++index) {
    const Contender& one = catalogue.contenders[index];
    if (!one.ancestors.empty() && one.model.mass <= kStrippedBelow * ancestor_of(index).mass) stripped.push_back(index);
  }
  for (int round = 0; round < kMaxRegrowths; ++round) {
    std::vector<pb::GroupErrand> errands;
    for (const size_t index : stripped) {
      GroupModel& model = catalogue.contenders[index].model;
      const GroupModel own = model;
      model.take_potential_of(ancestor_of(index));
      errands.push_back(errand_to_measure(catalogue, index));
      model = own;
    }
    const std::vector<pb::GroupFindings> findings = GroupErrands::run(reader, std::move(errands));
    const std::vector<size_t> indices = std::exchange(stripped, {});
    for (size_t k = 0; k < findings.size(); ++k) {
      GroupModel& model = catalogue.contenders[indices[k]].model;
      if (findings[k].models().empty() || kRegrownDeeperBy * findings[k].models(0).mass() <= model.mass) continue;
      const GroupModel measured = from_wire(findings[k].models(0));
      model.take_potential_of(measured, kRegrownDeeperBy);
      const Vector before = std::exchange(model.drift, measured.drift);
      if (std::sqrt(squared_distance(before, model.drift)) > kDriftThatMatters * measured.top_speed())
        stripped.push_back(indices[k]);
    }
  }
}

// A contender that proves to be no group leaves the contest. Its particles go to its rivals, which are measured again.
std::vector<pb::GroupFindings> measure_contenders(StepReader& reader, Catalogue& catalogue) {
  const std::vector<Contender>& contenders = catalogue.contenders;
  std::vector<pb::GroupFindings> findings(contenders.size());
  std::vector<size_t> due(contenders.size());
  std::iota(due.begin(), due.end(), 0);
  while (!due.empty()) {
    std::vector<pb::GroupErrand> errands(due.size());
    std::ranges::transform(due, errands.begin(), [&](size_t index) { return errand_to_measure(catalogue, index); });
    std::vector<pb::GroupFindings> found = GroupErrands::run(reader, std::move(errands));
    std::vector<size_t> leaving;
    for (size_t k = 0; k < due.size(); ++k) {
      if (found[k].models().empty()) leaving.push_back(due[k]);
      findings[due[k]] = std::move(found[k]);
    }
    catalogue.withdrawn.insert(leaving.begin(), leaving.end());
    due.clear();
    for (size_t index = 0; index < contenders.size(); ++index) {
      const auto was_rival = [&](size_t other) { return contenders[other].model.overlaps(contenders[index].model); };
      if (!catalogue.withdrawn.contains(index) && std::ranges::any_of(leaving, was_rival)) due.push_back(index);
    }
  }
  return findings;
}

// A spherical model holds too little if heavy bodies lie outside its core, and too much if it lies in a disc. Only its
// measurement shows either. Returns whether any model has changed.
bool adjust_extents(Catalogue& catalogue, std::span<const pb::GroupFindings> findings) {
  bool has_changed = false;
  for (size_t index = 0; index < findings.size(); ++index) {
    const pb::GroupFindings& found = findings[index];
    if (found.models().empty()) continue;
    GroupModel& model = catalogue.contenders[index].model;
    if (found.models(0).heavy_radius() > model.core_radius) {
      model.heavy_radius = found.models(0).heavy_radius();
      has_changed = true;
    }
    if (found.own_radius() > 0) {
      model.reach = found.own_radius();
      has_changed = true;
    }
  }
  return has_changed;
}

Catalogue::Group group_from(uint64_t id, size_t contender, pb::GroupFindings findings) {
  if (findings.type_masses_size() != kTypes) throw DataError("the measurement of a group is malformed");
  GroupModel measured = from_wire(findings.models(0));
  findings.clear_models();
  return {id, contender, std::move(measured), std::move(findings)};
}

void sort_by_mass(std::vector<Catalogue::Group>& groups) {
  std::ranges::stable_sort(groups, std::greater(), [](const Catalogue::Group& group) { return group.measured.mass; });
}

Catalogue catalogue_from(StepReader& reader, std::span<const FoundModel> models, const SharedCatalogue& reference) {
  const std::vector<Descent> descents =
      reference ? trace_descents(reader, models, *reference) : std::vector<Descent>(models.size());
  Catalogue catalogue{reference ? reference->reference_step : reader.step()};
  for (size_t index = 0; index < models.size(); ++index) {
    Contender& contender = catalogue.contenders.emplace_back(Contender{models[index].model});
    if (descents[index].id < kFirstNewId) contender.ancestors = ancestors_of(descents[index], descents, *reference);
  }

  regrow_stripped_models(reader, catalogue);

  spdlog::debug("A catalogue measures {} groups", models.size());
  std::vector<pb::GroupFindings> findings = measure_contenders(reader, catalogue);
  if (adjust_extents(catalogue, findings)) findings = measure_contenders(reader, catalogue);
  for (size_t index = 0; index < findings.size(); ++index) {
    if (!findings[index].models().empty())
      catalogue.groups.push_back(group_from(descents[index].id, index, findings[index]));
  }
  sort_by_mass(catalogue.groups);
  for (size_t rank = 1; !reference && rank <= catalogue.groups.size(); ++rank) catalogue.groups[rank - 1].id = rank;
  return catalogue;
}

// For each contender. One with ancestors keeps its own centre, since the deepest that it holds may be its partner's.
std::vector<std::optional<Body>> nuclei_of(const Catalogue& catalogue) {
  std::vector<std::optional<Body>> nuclei(catalogue.contenders.size());
  for (const Catalogue::Group& group : catalogue.groups) {
    const Contender& contender = catalogue.contenders[group.contender];
    const GroupModel& frame = contender.ancestors.empty() ? group.measured : contender.model;
    nuclei[group.contender] = Body{frame.centre, frame.velocity};
  }
  return nuclei;
}

double count_in_groups(const Catalogue& catalogue) {
  double count = 0;
  for (const Catalogue::Group& group : catalogue.groups) count += group.findings.count();
  return count;
}

auto count_lasting(const Catalogue& catalogue) {
  return std::ranges::count_if(catalogue.groups, [](const Catalogue::Group& group) { return group.id < kFirstNewId; });
}

// A nucleus that swings through its own halo is no satellite. It would get no lasting ID of its own.
bool is_better_split(const Catalogue& split, const Catalogue& whole) {
  const double share = count_in_groups(split) / count_in_groups(whole);
  if (count_lasting(split) > count_lasting(whole)) return share > 1 - kCountThatMatters;
  return count_lasting(split) == count_lasting(whole) && split.groups.size() <= whole.groups.size() &&
         share > 1 + kCountThatMatters;
}

// Its greatest rival, if that has been stripped in a major merger of which this group was the heavier side.
std::optional<size_t> partner_of(const Catalogue& catalogue, const Catalogue::Group& group) {
  const auto first_mass = [&](const Catalogue::Group& one) {
    const std::vector<GroupModel>& ancestors = catalogue.contenders[one.contender].ancestors;
    return ancestors.empty() ? 0 : std::ranges::max_element(ancestors, {}, &GroupModel::mass)->mass;
  };
  const auto are_rivals = [&](const Catalogue::Group& one, const Catalogue::Group& other) {
    return catalogue.contenders[one.contender].model.overlaps(catalogue.contenders[other.contender].model);
  };
  const Catalogue::Group* partner = nullptr;
  for (const Catalogue::Group& other : catalogue.groups) {
    if (&other != &group && are_rivals(other, group) && (!partner || first_mass(other) > first_mass(*partner)))
      partner = &other;
  }
  if (!partner) return std::nullopt;
  const double mass = first_mass(*partner);
  if (mass >= first_mass(group) || mass <= kMajorMerger * first_mass(group) ||
      partner->measured.mass > kStrippedBelow * mass)
    return std::nullopt;
  // The group's errand measures the partner again, for which it needs all of that one's rivals.
  const auto is_missing = [&](const Catalogue::Group& other) {
    return are_rivals(other, *partner) && !are_rivals(other, group);
  };
  return std::ranges::any_of(catalogue.groups, is_missing) ? std::nullopt : std::optional(partner->contender);
}

// Either model of two merging galaxies may get their shared halo, but the lighter one captures nothing. So the heavier
// one is unbound again, with all that its partner does not bind.
void hand_over_debris(StepReader& reader, Catalogue& catalogue) {
  for (Catalogue::Group& group : catalogue.groups) {
    const std::optional<size_t> partner = partner_of(catalogue, group);
    if (!partner) continue;
    catalogue.partners[group.contender] = *partner;
    const pb::GroupFindings findings =
        GroupErrands::run(reader, {errand_to_measure(catalogue, group.contender)}).front();
    if (!findings.models().empty() && findings.models(0).mass() > group.measured.mass) {
      group = group_from(group.id, group.contender, findings);
    } else {
      catalogue.partners.erase(group.contender);
    }
  }
  sort_by_mass(catalogue.groups);
}

// Patches of a disc show what they are only when they are measured, and by then they have cut down its model.
Catalogue make_catalogue(StepReader& reader, const SharedCatalogue& reference) {
  const Search search = find_models(reader);
  std::optional<std::vector<FoundModel>> models = search.models;
  Catalogue catalogue = catalogue_from(reader, *models, reference);
  if (auto parts = split_models(reader, search)) {
    Catalogue split = catalogue_from(reader, *parts, reference);
    if (is_better_split(split, catalogue)) {
      catalogue = std::move(split);
      models = std::move(parts);
    }
  }
  for (int round = 0; round < kMaxCorrections; ++round) {
    models = correct_models(reader, *models, nuclei_of(catalogue));
    if (!models) break;
    Catalogue corrected = catalogue_from(reader, *models, reference);
    // A nucleus need not be its group's middle. It may be one of several black holes.
    if (count_in_groups(corrected) < count_in_groups(catalogue)) break;
    catalogue = std::move(corrected);
  }
  if (reference) hand_over_debris(reader, catalogue);
  return catalogue;
}

[[noreturn]] void refuse_large_set() {
  throw HttpError(413,
                  "those groups have too many particles to be selected; add sample=0.01 or less, or select by galaxy");
}

// The exact members of a group that was measured in a sample are not known, so its spherical potential decides.
IdSet members_by_model(StepReader& reader, std::span<const Contender> contest, Step reference_step,
                       const GroupModel& measured, double share) {
  const Claims claims(reader, contest, reference_step);
  const double limit = claims.limit_of_energy(measured);
  pb::Selection around = surroundings_of(contest.front().model);
  thin(around, share);
  IdSet members;
  const auto take = [&](const Particles& particles) {
    for (const uint64_t id : claims.up_to(limit, measured, particles)) members.insert(id);
    if (members.blocks() > kMaxBlocks) refuse_large_set();
  };
  Particles waiting;
  const auto collect = [&](std::span<const Bytes> batch) {
    for (const Bytes& packed : batch) {
      waiting.append(unpack(packed));
      if (waiting.size() >= query_params::kParticlesInLaterScan) take(std::exchange(waiting, {}));
    }
  };
  reader.pick(
      around, {}, [](uint64_t) {}, collect);
  take(waiting);
  return members;
}

}  // namespace

std::vector<Contender> Catalogue::contest_of(size_t contender) const {
  std::vector contest{contenders[contender]};
  for (size_t other = 0; other < contenders.size(); ++other) {
    if (other != contender && !withdrawn.contains(other) && contenders[other].model.overlaps(contest.front().model)) {
      contest.push_back(contenders[other]);
      contest.back().is_partner = partners.contains(contender) && partners.at(contender) == other;
    }
  }
  return contest;
}

Catalogues::Catalogues(const ViewWatch& watch, uint64_t limit_bytes)
    : searches_(watch.threads()),
      catalogues_(watch, std::min(kMemoBytes, limit_bytes / kLimitOverMemo),
                  [](const Catalogue& catalogue) { return catalogue.contenders.size() * kBytesOfAGroup; }),
      members_(watch, std::min(kMemoBytes, limit_bytes / kLimitOverMemo),
               [](const IdSet& ids) { return ids.blocks() * kBytesOfABlock; }) {}

SharedCatalogue Catalogues::catalogue_of(StepReader reader, const SharedCatalogue& reference) {
  const std::string key = key_of(reader, reference ? reference->reference_step : reader.step());
  if (auto known = catalogues_.find(key)) return known;
  const Admission::Ticket ticket = searches_.admit(reader.asker().user, 1 / kMaxSearches, *reader.asker().cancellation);
  reader.set_urgency(pb::QueryTask::WIDE);
  return catalogues_.get(key, kGroupsLast, [&] { return make_catalogue(reader, reference); });
}

SharedCatalogue Catalogues::get(const StepReader& reader, std::optional<uint64_t> reference_step) {
  const SharedCatalogue reference = catalogue_of(open_reference(reader, reference_step), nullptr);
  return reference->reference_step == reader.step() ? reference : catalogue_of(reader, reference);
}

std::shared_ptr<const IdSet> Catalogues::members_of(StepReader reader, const Catalogue& catalogue, uint64_t id,
                                                    double share) {
  const auto group = std::ranges::find(catalogue.groups, id, &Catalogue::Group::id);
  if (group == catalogue.groups.end()) return std::make_shared<const IdSet>();
  if (group->findings.count() < static_cast<double>(kMaxBlocks) / 2) share = 1;  // That serves every sample.
  if (group->findings.count() * share > kMaxMembers) refuse_large_set();
  reader.set_urgency(pb::QueryTask::WIDE);
  return members_.get(fmt::format("{} {} {}", key_of(reader, catalogue.reference_step), id, share), kMembersLast, [&] {
    const Admission::Ticket memory = claim_memory(reader, pb::GroupErrand::MEASURE);
    const std::vector<Contender> contest = catalogue.contest_of(group->contender);
    if (!group->findings.is_exact())
      return members_by_model(reader, contest, catalogue.reference_step, group->measured, share);
    IdSet members;
    for (const uint64_t member : measure_group(reader, contest, catalogue.reference_step).ids) members.insert(member);
    return members;
  });
}

void Catalogues::resolve(const StepReader& reader, pb::Selection& selection) {
  const pb::Selection::Groups named = selection.groups();
  const StepReader reference = open_reference(reader, named.has_since() ? std::optional(named.since()) : std::nullopt);
  const SharedCatalogue then = catalogue_of(reference, nullptr), now = get(reader, reference.step().value);
  const auto present_members = [&](uint64_t id) {
    if (id > then->groups.size() && std::ranges::count(now->groups, id, &Catalogue::Group::id) == 0) {
      throw HttpError(400, "there is no group {}; .../groups lists them", id);
    }
    return members_of(reader, *now, id, named.share());
  };

  IdSet only, except;
  for (const uint64_t id : named.members()) only.insert(*present_members(id));
  for (const uint64_t id : named.debris()) {
    IdSet lost = *members_of(reference, *then, id, named.share());
    lost.erase(*present_members(id));
    only.insert(lost);
  }
  for (const uint64_t id : named.excluded()) except.insert(*present_members(id));
  if (only.blocks() + except.blocks() > kMaxBlocks) refuse_large_set();
  if (named.members_size() + named.debris_size() > 0) *selection.mutable_only_ids() = only.to_wire();
  if (except.blocks() > 0) *selection.mutable_except_ids() = except.to_wire();
  selection.clear_groups();
}

bool Catalogues::sweep() {
  const bool has_members = members_.sweep(kMembersLast);
  return catalogues_.sweep(kGroupsLast) || has_members;
}

}  // namespace driftwell
