// The particles that a server owns, and the computing that a step does on them. It outlasts epochs, so that a new
// one can wind the slices back to the last commit instead of reading them from disk. Used on Queue::compute alone.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "balance/balancer.h"
#include "cluster/common/layout.h"
#include "dynamics/leapfrog.h"
#include "store/store.h"

namespace driftwell {

// One step as this server is to compute it.
struct Assignment {
  Version version;
  SharedLayout layout;
  // Of the step before. Null when an epoch opens, and for a server that has just joined.
  Version previous_version;
  SharedLayout previous_layout;
  double preview_share = 0;
};

struct Delivery {
  SliceRecord record;
  std::vector<ServerId> holders;
  bool fills = false;  // The holders have nothing of the slice so far.
};

// What a step, or the opening of an epoch, leaves to be stored and reported.
struct StepOutput {
  std::vector<Delivery> deliveries;
  Tally tally;
  std::optional<Diagnostics> diagnostics;
  std::vector<SliceLoad> loads;
  std::optional<Bytes> preview;  // If one was asked for.
};

struct Departures {
  std::map<ServerId, pb::Migrants> batches;
  uint64_t kept = 0;
};

class LocalDomain {
 public:
  LocalDomain(ServerId self, Store& store) : self_(self), store_(store) {}

  // Sets up the owned slices at the version that an epoch starts from. `generate` makes them from the run's model.
  // Otherwise only the backups in `fills` lack them.
  StepOutput open(const pb::Run& run, const Assignment& assignment, bool generate,
                  const std::multimap<SliceId, ServerId>& fills);
  // For a server that joins an epoch, with nothing.
  void join(const pb::Run& run);
  // Takes over a slice that this server has followed, a step or two before it is needed.
  void prepare(SliceState slice);

  // A step, in order. No step up to `committed` will ever be undone.
  Departures depart(const Assignment& assignment, Step committed);
  void arrive(const Assignment& assignment, const std::vector<pb::Migrants>& batches);
  ForcePass& pass() { return *pass_; }
  StepOutput finish(const Assignment& assignment);

  // A step in which this server owns nothing.
  void stand_by() { slices_.clear(); }

  // After an error nothing in memory can be trusted.
  void clear();

 private:
  struct Slice {
    SliceStepper stepper;
    std::deque<SliceInfo> finished;  // The versions that it has been, oldest first. Empty if it is new.
    uint64_t departures = 0;         // In the latest step.
    uint64_t arrivals = 0;
  };

  void adopt_run(const pb::Run& run);
  bool rewind(SliceId slice, const Version& version);
  void load(SliceId slice, const Version& version);
  void generate(const Assignment& assignment);
  Departures address(std::map<size_t, Particles> by_range, const Assignment& assignment);
  std::optional<Bytes> preview(const Assignment& assignment) const;
  void deliver(const Assignment& assignment, size_t owned, SharedBytes change, StepOutput& step_output);

  const ServerId self_;
  Store& store_;
  pb::Run run_;
  Physics physics_;
  std::map<SliceId, Slice> slices_;
  std::map<SliceId, SliceState> prepared_;
  std::map<size_t, Particles> staying_;  // Migrants between this server's own slices, by range.
  std::unique_ptr<Gravity> gravity_;
  std::unique_ptr<ForcePass> pass_;  // Lasts into the next step, as others may still have questions.
};

}  // namespace driftwell
