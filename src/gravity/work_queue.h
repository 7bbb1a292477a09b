// The jobs of one server's walk. Those above the buckets go first, since they show what is missing. Those that waited
// for remote cells come next, since they may need more, and then the buckets in which a leaf last walked alone.
// The rest of the domain fills the time in between.
#pragma once

#include <numeric>
#include <vector>

#include "gravity/exchange/remote_cells.h"

namespace driftwell::fmm {

class WorkQueue {
 public:
  // `own_branch_nodes` are this server's buckets among the branch nodes of the tree, in rising order.
  WorkQueue(const Rules& rules, const TopTree& top, std::vector<uint32_t> own_branch_nodes, std::span<Force> forces,
            Workspace& workspace);
  WorkQueue(const WorkQueue&) = delete;

  // Runs jobs of about this many particles in all, and asks for what they miss. Stops sooner if mail has come, if
  // they prove far more costly than usual, or if a job has missed cells and may well miss more once it has them.
  void work(size_t particles, RemoteCells& remote);
  // Looks for stalled jobs whose cells have come.
  void wake();
  // Before the first `work`: the jobs of these buckets do not run, and the queue finishes without them.
  void set_aside(std::span<const uint32_t> buckets);

  bool has_work() const { return !upper_.empty() || !ready_.empty(); }
  bool finished() const { return !has_work() && stalled_.empty(); }
  double cost_so_far() const { return std::reduce(costs_.begin(), costs_.end()); }
  std::span<const uint32_t> doubtful_slots() const { return doubtful_; }
  std::span<const Unsettled> unsettled() const { return unsettled_; }  // It only grows.

  std::span<const uint32_t> own_branch_nodes() const { return own_branch_nodes_; }
  std::vector<uint32_t> walked_branch_nodes() const;  // Those that are not set aside.
  std::span<const double> bucket_costs() const { return costs_; }

 private:
  struct Task {
    Job job;
    uint32_t bucket = 0;  // Unless the job is above the buckets.
    int stalls = 0;
    std::vector<const Cell*> missing;
  };

  static size_t weight(const Task& task);
  std::vector<Task> take_batch(size_t particles);
  void put_back(Task task);
  JobResult run(const Task& task) const;
  void file(const Task& task, JobResult result, RemoteCells& remote);
  void add(Job job);
  const Prefix& name_of(uint32_t bucket) const { return top_.branch_node(own_branch_nodes_[bucket]).name; }

  const TopTree& top_;
  Workspace& workspace_;
  std::vector<uint32_t> own_branch_nodes_;
  Walk walk_;
  std::vector<Task> upper_;
  std::vector<Task> ready_;  // The last goes first.
  size_t in_order_ = 0;      // How many of those have been sorted.
  std::vector<Task> stalled_;
  std::vector<bool> is_aside_;  // These three are for each bucket.
  std::vector<bool> goes_first_;
  std::vector<double> costs_;
  std::vector<uint32_t> doubtful_;
  std::vector<Unsettled> unsettled_;
};

}  // namespace driftwell::fmm
