// The balancer turns measurements of past steps into the plan of a coming one. It decides only who does the work, so it
// can never change a result. It is deterministic, and has no clock or I/O. Use it on one thread at a time.
//
// Each plan is made in four stages, one in each folder here (see docs/internals/balancing.md):
//
//   estimate    what each part of the curve costs, and how fast each server is
//   partition   which server should own each part
//   transfer    how much of that change happens in this step, and by which way
//   replicas    which servers back up each slice, and which relay the leader's messages
#pragma once

#include <memory>
#include <set>
#include <string>
#include <vector>

#include "balance/plan.h"

namespace driftwell {

struct ServerTraits {
  ServerId id = 0;
  std::string lab;
  std::string machine;
  uint32_t threads = 1;
  uint64_t memory_bytes = 0;  // Limits; 0 for none.
  uint64_t disk_bytes = 0;
  bool voter = false;
  bool draining = false;   // It takes part, but must soon have no slices and relay for nobody.
  double force_speed = 0;  // As it stated when the epoch opened, or 0. Only its ratio to the others' counts.
  // The most bytes that it should be asked to store in a step, for its own slices and its backups together, or 0 for no
  // limit. A limit marks a slow disk, so the server gives up its backups and takes over no slices. It lends those of
  // its own that are over the limit.
  double store_limit_bytes = 0;
  // The CPU time a step, summed over its threads, that it spends on other duties such as queries. Count only time that
  // is not part of ServerLoad::busy_s. The plan leaves that much time free.
  double other_cpu_s = 0;
  double cpu_share = 0;        // Of a core, by its last CPU probe before the epoch opened, or 0.
  bool is_guest = false;       // Every slice must also have a holder that is none.
  bool only_backs_up = false;  // Unless the others cannot do without it.
  // Its results must not be used. It is `draining`, and stays so even if all the others are.
  bool is_distrusted = false;
};

// The servers that can take part now.
struct WorkerSet {
  std::vector<ServerTraits> servers;
  ServerId leader = 0;
  uint32_t copies = 2;  // Of each slice. Fewer only if there are fewer machines, and never fewer than two.
};

struct SliceLoad {
  SliceId id = 0;
  std::vector<Piece> profile;
  uint64_t migrants = 0;  // Departures and arrivals.
};

// One server's report of one step.
struct ServerLoad {
  ServerId id = 0;
  double busy_s = 0;  // Wall time in which it had work for the step, so longer if other duties took its cores.
  std::vector<SliceLoad> slices;
  double cpu_s = 0;  // The CPU time of its whole process since its last step ended.
};

// A slice of the step that an epoch starts from, as the prepare round found it.
struct FoundSlice {
  SliceId id = 0;
  Key from;
  uint64_t count = 0;
  std::vector<ServerId> holders;  // At least one, all in the worker set.
  std::vector<ServerId> unable;   // They hold a false slice under this name, and so cannot be given the true one.
};

// What a plan expects of one server.
struct Allowance {
  double count = 0;
  uint64_t memory_bytes = 0;

  // False if the server is about to get far more particles than were meant for it, and more than it has memory for.
  bool admits(uint64_t kept, uint64_t arrivals) const;
};

enum class BalanceMode {
  adaptive,
  fixed,      // An equal split that changes only when servers come or go; for comparison.
  scrambled,  // Arbitrary legal changes at every step; for tests.
};

// The worker set must span at least two machines.
class Balancer {
 public:
  Balancer(BalanceMode mode, uint64_t seed);
  ~Balancer();

  // A plan for `count` particles that do not exist yet, of which `sample` is a sorted random sample.
  Plan first_plan(const WorkerSet& worker_set, const std::vector<Key>& sample, uint64_t count);

  // A plan that keeps exactly the `found` slices (sorted by `from`), each owned by one of its holders, and that copies
  // as little as it can. `previous` is the last plan known, which may be old or empty. Until a step is observed, this
  // plan and the next ones take slices only from servers that may own none, are over a limit, or would be very late.
  Plan recover(const WorkerSet& worker_set, const std::vector<FoundSlice>& found, const Plan& previous);

  // The loads of a finished step, and the plan that it ran under. Servers without slices do not report. Call it once
  // for each step and `revise` once for each plan: the difference tells the balancer how far ahead to predict.
  void observe(const Plan& plan, const std::vector<ServerLoad>& loads);
  // News from the middle of a step: this server now runs at `factor` times the speed that it had. The next plan, from
  // `revise` or `recover`, gives its slices to their backups if that is much slower.
  void slowed(ServerId server, double factor);

  // The plan for the step after the one that `current` is for. Loads lag: `current` has not been observed yet. The
  // worker set holds every server of `current` that has slices, and perhaps new ones. A plan without slices gives only
  // a relay tree. A slice that is being handed over has one backup more than usual.
  Plan revise(const WorkerSet& worker_set, const Plan& current);

  // If not 0, the particles move so fast that the plan after the newest should come from `revise_with_preview`, with
  // this share of them.
  double preview_share() const;
  // As `revise`. `preview` holds, sorted, the keys that a random sample of the particles will have in that step.
  Plan revise_with_preview(const WorkerSet& worker_set, const Plan& current, const std::vector<Key>& preview);
  // A step had to be given up, because it broke an allowance. The next plans wait for previews, in any mode, and
  // four times as many do each time that it happens again.
  void surprised();
  // For the newest plan.
  Allowance allowance(const ServerTraits& server) const;

  // Cost units a second, or 0 if not known.
  double speed(ServerId server) const;
  // The servers that are too slow to help, or were so in their last step.
  std::set<ServerId> too_slow(const WorkerSet& worker_set) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// How many pieces each slice's profile should have.
size_t profile_pieces(const Plan& plan);

}  // namespace driftwell
