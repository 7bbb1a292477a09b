#include "cluster/catalog/view_publisher.h"

namespace driftwell {

ViewPublisher::ViewPublisher(Context& context, const MetadataLog& metadata) : context_(context), metadata_(metadata) {
  draft_.self = context_.self;
  draft_.config = metadata_.config();
  draft_.plan = std::make_shared<const Plan>();
  view_ = std::make_shared<const PoolView>(draft_);
}

std::shared_ptr<const PoolView> ViewPublisher::view() const {
  const std::lock_guard lock(mutex_);
  return view_;
}

void ViewPublisher::take_commit(uint64_t append_number, const std::map<RunId, Step>& ends) {
  if (!std::exchange(draft_.caught_up, true)) context_.event("caught up");
  draft_.config = metadata_.config();
  draft_.last_append = {draft_.config->epoch(), append_number};
  draft_.config_received = metadata_.config_received();
  Histories histories = metadata_.histories();
  // This server may know of a later commit, from an epoch that ended before a majority had it.
  for (const auto& [run, end] : ends) {
    histories[run] = metadata_.history(run).before(end);
    draft_.sightings.try_emplace(run);
  }
  draft_.histories = std::move(histories);
  draft_.selected = default_run(*draft_.config, draft_.histories).id();
  std::erase_if(draft_.sightings, [&](const auto& entry) { return !ends.contains(entry.first); });
}

std::map<RunId, Step> ViewPublisher::logged_ends() const {
  std::map<RunId, Step> ends;
  const Histories& shown = draft_.histories;
  auto next = shown.begin();
  for (const auto& [run, history] : metadata_.histories()) {
    while (next != shown.end() && next->first < run) ++next;
    if (next == shown.end() || next->first != run || next->second.end() != history.end()) ends[run] = history.end();
  }
  return ends;
}

void ViewPublisher::note_sightings() {
  constexpr int kSightingsKept = 64;
  const Duration interval = context_.options.timing.retention / (4 * kSightingsKept);
  for (auto& [run, sightings] : draft_.sightings) {
    const History& history = history_of(draft_.histories, run);
    if (history.empty() || (!sightings.empty() && draft_.last_heard < sightings.back().time + interval)) continue;
    if (sightings.size() >= kSightingsKept) sightings.erase(sightings.begin());
    sightings.push_back({draft_.last_heard, history.end() - 1});
  }
}

void ViewPublisher::publish(Status status) {
  published_ = context_.now();
  if (!draft_.caught_up) draft_.config = metadata_.config();
  draft_.logged_ends = logged_ends();
  draft_.logged_config = metadata_.config();
  draft_.leader = status.leader;
  if (status.plan) draft_.plan = std::move(status.plan);
  draft_.last_heard = status.last_heard;
  note_sightings();
  if (!draft_.caught_up) draft_.selected = default_run(*draft_.config, {}).id();
  draft_.waiting = std::move(status.blocked_reason.why);
  draft_.waiting_for = std::move(status.blocked_reason.servers);

  const auto view = std::make_shared<const PoolView>(draft_);
  {
    const std::lock_guard lock(mutex_);
    view_ = view;
  }
  if (context_.options.on_view) context_.options.on_view(view);
}

}  // namespace driftwell
