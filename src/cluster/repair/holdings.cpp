#include "cluster/repair/holdings.h"

#include <algorithm>

#include "cluster/consensus/context.h"
#include "store/whole_version.h"
#include "store/wire.h"

namespace driftwell {

std::map<Step, WholeVersion> whole_versions(const pb::Run& run, const History& history, const Participants& servers,
                                            Holders holders) {
  std::map<Version, std::vector<Listing>> versions;
  for (const auto& [server, node_status] : servers) {
    if (holders == Holders::with_room && node_status.disk().refuses_writes()) continue;
    for (const pb::SliceInfo& wire : node_status.slices()) {
      const SliceInfo info = from_wire(wire);
      if (info.version.run == run.id()) versions[info.version].push_back({server, info});
    }
  }

  std::map<Step, WholeVersion> whole;
  for (const auto& [version, listings] : versions) {
    const pb::Tally* expected = tally_of(run, history, version.step);
    const std::optional<HeldSlices> held = expected ? whole_slices(listings, from_wire(*expected)) : std::nullopt;
    if (!held) continue;
    std::vector<FoundSlice> slices;
    for (const auto& [id, slice] : *held)
      slices.push_back({id, slice.info.from, slice.info.tally.count, slice.holders, slice.unable});
    std::stable_sort(slices.begin(), slices.end(), [](const auto& a, const auto& b) { return a.from < b.from; });
    whole[version.step] = {version, std::move(slices)};
  }
  return whole;
}

std::optional<WholeVersion> newest_whole_version(const pb::Run& run, const History& history,
                                                 const Participants& servers, Holders holders) {
  auto whole = whole_versions(run, history, servers, holders);
  if (whole.empty()) return std::nullopt;
  return std::move(whole.rbegin()->second);
}

FallbackPage fallback_steps(const pb::ClusterConfig& config, const pb::Run& run, const History& history, Step newest) {
  constexpr size_t kServerStepsAPage = 4800;  // Eight steps in a pool of 600.
  const size_t page_size = std::max<size_t>(kServerStepsAPage / std::max(config.members_size(), 1), 1);
  std::set<Step> held = lasting_steps(config, run.id(), history.end());
  // Recent steps mostly share their holders with the newest, so only one page of them is worth asking about.
  const Step oldest_recent = oldest_recent_step(config, run.id());
  for (Step step = history.end(); step > oldest_recent && history.end().value - step.value < page_size; step = step - 1)
    held.insert(step - 1);

  FallbackPage page;
  auto next = std::make_reverse_iterator(held.upper_bound(newest));
  for (; next != held.rend() && page.steps.size() < page_size; ++next) page.steps.insert(*next);
  if (next != held.rend()) page.next_newest = *next;
  page.steps.merge(steps_held_for(config, run.id(), {pb::Hold::CHECKPOINT}, history.end()));
  page.steps.insert({run.first_step()});
  return page;
}

void list_slices(const Store& store, const pb::Poll::Question& question, pb::NodeStatus& node_status) {
  if (question.steps().empty()) return;
  const std::set<uint64_t> steps(question.steps().begin(), question.steps().end());
  std::vector<Version> versions = store.versions(question.run());
  // While lost steps are recomputed, the work to go on from is in the latest epoch, not at the latest step.
  std::sort(versions.begin(), versions.end(),
            [](const Version& a, const Version& b) { return std::tie(a.epoch, a.step) > std::tie(b.epoch, b.step); });
  const size_t recent = question.deep() ? 2 * kRunAheadSteps : 0;
  for (size_t i = 0; i < versions.size(); ++i) {
    if (i >= recent && !steps.contains(versions[i].step.value)) continue;
    for (const SliceInfo& info : store.slices(versions[i])) *node_status.add_slices() = to_wire(info);
  }
}

}  // namespace driftwell
