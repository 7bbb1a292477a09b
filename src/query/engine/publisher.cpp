#include "query/engine/publisher.h"

#include "query/params.h"

namespace driftwell {

using namespace query_params;

void Publisher::notice_demand(RunId run) {
  if (view_->leader != view_->self || latest_.is_always_newest(run)) return;
  in_demand_ = run;
  if (stage_ == Stage::idle) wait();
}

void Publisher::wait() {
  const PoolView view = view_->for_run(in_demand_.value_or(0));
  if (!in_demand_ || view.leader != view.self || latest_.is_always_newest(*in_demand_)) {
    stage_ = Stage::idle;
  } else if (latest_.lag_left(*in_demand_) > kPublishingTime + kRaiseBeforeMaxLag) {
    stage_ = Stage::waiting;
    net_.overlay.clock().after(kCheckLagEvery, lifetime_.guard([this] { wait(); }));
  } else {
    index({*std::exchange(in_demand_, std::nullopt), Step{view.history().newest().step()}});
  }
}

// The step becomes the latest when its time is up, whether the holders are ready sooner or later. Any that is not ready
// finishes when it is asked, but open pages all ask at once, and would wait for that.
void Publisher::index(const StepKey& step) {
  stage_ = Stage::indexing;
  net_.overlay.event("published a step for queries");
  if (hold_) hold_(step);
  net_.overlay.clock().after(kPublishingTime, lifetime_.guard([this, step] { raise(step); }));
  publish(step, next_latest_);
}

// The store would index a kept step only once it is old, and would then have to replay its log.
void Publisher::notice_view() {
  if (view_->leader != view_->self || !view_->caught_up) return;
  const PoolView view = view_->for_run(active_run(*view_->config).id());
  if (view.history().empty() || view.run().has_replay()) return;
  const std::optional<Step> kept =
      newest_kept_step(kept_ranges(view.config->retention(), view.run()), view.history().end());
  if (!kept || latest_.is_always_newest(view.selected)) return;
  const StepKey newest{view.selected, *kept};
  if (std::exchange(newest_kept_, newest) != newest) publish(newest, next_kept_);
}

void Publisher::publish(const StepKey& step, net::Handle& scan) {
  // A provisional map could lack an owner, whose backups would then index and write its slices.
  locator_.locate({step}, true, [this, &scan](const QueryOutcome<StepMaps>& outcome) {
    const auto* maps = std::get_if<StepMaps>(&outcome);
    if (maps == nullptr) return;
    ScanRequest request{.maps = *maps, .parts = parts_touched(*maps, {})};
    request.task.set_publish(true);
    request.task.set_urgency(pb::QueryTask::WIDE);
    scan = start_scan(net_, locator_, view_, std::move(request), [](const auto&) {});
  });
}

void Publisher::raise(const StepKey& step) {
  if (!view_->for_run(step.run).is_held(step.step)) return wait();  // The leader had no room for it after all.
  stage_ = Stage::raising;
  latest_.raise(step, [this](const QueryOutcome<Step>&) { wait(); });
}

}  // namespace driftwell
