#include "cluster/consensus/withdrawn_commits.h"

#include "cluster/consensus/config.h"
#include "cluster/consensus/revocations.h"
#include "store/wire.h"

namespace driftwell {
namespace {

// No commit before the newest checkpoint can be taken back, so the true ones are the lowest, and far fewer than this.
constexpr size_t kMaxCommitsOfARun = 1 << 14;

}  // namespace

void WithdrawnCommits::review(const Histories& histories, const pb::ClusterConfig& config,
                              const pb::ClusterConfig& next, pb::MetadataRecord& news) {
  if (news.has_config()) {
    if (revocations_checksum(next) != revocations_checksum(config)) commits_.clear();
    std::erase_if(commits_, [&](const auto& entry) { return !find_run(next, entry.first); });
    for (const pb::Run& run : next.runs()) {
      if (run.has_suspended_at()) remember(run.id(), history_of(histories, run.id()), {run.suspended_at()});
    }
  }
  std::set<RunId> disputed;
  for (pb::Commit& commit : *news.mutable_commits()) {
    const RunId run = commit.run() != 0 ? commit.run() : active_run(next).id();
    const History& history = history_of(histories, run);
    const pb::Commit* known = history.find({commit.step()});
    if (known && from_wire(known->tally()) != from_wire(commit.tally()) && disputed.insert(run).second) {
      remember(run, history, {});
    }
    if (!commits_.contains(run) || !commits_.at(run).contains(commit.step())) continue;
    const pb::Commit& first = commits_.at(run).at(commit.step());
    if (from_wire(first.tally()) != from_wire(commit.tally())) continue;
    const uint64_t epoch = commit.epoch();
    (commit = first).set_epoch(epoch);
  }
}

void WithdrawnCommits::remember(RunId run, const History& history, Step from) {
  if (history.end() <= from) return;
  std::map<uint64_t, pb::Commit>& commits = commits_[run];
  for (const pb::Commit* commit : history.since(from)) {
    const auto [entry, is_new] = commits.try_emplace(commit->step(), *commit);
    if (is_new) entry->second.clear_costs();
    if (commits.size() > kMaxCommitsOfARun) commits.erase(std::prev(commits.end()));
  }
}

}  // namespace driftwell
