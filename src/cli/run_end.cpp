#include "cli/run_end.h"

#include <spdlog/spdlog.h>

#include <cmath>

#include "base/errors.h"
#include "query/records.h"
#include "store/wire.h"

namespace driftwell {
namespace {

constexpr const char* kEndTimeLabel = "until";

double length_of_step(const pb::Run& run) { return from_wire(run.physics()).time_since_start(1); }

// A time that a step misses only by rounding counts as met.
std::optional<uint64_t> find_step(const pb::Run& run, double time) {
  constexpr double kRounding = 1e-6, kMostSteps = 1e15;
  const double count = (time - time_of(run, {run.first_step()})) / length_of_step(run);
  if (!(count > -kRounding && count < kMostSteps)) return std::nullopt;
  return run.first_step() + static_cast<uint64_t>(std::max(std::ceil(count - kRounding), 0.0));
}

// `resume --steps` changes only the last step, so the label counts for as long as it leads to that step.
std::optional<double> end_time_of(const pb::Run& run) {
  const auto label = run.labels().find(kEndTimeLabel);
  if (label == run.labels().end() || !run.has_last_step()) return std::nullopt;
  const double time = std::strtod(label->second.c_str(), nullptr);
  return find_step(run, time) == run.last_step() ? std::optional(time) : std::nullopt;
}

}  // namespace

uint64_t step_at_time(const pb::Run& run, double time) {
  if (const std::optional<uint64_t> step = find_step(run, time)) return *step;
  throw InputError("--until {} is never reached from the time {:g} in steps of {:g}", time,
                   time_of(run, {run.first_step()}), length_of_step(run));
}

void set_end(pb::Run& run, std::optional<uint64_t> last_step, std::optional<double> time) {
  run.clear_last_step();
  if (last_step) {
    run.set_last_step(*last_step);
    run.mutable_labels()->erase(kEndTimeLabel);
  }
  if (time) (*run.mutable_labels())[kEndTimeLabel] = fmt::format("{}", *time);
}

pb::Run with_end_of(const pb::Run& parent, pb::Run branch) {
  if (parent.last_step() <= branch.first_step()) return branch;
  const std::optional<double> time = end_time_of(parent);
  const std::optional<uint64_t> step = time ? find_step(branch, *time) : std::nullopt;
  set_end(branch, step.value_or(parent.last_step()), step ? time : std::nullopt);
  if (length_of_step(branch) != length_of_step(parent)) {
    spdlog::info("the branch inherits its parent's {}, and ends with step {}, at the time {:g}",
                 step ? "--until" : "last step", branch.last_step(), time_of(branch, {branch.last_step()}));
  }
  return branch;
}

}  // namespace driftwell
