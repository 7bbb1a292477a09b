#include "store/floor_keeper.h"

#include <algorithm>
#include <bit>

namespace driftwell {
namespace {

// A step that only the floor keeps. The lowest is given up first.
struct Candidate {
  bool is_checkpoint = false;
  // Every second kept step goes first, from the start of the run on, and then every second of the rest.
  int evenness = 0;
  Step step;
  RunId run = 0;

  auto operator<=>(const Candidate&) const = default;
};

std::set<Step> stored_steps(const Catalog& catalog, RunId run) {
  std::set<Step> steps;
  auto version = catalog.versions().lower_bound({run, {}, {}});
  for (; version != catalog.versions().end() && version->first.run == run; ++version) steps.insert(version->first.step);
  return steps;
}

bool is_kept(const Floor& floor, Step step) { return floor.kept && floor.kept->contains(step); }

}  // namespace

bool Floor::covers(Step step) const {
  return first == step || newest_checkpoint == step || older_checkpoints.contains(step) || is_kept(*this, step);
}

Retention FloorKeeper::widen(Retention retention, const Catalog& catalog, bool is_short) {
  std::set<std::pair<RunId, Step>> given_up;
  std::set<Candidate> candidates;
  for (auto& [run, of_run] : retention.runs) {
    const Floor& floor = of_run.floor;
    std::set<Candidate> own;
    uint64_t kept = 0;
    for (const Step step : stored_steps(catalog, run)) {
      if (!floor.covers(step)) continue;
      if (retention.holds(run, step)) {
        kept += is_kept(floor, step) ? 1 : 0;
      } else if (step == floor.first || step == floor.newest_checkpoint) {
        of_run.spared.insert(step);
      } else if (given_up_.contains({run, step})) {
        given_up.insert({run, step});
      } else if (floor.older_checkpoints.contains(step)) {
        own.insert({true, 0, step, run});
      } else {
        own.insert({false, std::countr_zero(step.value / floor.kept->stride), step, run});
        ++kept;
      }
    }
    for (; kept > floor.max_kept && !own.empty() && !own.begin()->is_checkpoint; --kept) {
      given_up.insert({run, own.extract(own.begin()).value().step});
    }
    candidates.merge(own);
  }

  if (is_short && !candidates.empty()) {
    const Candidate lowest = candidates.extract(candidates.begin()).value();
    given_up.insert({lowest.run, lowest.step});
  }
  for (const Candidate& candidate : candidates) retention.runs.at(candidate.run).spared.insert(candidate.step);
  given_up_ = std::move(given_up);
  can_give_up_more_ = !candidates.empty();
  return retention;
}

}  // namespace driftwell
