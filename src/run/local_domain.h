// The particles that a server owns, and the computing that a step does on them. It outlasts epochs, so that a new
// one can wind the slices back to the last commit instead of reading them from disk. Used on Queue::compute alone.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "dynamics/black_hole_follower.h"
#include "dynamics/leapfrog.h"
#include "run/assignment.h"
#include "run/hot_slices.h"
#include "run/inbox.h"
#include "store/seal.h"

namespace driftwell {

struct Delivery {
  SliceRecord record;
  std::vector<ServerId> holders;
  bool fills = false;  // The holders have nothing of the slice so far.
};

// How many slices that a server took over were hot, and how many came from its disk.
struct Takeovers {
  size_t hot = 0;
  size_t cold = 0;
};

// What a step, or the opening of an epoch, leaves to be stored and reported.
struct StepOutput {
  std::vector<Delivery> deliveries;
  Tally tally;
  std::optional<Diagnostics> diagnostics;
  std::vector<SliceLoad> loads;
  std::optional<Bytes> preview;  // If one was asked for.
  Bytes targets;                 // See ForcePass::targets.
  Takeovers takeovers;
  bool is_spoiled = false;  // See ForcePass::is_spoiled.
};

struct Departures {
  std::map<ServerId, pb::Migrants> batches;
  std::map<uint32_t, uint64_t> leaving;  // How many go to each range of another server.
  std::vector<uint64_t> counts;          // How many stay on this server, for each of its slices.
  uint64_t kept = 0;                     // The sum of those.
};

using SharedBatches = std::vector<std::shared_ptr<const pb::Migrants>>;

struct PassTurn {
  ForcePass::Output output;
  ForcePass::Stage stage;
  double cost;
};

// What a worker publishes once its tree is built.
struct TreeSummary {
  Bytes summaries;
  std::vector<uint32_t> reach;  // The ranges that its particles can get to in the next leapfrog step.
  Bytes pulls_on_black_holes;
};

// See ForcePass::receive_top.
struct TopOfTree {
  std::vector<Bytes> summaries;
  uint64_t count;
  std::vector<Bytes> pulls_on_black_holes;
};

class LocalDomain {
 public:
  // `memory_bytes` is what the server has for particles until a plan says otherwise, or 0 if that is not known.
  LocalDomain(ServerId self, Store& store, uint64_t memory_bytes = 0)
      : self_(self), store_(store), hot_(store), memory_bytes_(memory_bytes) {}

  // Any thread. They get the memory that the owned particles leave.
  HotSlices& hot_slices() { return hot_; }
  // Any thread. Mail cuts a turn of a walk short.
  void set_has_mail(bool has_mail) { has_mail_ = has_mail; }
  // It rises as long as a job that loads slices gets further. Any thread may ask.
  uint64_t pieces_loaded() const { return pieces_loaded_; }

  // Sets up the owned slices at the version that an epoch starts from. `generate` makes them from the run's model.
  // Otherwise only the backups in `fills` lack them.
  StepOutput open(const pb::Run& run, const Assignment& assignment, bool generate,
                  const std::multimap<SliceId, ServerId>& fills);
  // For a server that joins an epoch, with nothing.
  void join(const pb::Run& run);
  // Takes a slice that is not hot, and has been read a step or two before this server takes it over.
  void prepare(SliceState slice);

  // A leapfrog step, in order. A step is `Physics::substeps` of them. No step up to `committed` will ever be undone.
  Departures depart(const Assignment& assignment, Step committed);
  // Takes in the migrants, begins a force pass, and returns the size of each owned slice. A second call replaces the
  // first. A slice takes its arrivals in the order of the slices that they come from, and only once from each, so its
  // record has the same bytes whoever computes it and whoever sent them.
  std::vector<uint64_t> arrive(const Assignment& assignment, const SharedBatches& batches,
                               std::vector<RangeForecast> ranges);
  // See ForcePass::build_early. The next `arrive` must have the same batches and more, and keeps what it can of this.
  bool build_early();
  PassTurn advance_pass(CellMessages messages);
  TreeSummary summarize(const Assignment& assignment, double reach_margin) const;
  void receive_top(TopOfTree top);
  // Only the last leapfrog step of a step has more than `targets` and `is_spoiled` in its output.
  StepOutput finish(const Assignment& assignment);

