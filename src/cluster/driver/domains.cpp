#include "cluster/driver/domains.h"

#include <algorithm>

#include "cluster/catalog/run_queue.h"
#include "cluster/catalog/submitters.h"

namespace driftwell {
namespace {

double most_cores_of(const pb::ClusterConfig& config, const pb::Run& run) {
  const std::optional<pb::Submitter> limits = limits_of(config, run.submitter());
  if (!limits) return 0;
  const auto is_beside = [&](const pb::Run& other) {
    return !other.has_suspended_at() && other.submitter() == run.submitter();
  };
  return limits->cores() / static_cast<double>(std::ranges::count_if(config.runs(), is_beside));
}

}  // namespace

Domains::Domains(Context& context, const MetadataLog& metadata) : context_(context), metadata_(metadata) {
  slots_.push_back(std::make_shared<Slot>(Slot{Queue::compute}));
  for (size_t i = 0; i < kSideQueues; ++i) slots_.push_back(std::make_shared<Slot>(Slot{side_queue(i)}));
}

std::shared_ptr<Domains::Slot> Domains::take(RunId run, bool is_side_run) {
  const auto merit = [&](const std::shared_ptr<Slot>& slot) {
    return std::tuple(slot.use_count() == 1, slot->run == run, slot->run == 0);
  };
  const std::shared_ptr<Slot>& slot =
      is_side_run ? *std::ranges::max_element(slots_.begin() + 1, slots_.end(), {}, merit) : slots_.front();
  if (is_side_run && slot.use_count() > 1) throw DataError("too many side runs are under way");
  const uint64_t memory_bytes = is_side_run ? 1 : context_.options.self.memory_bytes();  // It gets no hot slices.
  if (!slot->domain) slot->domain = std::make_shared<LocalDomain>(context_.self, context_.store, memory_bytes);
  slot->run = run;
  std::shared_ptr<Slot> taken = slot;
  review();
  return taken;
}

const Domains::Slot* Domains::find(RunId run) const {
  const auto found = std::ranges::find(slots_, run, &Slot::run);
  return found == slots_.end() || !(*found)->domain ? nullptr : found->get();
}

void Domains::review() {
  const pb::ClusterConfig& config = *metadata_.config();
  const auto has_work = [this](RunId run) { return find(run) && find(run)->has_work; };
  for (const std::shared_ptr<Slot>& slot : slots_) {
    if (!slot->domain) continue;
    const pb::Run* run = find_run(config, slot->run);
    if (!run || run->has_suspended_at()) {
      if (slot.use_count() == 1) release(*slot);
    } else if (slot->queue != Queue::compute) {
      context_.executor.set_weight(slot->queue, weight_of(config, metadata_.histories(), *run, has_work));
      slot->most_cores = most_cores_of(config, *run);
    }
  }
}

// The queue's earlier jobs may still use the domain.
void Domains::release(Slot& slot) {
  slot.run = 0;
  slot.kept_forecasts = {};
  context_.executor.submit(
      slot.queue, [domain = std::exchange(slot.domain, nullptr)] {}, [] {});
}

}  // namespace driftwell
