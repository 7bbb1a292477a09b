#include "gravity/work_queue.h"

#include <optional>

#include "gravity/pass_hooks.h"
#include "gravity/threads.h"

namespace driftwell::fmm {
namespace {

constexpr size_t kUpperJobWeight = 400;         // A packet above the buckets takes as long as this many particles.
constexpr size_t kLeastParticlesInTurn = 6000;  // For each thread, about 1 ms. Starting a turn takes a tenth of that.
constexpr double kMostCostOfAParticle = 1000;   // In a turn. An ordinary particle costs about a third of this.

}  // namespace

WorkQueue::WorkQueue(const Rules& rules, const TopTree& top, std::vector<uint32_t> own_branch_nodes,
                     std::span<Force> forces, Workspace& workspace)
    : top_(top),
      workspace_(workspace),
      own_branch_nodes_(std::move(own_branch_nodes)),
      walk_{rules.for_tree(top.cell(TopTree::kRoot), top.count()), top.cell(TopTree::kRoot), forces,
            [this](const Cell& cell) { return branch_nodes_within(*top_.node_of(cell), own_branch_nodes_) > 0; },
            workspace.observer},
      is_aside_(own_branch_nodes_.size()),
      goes_first_(own_branch_nodes_.size()),
      costs_(own_branch_nodes_.size()) {
  const std::map<Prefix, Target> refined = std::exchange(workspace.refined_buckets, {});
  for (uint32_t bucket = 0; bucket < goes_first_.size(); ++bucket) {
    const Prefix& name = name_of(bucket);
    const auto next = refined.lower_bound(name);
    goes_first_[bucket] = (next != refined.end() && name.contains(next->first)) ||
                          (next != refined.begin() && std::prev(next)->first.contains(name));
  }
  add(root_job(top.cell(TopTree::kRoot)));
}

void WorkQueue::add(Job job) {
  if (job.target->is_upper) return upper_.push_back({std::move(job)});
  const uint32_t branch_node = top_.node_of(*job.target)->first_branch_node;
  const uint32_t bucket =
      std::lower_bound(own_branch_nodes_.begin(), own_branch_nodes_.end(), branch_node) - own_branch_nodes_.begin();
  if (!is_aside_[bucket]) ready_.push_back({std::move(job), bucket});
}

void WorkQueue::set_aside(std::span<const uint32_t> buckets) {
  DW_CHECK(in_order_ == 0 && stalled_.empty());
  for (const uint32_t bucket : buckets) is_aside_[bucket] = true;
  std::erase_if(ready_, [&](const Task& task) { return is_aside_[task.bucket]; });
}

std::vector<uint32_t> WorkQueue::walked_branch_nodes() const {
  std::vector<uint32_t> walked;
  for (size_t bucket = 0; bucket < is_aside_.size(); ++bucket) {
    if (!is_aside_[bucket]) walked.push_back(own_branch_nodes_[bucket]);
  }
  return walked;
}

void WorkQueue::work(size_t particles, RemoteCells& remote) {
  const size_t least = std::min(particles, kLeastParticlesInTurn * thread_count());
  std::atomic<bool> must_ask = false;
  // Without a mailbox the turns must not depend on the threads' timing, since SpilledForces repeats them.
  const auto is_cut_short = [&] { return workspace_.has_mail != nullptr && (must_ask || *workspace_.has_mail); };
  std::atomic<double> cost = 0;
  const auto is_spent = [&] {
    return workspace_.has_mail != nullptr && cost > kMostCostOfAParticle * static_cast<double>(particles);
  };
  for (size_t done = 0; done < particles && has_work() && !is_spent() && (done < least || !is_cut_short());) {
    std::vector<Task> batch = take_batch(particles - done);
    size_t certain = 0;
    for (const Task& task : batch) certain += std::exchange(done, done + weight(task)) < least ? 1 : 0;
    std::vector<std::optional<JobResult>> results(batch.size());
    deal(batch.size(), [&](size_t i) {
      if (is_spent() || (i >= certain && is_cut_short())) return;
      cost += results[i].emplace(run(batch[i])).cost;
      for (const StalledJob& stalled : results[i]->stalled) {
        if (stalled.is_refining || stalled.job.target->is_upper) must_ask = true;
      }
    });
    for (size_t i = batch.size(); i-- > 0;) {
      if (!results[i]) put_back(std::move(batch[i]));
    }
    for (size_t i = 0; i < batch.size(); ++i) {
      if (results[i]) file(batch[i], std::move(*results[i]), remote);
    }
  }
}

void WorkQueue::put_back(Task task) {
  if (task.job.target->is_upper) return upper_.push_back(std::move(task));
  ready_.push_back(std::move(task));
  in_order_ = ready_.size();
}

size_t WorkQueue::weight(const Task& task) {
  const Cell& target = *task.job.target;
  return target.is_upper ? kUpperJobWeight : target.count;
}

std::vector<WorkQueue::Task> WorkQueue::take_batch(size_t particles) {
  std::vector<Task>& from = upper_.empty() ? ready_ : upper_;
  if (upper_.empty()) {
    // Along the curve, neighbours find each other's sources in the cache.
    std::stable_sort(ready_.begin() + in_order_, ready_.end(), [&](const Task& a, const Task& b) {
      return std::pair(!goes_first_[a.bucket], a.bucket) > std::pair(!goes_first_[b.bucket], b.bucket);
    });
  }
  std::vector<Task> batch;
  for (size_t taken = 0; !from.empty() && (taken < particles || batch.size() < thread_count()); from.pop_back()) {
    taken += weight(from.back());
    batch.push_back(std::move(from.back()));
  }
  if (&from == &ready_) in_order_ = ready_.size();
  return batch;
}

JobResult WorkQueue::run(const Task& task) const {
  WalkMemory& memory = workspace_.threads.local().walk;
  if (workspace_.hooks != nullptr && !task.job.target->is_upper) {
    return workspace_.hooks->run_job(walk_, task.job, own_branch_nodes_[task.bucket], memory);
  }
  return run_job(walk_, task.job, memory);
}

void WorkQueue::file(const Task& task, JobResult result, RemoteCells& remote) {
  if (!task.job.target->is_upper) costs_[task.bucket] += result.cost;
  doubtful_.insert(doubtful_.end(), result.doubtful.begin(), result.doubtful.end());
  unsettled_.insert(unsettled_.end(), result.unsettled.begin(), result.unsettled.end());
  for (const Refinement& refinement : result.refinements) {
    const Target target = describe_leaf(*refinement.target, refinement.tolerance);
    Target& finest = workspace_.refined_buckets.try_emplace(name_of(task.bucket), target).first->second;
    if (target.tolerance < finest.tolerance) finest = target;
  }
  for (Job& job : result.spawned)
    task.job.target->is_upper ? add(std::move(job)) : ready_.push_back({std::move(job), task.bucket});
  for (StalledJob& stalled : result.stalled) {
    // A first miss is a near miss. Each further one shows the prediction to be more wrong.
    const auto stalls = stalled.is_refining ? 1 : task.stalls + 1;
    for (const Cell* cell : stalled.missing) remote.want(*cell, 2 * stalls);
    stalled_.push_back({std::move(stalled.job), task.bucket, stalls, std::move(stalled.missing)});
  }
}

void WorkQueue::wake() {
  const auto waits = [](Task& task) {
    while (!task.missing.empty() && !task.missing.back()->is_stub()) task.missing.pop_back();
    return !task.missing.empty();
  };
  const auto woken = std::partition(stalled_.begin(), stalled_.end(), waits);
  for (auto task = woken; task != stalled_.end(); ++task) {
    (task->job.target->is_upper ? upper_ : ready_).push_back(std::move(*task));
  }
  stalled_.erase(woken, stalled_.end());
}

}  // namespace driftwell::fmm