  // With hole substeps, `depart` and `finish` each need the holes' paths first: see BlackHoleFollower.
  BlackHoleFollower::Part prepare_to_depart(const Assignment& assignment, Step committed, bool takes_census);
  BlackHoleFollower::Part prepare_to_finish(const Assignment& assignment);
  BlackHoleFollower::Part hear_of_black_holes(std::span<const Bytes> parts) { return black_holes_.hear(parts); }

  // These use the pass of the last `finish`. A sample can be drawn only until the next pass is first advanced.
  std::vector<ForcePass::CellMessage> answer_from_finished_pass(CellMessages messages);
  Bytes audit_sample(double share, uint64_t least_particles, uint64_t seed) const;

  // Copies an owned slice for a reader, who winds the copy back to `version`. It may be called between any two other
  // calls. The result is empty if that version is no longer in memory.
  SliceCopy copy(SliceId slice, const Version& version);

  // A step in which this server owns nothing.
  void stand_by(const Assignment& assignment, Step committed);
  // Gives back the memory of the force passes. Nobody may need the finished one any more.
  void free_passes();

  // After an error the slices in memory cannot be trusted. The finished pass stays, as others may still need it.
  void clear();

 private:
  // What the leapfrog steps of the current step have done to a slice.
  struct StepSoFar {
    std::vector<SummedPayload> changes;  // None once they have outgrown the slice.
    size_t change_bytes = 0;
    uint64_t migrants = 0;  // Departures and arrivals.
    uint64_t arrivals = 0;
    Diagnostics diagnostics;
  };
  struct Slice {
    SliceStepper stepper;
    std::deque<SliceInfo> finished;  // The versions that it has been, oldest first. Empty if it is new.
    StepSoFar so_far;
    uint64_t arrivals = 0;  // In the current leapfrog step.
  };

  // Particles on their way into a range, by the range and by the slice that they have left.
  using Route = std::pair<size_t, SliceId>;
  struct Migrants {
    Particles particles;
    uint64_t sum = 0;  // As in pb::Migrants::Transfer.
  };

  void adopt_run(const pb::Run& run);
  std::optional<size_t> depth_of(const Slice& slice, const Version& version) const;
  Step oldest_step_to_remember(const Assignment& assignment, Step committed) const;
  bool rewind(SliceId slice, const Version& version);
  void load(SliceId slice, const Version& version, HotSlices::Use use);
  void keep_backed_up_slices_hot(const Layout& layout, Step step);
  uint64_t owned_count() const;
  void fit_hot_slices(uint64_t arrivals = 0);
  void generate(const Assignment& assignment);
  void take_ownership(const Assignment& assignment, Step committed);
  Departures address(std::map<Route, Migrants> migrants, const Assignment& assignment);
  void add_substep(Slice& slice, SummedPayload change) const;
  std::optional<Bytes> preview(const Assignment& assignment) const;
  std::vector<Delivery> deliveries(const Assignment& assignment, size_t range) const;
  bool is_turn_for_base(const Slice& slice, size_t range) const;

  const ServerId self_;
  Store& store_;
  pb::Run run_;
  Physics physics_;
  std::map<SliceId, Slice> slices_;
  std::map<SliceId, SliceState> prepared_;
  HotSlices hot_;
  MemoryAccount::Claim claim_{MemoryAccount::of_process(), MemoryUse::particles};
  uint64_t memory_bytes_;
  uint64_t most_owned_ = 0;            // `gravity_` keeps the memory for so many particles.
  Takeovers takeovers_;                // Since the last StepOutput.
  std::map<Route, Migrants> staying_;  // Migrants between this server's own slices.
  uint32_t substeps_ = 0;              // The finished leapfrog steps of the step that is under way.
  uint64_t run_size_ = 0;              // The particles of all servers, as the last top of the tree has counted them.
  Version last_copied_;
  BlackHoleFollower black_holes_;
  std::atomic<bool> has_mail_ = false;
  std::atomic<uint64_t> pieces_loaded_ = 0;
  std::unique_ptr<Gravity> gravity_;
  std::unique_ptr<ForcePass> pass_;
  std::set<Route> arrived_;     // In that pass.
  bool is_pass_early_ = false;  // It awaits more.
  std::unique_ptr<ForcePass> finished_pass_;
  Bytes targets_;  // Of the last pass that was finished in this run, in whichever epoch.
};

}  // namespace driftwell
