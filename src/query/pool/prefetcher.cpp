#include "query/pool/prefetcher.h"

#include <spdlog/spdlog.h>

#include "query/pool/step_map.h"

namespace driftwell {
namespace {

// Time for an inventory, and for a server to roll all of its slices forward. It adds as much to the lag of `latest`.
constexpr Duration kLead = std::chrono::milliseconds(1200);
constexpr Duration kPreparingTime = 3 * kLead;

}  // namespace

Prefetcher::Prefetcher(const ViewWatch& watch, Locator& locator, ScatterGather& scatter_gather)
    : watch_(watch), locator_(locator), scatter_gather_(scatter_gather) {}

void Prefetcher::join() {
  if (thread_.joinable()) thread_.join();
}

void Prefetcher::notice(Instant until) {
  const std::lock_guard lock(mutex_);
  asked_ = true;
  if (running_ || until < watch_.now() + 2 * kLead || is_at_rest(*watch_.view())) return;
  join();
  thread_ = std::thread([this, until] { run(until); });
  running_ = true;
}

bool Prefetcher::carry_on(bool able) {
  const std::lock_guard lock(mutex_);
  return running_ = std::exchange(asked_, false) && able;
}

void Prefetcher::run(Instant until) {
  try {
    while (true) {
      watch_.sleep(until - kLead - watch_.now());
      if (!carry_on(until > watch_.now() && !is_at_rest(*watch_.view()))) return;
      prepare_next();
      watch_.sleep(until - watch_.now() + std::chrono::milliseconds(1));
      const Locator::Latest next = locator_.current_latest();
      until = next.chosen_here && next.until > watch_.now() + kLead ? next.until : Instant();
    }
  } catch (const std::exception& error) {
    spdlog::debug("the next latest step is not prepared: {}", error.what());
    carry_on(false);
  }
}

void Prefetcher::prepare_next() {
  const Step step{view_with(watch_, Step{0})->history().newest().step()};
  const StepMapPtr map = locator_.locate(step);
  locator_.propose_next(*map, watch_.now() + 2 * kLead);

  pb::SubQuery sub_query;
  pb::QueryTask& task = *sub_query.mutable_task();
  *task.mutable_version() = map->version();
  task.set_prepare(true);
  task.set_urgency(pb::QueryTask::LARGE);
  sub_query.set_timeout(Peers::Calls::kUsualTimeout);
  sub_query.set_timeout_us(kPreparingTime.count());
  for (pb::Share& share : first_holders(*map)) *sub_query.add_shares() = std::move(share);
  run_serially([&] { scatter_gather_.gather(sub_query); });
}

}  // namespace driftwell
