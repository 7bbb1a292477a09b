#include "run/slice_warmer.h"

#include <spdlog/spdlog.h>

#include <memory>
#include <utility>

#include "base/errors.h"
#include "run/params.h"

namespace driftwell {

void SliceWarmer::mark_committed(const Version& version, bool run_goes_on) {
  layouts_.erase(layouts_.begin(), layouts_.lower_bound(version.step));
  if (!run_goes_on) {
    // A job that is under way may yet make a slice hot.
    if (committed_ || hot_.bytes() > 0)
      executor_.submit(
          queue_, [&hot = hot_] { hot.clear(); }, [] {});
    committed_.reset();
    return;
  }
  if (std::exchange(committed_, version) != version && !behind_since_) behind_since_ = version.step;
  proceed();
}

void SliceWarmer::set_idle(bool is_idle) {
  is_idle_ = is_idle;
  proceed();
}

// A slice that changes hands is wanted on both sides until that is committed, as a new epoch may give it to either.
HotSlices::Goal SliceWarmer::goal(const Version& committed) const {
  HotSlices::Goal goal{.committed = committed, .being_read = being_read_};
  for (const auto& [step, layout] : layouts_) {
    for (const SliceId slice : layout->held) {
      if (layout->find(slice)->owner != self_) goal.wanted.insert(slice);
    }
  }
  return goal;
}

void SliceWarmer::proceed() {
  if (has_job_ || !committed_ || !behind_since_) return;
  if (!is_idle_ && committed_->step + 1 < *behind_since_ + kMaxLagOfHotSlices) return;
  has_job_ = true;
  const auto warmed = std::make_shared<HotSlices::Warmed>();
  executor_.submit(
      queue_,
      [&hot = hot_, warmed, physics = physics_, goal = goal(*committed_)] { *warmed = hot.warm(physics, goal); },
      lifetime_.guard([this, warmed, version = *committed_] {
        has_job_ = false;
        if (!warmed->more) behind_since_ = committed_ == version ? std::nullopt : std::optional(version.step + 1);
        if (!warmed->more && warmed->to_read && !being_read_ && committed_) read(*warmed->to_read, *committed_);
        proceed();
      }));
}

void SliceWarmer::read(SliceId slice, const Version& version) {
  being_read_ = slice;
  const auto state = std::make_shared<std::optional<SliceState>>();
  const auto load = [&store = store_, state, slice, physics = physics_, version] {
    try {
      *state = store.load(physics, slice, version);
    } catch (const std::exception& error) {
      spdlog::debug("Slice {} could not be made hot, and will be read when it is needed: {}", slice, error.what());
    }
  };
  executor_.submit(Queue::background, load, lifetime_.guard([this, state] {
    being_read_.reset();
    if (!*state || !committed_) return;
    executor_.submit(
        queue_, [&hot = hot_, state] { hot.put(std::move(**state)); }, [] {});
  }));
}

}  // namespace driftwell
