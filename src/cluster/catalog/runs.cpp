#include "cluster/catalog/runs.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/bytes.h"
#include "cluster/catalog/run_order.h"
#include "cluster/catalog/wanted.h"
#include "dynamics/model.h"
#include "proto/trust.pb.h"

namespace driftwell {

// While one run replaces another of the same name, the name still means the old one.
const pb::Run* find_run(const pb::ClusterConfig& config, std::string_view name) {
  for (const pb::Run* run : runs_in_order(config)) {
    if (!run->hidden() && run->name() == name) return run;
  }
  return nullptr;
}

const pb::Run* find_run_by_name_or_id(const pb::ClusterConfig& config, std::string_view text) {
  for (const pb::Run& run : config.runs()) {
    if (!run.hidden() && run_id_text(run.id()) == text) return &run;
  }
  return find_run(config, text);
}

std::string run_id_text(RunId id) { return fmt::format("{:016x}", id); }

bool is_run_id_text(std::string_view text) {
  return text.size() == run_id_text(0).size() && text.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

std::string flaw_of_name(std::string_view name) {
  constexpr size_t kMaxLength = 64;
  const auto is_allowed = [](char c) { return c >= ' ' && c <= '~' && c != '/'; };
  if (name.size() > kMaxLength || !std::ranges::all_of(name, is_allowed)) {
    return fmt::format("a run's name has at most {} plain ASCII characters, and no '/'", kMaxLength);
  }
  if (name == "." || name == "..") return "a run's name cannot be . or .., since clients take those out of a URL";
  if (is_run_id_text(name)) {
    return "a run's name cannot be 16 hexadecimal digits, since it would pass for the ID of a run";
  }
  return "";
}

const pb::Run& default_run(const pb::ClusterConfig& config, const Histories& histories) {
  const pb::Run* last = nullptr;
  const std::vector<const pb::Run*> runs = runs_in_order(config);
  for (auto next = runs.rbegin(); next != runs.rend(); ++next) {
    const pb::Run& run = **next;
    if (run.hidden() || !run.submitter().empty()) continue;
    if (!history_of(histories, run.id()).empty()) return run;
    if (!last) last = &run;
  }
  return last ? *last : pb::Run::default_instance();
}

std::vector<const pb::Run*> lineage_of(const pb::ClusterConfig& config, const pb::Run& run) {
  std::vector<const pb::Run*> lineage{&run};
  // A parent comes earlier in the list than its branches.
  for (auto other = config.runs().rbegin(); other != config.runs().rend(); ++other) {
    if (other->id() == lineage.front()->parent()) lineage.insert(lineage.begin(), &*other);
  }
  return lineage;
}

const pb::Run& run_with_step(const pb::ClusterConfig& config, const pb::Run& run, Step step) {
  const std::vector<const pb::Run*> lineage = lineage_of(config, run);
  const auto has_step = [&](const pb::Run* ancestor) { return ancestor->first_step() <= step.value; };
  const auto found = std::find_if(lineage.rbegin(), lineage.rend(), has_step);
  return found == lineage.rend() ? run : **found;
}

std::map<RunId, Step> shared_ends(const pb::ClusterConfig& config, RunId without) {
  std::map<RunId, Step> ends;
  // From the end of the list, so that each run comes after all of its branches.
  for (auto run = config.runs().rbegin(); run != config.runs().rend(); ++run) {
    const bool is_gone = run->hidden() || run->id() == without;
    if (run->parent() == 0 || (is_gone && !ends.contains(run->id()))) continue;
    Step inherited_end{run->first_step()};
    if (is_gone) inherited_end = std::min(inherited_end, ends.at(run->id()));
    ends[run->parent()] = std::max(ends[run->parent()], inherited_end);
  }
  return ends;
}

std::map<RunId, Step> needed_ends(const pb::ClusterConfig& config) {
  std::map<RunId, Step> ends = shared_ends(config);
  for (const pb::Run& run : config.runs()) {
    if (!is_recoverable(run)) continue;
    const std::vector<const pb::Run*> lineage = lineage_of(config, run);
    uint64_t first_of_later = UINT64_MAX;  // An ancestor that begins no earlier than this has no step of the run.
    for (auto source = lineage.rbegin(); source != lineage.rend(); ++source) {
      const uint64_t first = (*source)->first_step();
      Step& end = ends[(*source)->id()];
      if ((*source)->model().empty() && first < first_of_later) end = std::max(end, Step{first + 1});
      first_of_later = std::min(first_of_later, first);
    }
  }
  return ends;
}

std::map<RunId, Step> ends_of_use(const pb::ClusterConfig& config) {
  std::map<RunId, Step> ends = needed_ends(config);
  for (const pb::Run& run : config.runs()) {
    if (!run.hidden()) ends[run.id()] = {UINT64_MAX};
  }
  return ends;
}

bool is_in_use(const pb::ClusterConfig& config, const pb::Run& run, Step step) {
  return !is_deleted(run) || step < shared_ends(config)[run.id()];
}

std::vector<const pb::Commit*> commits_since(const pb::ClusterConfig& config, const pb::Run& run,
                                             const Histories& histories, Step from) {
  std::vector<const pb::Commit*> commits = history_of(histories, run.id()).since(from);
  uint64_t end = run.first_step();
  const std::vector<const pb::Run*> lineage = lineage_of(config, run);
  for (auto ancestor = lineage.rbegin() + 1; ancestor != lineage.rend() && from.value <= end; ++ancestor) {
    const History& history = history_of(histories, (*ancestor)->id());
    // Both have a commit for the step at which they part, but only the parent's has its energies.
    const pb::Commit* parting = history.find({end});
    if (parting && !commits.empty() && commits[0]->step() == end &&
        commits[0]->tally().state_low() == parting->tally().state_low()) {
      commits[0] = parting;
    }
    std::vector<const pb::Commit*> earlier = history.since(from);
    std::erase_if(earlier, [&](const pb::Commit* commit) { return commit->step() >= end; });
    commits.insert(commits.begin(), earlier.begin(), earlier.end());
    end = std::min(end, (*ancestor)->first_step());
  }
  return commits;
}

std::vector<std::string> alert_texts(const pb::ClusterConfig& config) {
  std::vector<std::string> texts;
  for (const pb::Alert& alert : config.alerts()) texts.push_back(alert.text());
  return texts;
}

bool is_blocked(const pb::ClusterConfig& config, RunId run) {
  return std::ranges::count(config.retention().losses().blocked_runs(), run) > 0;
}

const pb::Tally* tally_of(const pb::Run& run, const History& history, Step step) {
  if (const pb::Commit* commit = history.find(step)) return &commit->tally();
  return step.value == run.first_step() && run.has_initial() ? &run.initial() : nullptr;
}

// Setting up a model takes a while, and a submission asks about its own many times.
uint64_t particles_of_model(const std::string& model) {
  thread_local std::optional<std::pair<std::string, uint64_t>> last;
  if (!last || last->first != model) last = std::pair(model, Model::parse(model)->count());
  return last->second;
}

uint64_t particles_of(const pb::ClusterConfig& config, const Histories& histories, const pb::Run& run) {
  const History& history = history_of(histories, run.has_replay() ? run.replay().run() : run.id());
  if (!history.empty()) return history.newest().tally().count();
  const pb::Slots* slots = find_slots(config.retention(), run.id());
  return slots && slots->particles() > 0 ? slots->particles() : run.initial().count();
}

bool wants_steps(const pb::Run& run, const History& history) {
  if (run.id() == 0 || is_deleted(run) || run.state() == pb::Run::FAILED) return false;
  if (history.empty()) return run.state() != pb::Run::STOPPED;
  return run.state() == pb::Run::RUNNING && (!run.has_last_step() || history.end().value <= run.last_step());
}

}  // namespace driftwell
