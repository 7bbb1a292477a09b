#include "query/groups/catalogues.h"

#include <utility>

#include "query/answers/answer_memory.h"
#include "query/answers/cache_key.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

constexpr Duration kGroupsLast = 1h;
constexpr Duration kMembersLast = 5min;
constexpr size_t kBytesOfASystem = 9000, kBytesOfABlock = 64;
constexpr uint64_t kMemoBytes = 48 << 20, kLimitOverMemo = 32;
constexpr double kMaxSearches = 4;
// Every server that is scanned gets a selection's sets, at 15 bytes a block.
constexpr size_t kMaxBlocks = 300'000;
constexpr double kMaxMembers = 64.0 * kMaxBlocks;

std::string key_of(const StepReader& reader, const StepReader& reference, std::span<const IdRange> named) {
  std::string key = cache_key(reader, cache_key(reference));
  for (const IdRange& range : named) key += fmt::format(" {}:{}", range.first, range.last);
  return key;
}

StepReader open_reference(const StepReader& reader, const pb::Selection::Groups& asked) {
  std::optional<uint64_t> step = asked.has_since() ? std::optional(asked.since()) : std::nullopt;
  const PoolView view = reader.pool().view();
  for (const pb::Run* run : lineage_of(*view.config, view.run())) {
    // The asked run may have branched off before an ancestor's first step.
    const Step first{run->first_step()};
    const bool is_shared = run_with_step(*view.config, view.run(), first).first_step() == first.value;
    if (!step && is_shared && is_held(*view.config, run->id(), first)) step = first.value;
  }
  if (!step || Step{*step} == reader.step()) return reader;
  return {reader.pool(), reader.pool().run, std::to_string(*step), reader.asker()};
}

size_t bytes_of(const Catalogue& catalogue) {
  size_t bytes = kBytesOfASystem * (catalogue.groups.size() + catalogue.origins->all.size());
  for (const Group& group : catalogue.groups) bytes += group.system.members ? group.system.members->SpaceUsedLong() : 0;
  return bytes;
}

Admission::Ticket claim_memory(const StepReader& reader) {
  constexpr uint64_t kBytesOfASampledParticle = 800;  // It is in several samples at once, and in a tree.
  const uint64_t count = std::min(reader.commit().tally().count(), kSampleOfAGroup);
  return reader.pool().memory.claim_for_errand(count * kBytesOfASampledParticle, *reader.asker().cancellation);
}

[[noreturn]] void refuse_large_set() {
  throw HttpError(413,
                  "those groups have too many particles to be selected; add sample=0.01 or less, or select by galaxy");
}

