#include "query/groups/catalogues.h"

#include <numeric>

#include "cluster/consensus/revocations.h"
#include "query/answers/parameters.h"
#include "query/answers/samples.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

constexpr Duration kGroupsLast = 1h;
constexpr Duration kMembersLast = 5min;
constexpr size_t kBytesOfAGroup = 4096, kBytesOfABlock = 64;
constexpr size_t kMemoBytes = 48 << 20;
constexpr double kMaxSearches = 4;
// Every server that is scanned gets a selection's sets, at 15 bytes a block.
constexpr size_t kMaxBlocks = 300'000;
constexpr double kMaxMembers = 64.0 * kMaxBlocks;
// A group that the reference step did not have gets a number from here on. All stay exact in JSON's numbers.
constexpr uint64_t kFirstNewId = 1'000'000'000'000;

// Nothing checks another server's part in a catalogue, so none is used across a revocation.
std::string key_of(const StepReader& reader) {
  return fmt::format("{} {} {}", reader.run().id(), reader.step().value,
                     revocations_checksum(*reader.pool().watch.view()->config));
}

StepReader open_reference(const StepReader& reader, std::optional<uint64_t> step) {
  const PoolView view = reader.pool().view();
  for (const pb::Run* run : lineage_of(*view.config, view.run())) {
    if (!step && is_held(*view.config, run->id(), {run->first_step()})) step = run->first_step();
  }
  if (!step || Step{*step} == reader.step()) return reader;
  return {reader.pool(), reader.pool().run, std::to_string(*step), reader.asker()};
}

// The number of the group that has the best claim to the body, from 1 on, or 0 if none has any.
uint64_t owner_of(const StepGroups& found, const Body& body) {
  std::pair<double, uint64_t> best;
  for (size_t index = 0; index < found.groups.size(); ++index) {
    if (const double density = found.groups[index].model.density_at(body); density > best.first)
      best = {density, index + 1};
  }
  return best.second;
}

std::vector<uint64_t> inherit_ids(const StepGroups& now, const StepGroups& then, StepReader& reference) {
  std::set<uint64_t> tracers;
  for (const Group& group : now.groups)
    tracers.insert(group.findings.tracers().begin(), group.findings.tracers().end());
  std::map<uint64_t, uint64_t> owners;
  reference.set_urgency(pb::QueryTask::WIDE);
  for (auto next = tracers.begin(); next != tracers.end();) {
    pb::Selection some;
    while (next != tracers.end() && some.ids_size() < static_cast<int>(kMaxIds)) some.add_ids(*next++);
    const Particles particles = reference.pick_all(some);
    const std::vector<Body> bodies = bodies_of(reference.physics(), particles);
    for (size_t i = 0; i < bodies.size(); ++i) owners[particles.id[i]] = owner_of(then, bodies[i]);
  }

  std::vector<uint64_t> ids;
  for (const Group& group : now.groups) {
    std::map<uint64_t, int> votes{{0, 0}};
    uint64_t hash = 0;
    for (const uint64_t tracer : group.findings.tracers()) {
      ++votes[owners[tracer]];
      hash = sample_hash(tracer, hash);
    }
    const uint64_t ancestor = std::ranges::max_element(votes, {}, [](const auto& vote) { return vote.second; })->first;
    ids.push_back(ancestor != 0 && std::ranges::count(ids, ancestor) == 0 ? ancestor
                                                                          : kFirstNewId + hash % kFirstNewId);
  }
  return ids;
}

[[noreturn]] void refuse_large_set() {
  throw HttpError(413,
                  "those groups have too many particles to be selected; add sample=0.01 or less, or select by galaxy");
}

// The exact members of a group that was measured in a sample are not known, so its spherical model decides.
IdSet members_by_model(StepReader& reader, const Group& group, std::span<const GroupModel> rivals, double share) {
  constexpr uint64_t kItemsInAPiece = 4 * query_params::kPieceParticles;
  if (group.findings.count() * share > kMaxMembers) refuse_large_set();
  pb::Selection around = surroundings_of(group.model);
  thin(around, share);
  IdSet members;
  const auto take = [&](const Bytes& packed) {
    const Particles particles = unpack(packed);
    const std::vector<Body> bodies = bodies_of(reader.physics(), particles);
    for (size_t i = 0; i < bodies.size(); ++i) {
      if (group.model.energy_of(bodies[i]) < 0 && has_best_claim(group.model, rivals, bodies[i]))
        members.insert(particles.id[i]);
    }
  };
  reader.pick(
      around, {}, [](uint64_t) {},
      [&](std::span<const Bytes> batch) {
        for (const Bytes& packed : batch) reader.compute(kItemsInAPiece, [&] { take(packed); });
        if (members.blocks() > kMaxBlocks) refuse_large_set();
      });
  return members;
}

}  // namespace

