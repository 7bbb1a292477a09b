#include "cluster/consensus/history_tails.h"

#include <algorithm>

#include "base/bytes.h"
#include "cluster/consensus/config.h"
#include "cluster/consensus/disputes.h"

namespace driftwell {
namespace {

std::vector<RunId> named_runs(const pb::Poll::Question& question) {
  std::vector<RunId> runs;
  for (const auto& entry : question.history_ends()) runs.push_back(entry.first);
  std::ranges::sort(runs);
  return runs;
}

std::map<RunId, uint64_t> stated_tails(const pb::Poll::Question& question) {
  std::map<RunId, uint64_t> tails;
  if (question.tails_size() != question.history_ends_size()) return tails;
  int place = 0;
  for (const RunId run : named_runs(question)) {
    if (const uint64_t tail = question.tails(place++); tail != 0) tails.emplace_hint(tails.end(), run, tail);
  }
  return tails;
}

}  // namespace

uint64_t tail_checksum(RunId run, const std::vector<const pb::Commit*>& commits) {
  std::vector<uint64_t> words{run};
  for (const pb::Commit* commit : commits) {
    if (Step{commit->step()} < overlap_before({commits.back()->step() + 1})) continue;
    words.insert(words.end(), {commit->step(), commit->tally().state_low(), commit->tally().state_high()});
  }
  return checksum({reinterpret_cast<const char*>(words.data()), words.size() * sizeof(uint64_t)}) | 1;
}

uint64_t tail_checksum(RunId run, const History& history) {
  return tail_checksum(run, history.since(overlap_before(history.end())));
}

void state_tails(pb::Poll::Question& question, const pb::ClusterConfig& config, const Histories& histories,
                 const std::set<RunId>& contested) {
  for (const RunId id : named_runs(question)) {
    const pb::Run* run = find_run(config, id);
    const bool is_stated = run && run->has_suspended_at() && !contested.contains(id);
    question.add_tails(is_stated ? tail_checksum(id, history_of(histories, id)) : 0);
  }
}

void add_commits_from(Step end, const History& history, Commits& commits) {
  for (const pb::Commit* commit : history.since(overlap_before(end))) *commits.Add() = *commit;
}

void add_commits_for(const pb::Poll::Question& question, const Histories& histories, Commits& commits) {
  const std::map<RunId, uint64_t> tails = stated_tails(question);
  for (const auto& [run, history] : histories) {
    if (!question.history_ends().contains(run)) continue;
    if (tails.contains(run) && tails.at(run) == tail_checksum(run, history)) continue;
    add_commits_from({question.history_ends().at(run)}, history, commits);
  }
}

void omit_matching_runs(const pb::Poll::Question& question, const std::function<uint64_t(RunId)>& own_tail,
                        pb::NodeStatus& status) {
  auto& ends = *status.mutable_history_ends();
  for (const auto& [run, tail] : stated_tails(question)) {
    status.set_omits_matching_runs(true);
    if (own_tail(run) == tail) {
      ends.erase(run);
    } else if (!ends.contains(run)) {
      ends[run] = 0;
    }
  }
}

void restore_matching_runs(const pb::Poll::Question& question, pb::Answers& answers) {
  std::map<uint64_t, RunId> runs;
  for (const auto& [run, tail] : stated_tails(question)) runs[tail] = run;
  for (pb::NodeStatus& status : *answers.mutable_servers()) {
    status.clear_matching_tails();
    if (!status.omits_matching_runs()) continue;
    for (const auto& [tail, run] : runs) {
      if (status.mutable_history_ends()->insert({run, question.history_ends().at(run)}).second)
        status.add_matching_tails(tail);
    }
  }
}

std::set<RunId> extract_contested_runs(const pb::Poll::Question& question, pb::Answers& answers) {
  const std::map<RunId, uint64_t> tails = stated_tails(question);
  std::set<RunId> contested;
  for (const pb::Commit& commit : answers.commits()) {
    if (tails.contains(commit.run())) contested.insert(commit.run());
  }
  erase_runs(*answers.mutable_commits(), contested);
  if (!contested.empty()) answers.clear_history_epoch();
  return contested;
}

}  // namespace driftwell
