#include "cluster/consensus/disputes.h"

#include <algorithm>

namespace driftwell {
namespace {

// The runs in which the two give a step different digests.
std::set<RunId> disputed_runs(const Commits& ours, const Commits& theirs) {
  std::map<std::pair<RunId, uint64_t>, uint64_t> digests;
  for (const pb::Commit& commit : ours) digests[{commit.run(), commit.step()}] = commit.tally().state_low();
  std::set<RunId> runs;
  for (const pb::Commit& commit : theirs) {
    const auto found = digests.find({commit.run(), commit.step()});
    if (found != digests.end() && found->second != commit.tally().state_low()) runs.insert(commit.run());
  }
  return runs;
}

uint64_t epoch_of_newest(const Commits& commits, RunId run) {
  return std::ranges::find(commits.rbegin(), commits.rend(), run, &pb::Commit::run)->epoch();
}

}  // namespace

void erase_runs(Commits& commits, const std::set<RunId>& runs) {
  const auto goes = [&](const pb::Commit& commit) { return runs.contains(commit.run()); };
  commits.erase(std::remove_if(commits.begin(), commits.end(), goes), commits.end());
}

void merge_histories(pb::Answers& into, pb::Answers& from) {
  const uint64_t ours = into.history_epoch();
  const uint64_t theirs = from.history_epoch();
  for (const RunId run : disputed_runs(into.commits(), from.commits())) {
    const bool is_theirs_later =
        std::pair(theirs, epoch_of_newest(from.commits(), run)) > std::pair(ours, epoch_of_newest(into.commits(), run));
    erase_runs(*(is_theirs_later ? into : from).mutable_commits(), {run});
  }
  into.set_history_epoch(std::max(ours, theirs));
  keep_longer_histories(*into.mutable_commits(), std::move(*from.mutable_commits()));
}

uint64_t vouched_history_epoch(const pb::Poll::Question& question, const pb::Answers& answers) {
  const auto was_named = [&](const pb::Run& run) { return question.history_ends().contains(run.id()); };
  return std::ranges::all_of(answers.config().runs(), was_named) ? answers.history_epoch() : 0;
}

bool settle_disputes(Histories& histories, Epoch history_epoch, const std::map<RunId, Step>& fixed_ends,
                     pb::MetadataRecord& news) {
  bool has_changed = false;
  std::set<RunId> outranked;
  for (const pb::Commit& commit : news.commits()) {
    const pb::Commit* known = history_of(histories, commit.run()).find({commit.step()});
    if (!known || known->tally().state_low() == commit.tally().state_low()) continue;
    const auto fixed = fixed_ends.find(commit.run());
    if (outranked.contains(commit.run()) || (fixed != fixed_ends.end() && Step{commit.step()} < fixed->second))
      continue;
    if (std::pair(news.history_epoch(), commit.epoch()) > std::pair(history_epoch.value, known->epoch())) {
      histories[commit.run()] = histories[commit.run()].before({commit.step()});
      has_changed = true;
    } else {
      outranked.insert(commit.run());
    }
  }
  erase_runs(*news.mutable_commits(), outranked);
  return has_changed;
}

}  // namespace driftwell