Catalogues::Catalogues(const ViewWatch& watch)
    : searches_(watch.threads()),
      groups_(watch, kMemoBytes,
              [](const StepGroups& found) { return (found.groups.size() + found.dissolved.size()) * kBytesOfAGroup; }),
      ids_(watch, kMemoBytes, [](const std::vector<uint64_t>& ids) { return ids.size() * sizeof(uint64_t); }),
      members_(watch, kMemoBytes, [](const IdSet& ids) { return ids.blocks() * kBytesOfABlock; }) {}

std::shared_ptr<const StepGroups> Catalogues::groups_of(StepReader reader) {
  if (auto known = groups_.find(key_of(reader))) return known;
  const Admission::Ticket ticket = searches_.admit(reader.asker().user, 1 / kMaxSearches, *reader.asker().cancellation);
  reader.set_urgency(pb::QueryTask::WIDE);
  return groups_.get(key_of(reader), kGroupsLast, [&] { return find_groups(reader); });
}

Catalogue Catalogues::get(const StepReader& reader, std::optional<uint64_t> reference_step) {
  StepReader reference = open_reference(reader, reference_step);
  Catalogue catalogue{groups_of(reader), {}, reference.step()};
  if (reference.step() == reader.step() || catalogue.found->groups.empty()) {
    catalogue.ids.resize(catalogue.found->groups.size());
    std::iota(catalogue.ids.begin(), catalogue.ids.end(), 1);
    return catalogue;
  }
  const std::shared_ptr<const StepGroups> then = groups_of(reference);
  catalogue.ids = *ids_.get(key_of(reader) + " " + key_of(reference), kGroupsLast,
                            [&] { return inherit_ids(*catalogue.found, *then, reference); });
  return catalogue;
}

std::shared_ptr<const IdSet> Catalogues::members_of(StepReader reader, size_t index, double share) {
  const std::shared_ptr<const StepGroups> found = groups_of(reader);
  const Group& group = found->groups.at(index);
  if (group.findings.count() < static_cast<double>(kMaxBlocks) / 2) share = 1;  // That serves every sample.
  reader.set_urgency(pb::QueryTask::WIDE);
  return members_.get(fmt::format("{} {} {}", key_of(reader), index, share), kMembersLast, [&] {
    const std::vector<GroupModel> rivals = found->rivals_of(group);
    if (!group.findings.is_exact()) return members_by_model(reader, group, rivals, share);
    IdSet members;
    for (const uint64_t id : measure_group(reader, group.model, rivals).ids) members.insert(id);
    return members;
  });
}

void Catalogues::resolve(const StepReader& reader, pb::Selection& selection) {
  const pb::Selection::Groups named = selection.groups();
  const Catalogue catalogue = get(reader, named.has_since() ? std::optional(named.since()) : std::nullopt);
  const StepReader reference = open_reference(reader, catalogue.reference_step.value);
  const double share = named.share();
  const size_t original_count = groups_of(reference)->groups.size();
  const auto present_members = [&](uint64_t id) {
    const size_t index = std::ranges::find(catalogue.ids, id) - catalogue.ids.begin();
    if (index < catalogue.ids.size()) return members_of(reader, index, share);
    if (id <= original_count) return std::make_shared<const IdSet>();  // It has dissolved.
    throw HttpError(400, "there is no group {}; .../groups lists them", id);
  };

  IdSet only, except;
  for (const uint64_t id : named.members()) only.insert(*present_members(id));
  for (const uint64_t id : named.debris()) {
    IdSet lost = id <= original_count ? *members_of(reference, id - 1, share) : IdSet();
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
  const bool has_ids = ids_.sweep(kGroupsLast), has_members = members_.sweep(kMembersLast);
  return groups_.sweep(kGroupsLast) || has_ids || has_members;
}

}  // namespace driftwell