// Of a group that was measured in a sample. It reads all that its well could hold.
IdSet list_members(StepReader& reader, StepReader& reference, const Catalogue& catalogue, const Group& group,
                   double share) {
  Sampler now(reader, {}, kSampleOfAGroup), earlier(reference, {}, kSampleOfAGroup);
  const SourceList& sources = catalogue.origins->sources;
  Measurer measurer(now, reader.step() == reference.step() ? now : earlier, sources);
  const std::vector<const System*> own{&group.system}, satellites = catalogue.satellites_of(group);
  IdRange ids{UINT64_MAX, 0};
  for (const size_t source : group.system.sources) {
    for (const IdRange& range : sources.labels.ranges_of(sources.all[source].label))
      ids = {std::min(ids.first, range.first), std::max(ids.last, range.last)};
  }
  pb::Selection around = now.selection_of({ids, group.system.well.ball()});
  thin(around, share);

  IdSet members;
  const auto take = [&](const Particles& unsorted) {
    const Particles particles = sorted_by_id(unsorted);
    const Mask is_held = measurer.held_by_any(particles, own), is_taken = measurer.held_by_any(particles, satellites);
    for (size_t i = 0; i < particles.size(); ++i) {
      if (is_held[i] && !is_taken[i]) members.insert(particles.id[i]);
    }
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

Catalogues::Catalogues(const ViewWatch& watch, uint64_t limit_bytes)
    : searches_(watch.threads()),
      catalogues_(watch, std::min(kMemoBytes, limit_bytes / kLimitOverMemo), bytes_of),
      members_(watch, std::min(kMemoBytes, limit_bytes / kLimitOverMemo),
               [](const IdSet& ids) { return ids.blocks() * kBytesOfABlock; }) {}

SharedCatalogue Catalogues::catalogue_of(StepReader reader, StepReader reference, std::span<const IdRange> named) {
  const std::string key = key_of(reader, reference, named);
  if (auto known = catalogues_.find(key)) return known;
  const SharedCatalogue first = reader.step() == reference.step() ? nullptr : catalogue_of(reference, reference, named);
  const Admission::Ticket ticket = searches_.admit(reader.asker().user, 1 / kMaxSearches, *reader.asker().cancellation);
  reader.set_urgency(pb::QueryTask::WIDE);
  reference.set_urgency(pb::QueryTask::WIDE);
  return catalogues_.get(key, kGroupsLast, [&] {
    const Admission::Ticket memory = claim_memory(reader);
    return first ? make_later_catalogue(reader, reference, first->origins) : make_first_catalogue(reader, named);
  });
}

SharedCatalogue Catalogues::get(const StepReader& reader, const pb::Selection::Groups& asked) {
  return catalogue_of(reader, open_reference(reader, asked), from_wire(asked.sources()));
}

std::shared_ptr<const IdSet> Catalogues::members_of(StepReader reader, StepReader reference,
                                                    std::span<const IdRange> named, uint64_t id, double share) {
  const SharedCatalogue catalogue = catalogue_of(reader, reference, named);
  if (std::ranges::count(catalogue->origins->all, id, &Origins::Origin::id) == 0)
    throw HttpError(400, "there is no group {}; .../groups lists them", id);
  const auto group = std::ranges::find(catalogue->groups, id, &Group::id);
  if (group == catalogue->groups.end()) return std::make_shared<const IdSet>();
  if (group->system.members) {
    const auto listed = std::make_shared<IdSet>();
    listed->insert(*group->system.members);
    return listed;
  }
  if (group->count < static_cast<double>(kMaxBlocks) / 2) share = 1;  // That serves every sample.
  if (group->count * share > kMaxMembers) refuse_large_set();
  reader.set_urgency(pb::QueryTask::WIDE);
  reference.set_urgency(pb::QueryTask::WIDE);
  return members_.get(fmt::format("{} {} {}", key_of(reader, reference, named), id, share), kMembersLast, [&] {
    const Admission::Ticket memory = claim_memory(reader);
    return list_members(reader, reference, *catalogue, *group, share);
  });
}

void Catalogues::resolve(const StepReader& reader, pb::Selection& selection) {
  const pb::Selection::Groups asked = selection.groups();
  const StepReader reference = open_reference(reader, asked);
  const std::vector<IdRange> named = from_wire(asked.sources());
  const auto members_in = [&](const StepReader& step, uint64_t id) {
    return members_of(step, reference, named, id, asked.share());
  };

  IdSet only, except;
  for (const uint64_t id : asked.members()) only.insert(*members_in(reader, id));
  for (const uint64_t id : asked.debris()) {
    IdSet lost = *members_in(reference, id);
    lost.erase(*members_in(reader, id));
    only.insert(lost);
  }
  for (const uint64_t id : asked.excluded()) except.insert(*members_in(reader, id));
  if (only.blocks() + except.blocks() > kMaxBlocks) refuse_large_set();
  if (asked.members_size() + asked.debris_size() > 0) *selection.mutable_only_ids() = only.to_wire();
  if (except.blocks() > 0) *selection.mutable_except_ids() = except.to_wire();
  selection.clear_groups();
}

bool Catalogues::sweep() {
  const bool has_members = members_.sweep(kMembersLast);
  return catalogues_.sweep(kGroupsLast) || has_members;
}

}  // namespace driftwell
