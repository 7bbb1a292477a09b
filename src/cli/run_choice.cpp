#include "cli/run_choice.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/errors.h"
#include "cluster/catalog/runs.h"
#include "query/records.h"

namespace driftwell {
namespace {

std::optional<uint64_t> number_or_none(const Json& value) {
  return value.is_null() ? std::nullopt : std::optional(value.get<uint64_t>());
}

}  // namespace

CLI::Option* add_run_option(CLI::App& command, std::string& run, const std::string& help) {
  const auto is_given = [](const std::string& name) { return name.empty() ? "give the name of a run" : ""; };
  return command.add_option("--run", run, help)->type_name("NAME")->check(is_given);
}

RunList::RunList(const Json& list, std::string submitter) : submitter_(std::move(submitter)) {
  for (const Json& run : list.at("runs")) {
    runs_.push_back({.id = std::stoull(run.at("id").get<std::string>(), nullptr, 16),
                     .name = run.at("name"),
                     .stage = run.at("stage"),
                     .is_default = run.at("default"),
                     .step = number_or_none(run.at("step")),
                     .last_step = number_or_none(run.at("last_step")),
                     .kept_steps = run.at("kept_steps"),
                     .has_share = !run.value("share", Json()).is_null()});
    if (run.value("submitter", Json()).is_string()) runs_.back().submitter = run.at("submitter");
    for (const char* field : kDoubtFields) runs_.back().doubts += run.value(field, Json()).dump();
  }
}

std::vector<const ListedRun*> RunList::at_stage(std::string_view stage) const {
  std::vector<const ListedRun*> found;
  for (const ListedRun& run : runs_) {
    if ((stage.empty() || run.stage == stage) && run.submitter == submitter_) found.push_back(&run);
  }
  return found;
}

std::string RunList::names() const {
  std::vector<std::string> names(runs_.size());
  std::ranges::transform(runs_, names.begin(), &ListedRun::name);
  constexpr size_t kMostNames = 20;
  if (names.size() > kMostNames) {
    names.resize(kMostNames);
    names.push_back(fmt::format("and {} more", runs_.size() - kMostNames));
  }
  return fmt::format("{}", fmt::join(names, ", "));
}

const ListedRun* RunList::at_work() const {
  for (const bool has_share : {false, true}) {
    for (const char* stage : {"advancing", "queued", "blocked"}) {
      for (const ListedRun* run : at_stage(stage)) {
        if (run->has_share == has_share) return run;
      }
    }
  }
  return nullptr;
}

const ListedRun* RunList::ahead_of(RunId id) const {
  const auto run = std::ranges::find(runs_, id, &ListedRun::id);
  const ListedRun* ahead = at_work();
  return run != runs_.end() && !run->has_share && ahead && !ahead->has_share && ahead->id != id ? ahead : nullptr;
}

const ListedRun& RunList::to_read(const std::string& name) const {
  if (runs_.empty()) throw InputError("the pool has no run");
  auto found = std::ranges::find_if(
      runs_, [&](const ListedRun& run) { return name.empty() ? run.is_default : run_id_text(run.id) == name; });
  if (found == runs_.end()) found = std::ranges::find(runs_, name, &ListedRun::name);
  if (found == runs_.end() && name.empty())
    throw InputError("no run is the default, so name one with --run: {}", names());
  if (found == runs_.end()) throw InputError("the pool has no run named {}; it has {}", name, names());
  return *found;
}

const ListedRun& RunList::to_halt(const std::string& name) const {
  if (!name.empty()) return to_read(name);
  return at_work() ? *at_work() : to_resume("");
}

const ListedRun& RunList::to_resume(const std::string& name) const {
  if (!name.empty()) return to_read(name);
  const std::vector<const ListedRun*> paused = at_stage("paused");
  if (paused.size() > 1)
    throw InputError("several runs are paused, so choose one with --run; the pool has {}", names());
  if (paused.size() == 1) return *paused.front();
  if (at_work()) return *at_work();
  return submitter_.empty() || at_stage("").empty() ? to_read("") : *at_stage("").back();
}

const ListedRun& RunList::to_discard(const std::string& name) const {
  if (name.empty() && !at_stage("").empty()) {
    if (at_stage("").size() == 1) return *at_stage("").front();
    throw InputError("the pool has several runs, so name the one to replace with --run: {}", names());
  }
  std::vector<std::string> fitting;
  for (const ListedRun& run : runs_) {
    if (run.name != name && run_id_text(run.id) != name) continue;
    fitting.push_back(fmt::format("{} ({})", run_id_text(run.id), describe_contents(run)));
  }
  if (fitting.size() > 1) {
    throw InputError("several runs are called {}, so give the ID of the one that you mean: {}", name,
                     fmt::join(fitting, " or "));
  }
  return to_read(name);
}

std::string describe_contents(const ListedRun& run) {
  if (!run.step) return "it has committed no step";
  return fmt::format("it has reached step {}, and has {} kept steps", *run.step, run.kept_steps);
}

}  // namespace driftwell
