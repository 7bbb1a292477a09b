// The walk of the tree, which turns it into forces. Up to 16 descendants of a target cell form a packet, one to a SIMD
// lane, and go through the target's list of source cells together. Each lane accepts a source into its local expansion,
// opens it, or hands it down to its own packet. What reaches a leaf acts on its particles.
#pragma once

#include <deque>
#include <functional>
#include <span>
#include <vector>

#include "gravity/force_pass.h"
#include "gravity/rules.h"
#include "gravity/tree/cell.h"
#include "gravity/walk/expansion.h"

namespace driftwell::fmm {

// How to get from a bucket to a target inside it.
struct Route {
  const Cell* bucket = nullptr;  // Null for a bucket and the cells above it.
  uint64_t lanes = 1;            // A one, and then four bits for each packet on the way. 0 if they do not fit.

  Route through(const Cell& target, int lane) const {
    if (target.is_upper) return {};
    return {bucket != nullptr ? bucket : &target,
            lanes == 0 || lanes > UINT64_MAX / kLanes ? 0 : lanes * kLanes + lane};
  }
};

// All that is needed to finish the forces within one cell. Jobs may run in any order, on any thread, more than once.
struct Job {
  const Cell* target = nullptr;
  std::vector<const Cell*> sources;  // The mass that is not yet in the expansion.
  Expansion expansion;
  float tolerance = 0;     // If the target is a leaf: the error in acceleration allowed to one interaction.
  float pulls = 0;         // A rough lower bound of the sum of the sizes of all pulls on each of its particles.
  float inner_pulls = 0;   // The sum of those that are in the expansion and come from inside the softening.
  float misplacement = 0;  // The error in acceleration that the expansion may have from rounded centres.
  Route route;
};

// A job that could not start, because these cells have to be opened and are hollow.
struct StalledJob {
  Job job;
  std::vector<const Cell*> missing;
  bool is_refining = false;  // A leaf's own walk of the whole tree wants them.
};

// A leaf, or a bucket for its leaves, has walked the whole tree again with this tolerance.
struct Refinement {
  const Cell* target;
  float tolerance;
};

// A particle whose force is still in doubt after all walks, and is left to `DirectSums`.
struct Unsettled {
  GridVector position{};
  float pulls = 0;        // As in a Job.
  uint8_t softening = 0;  // Its class.
  uint32_t slot = kNoSlot;
};

struct JobResult {
  // A job above the buckets does one packet, and leaves a job for each lane. A costly one leaves a part of its bucket.
  std::vector<Job> spawned;
  std::vector<StalledJob> stalled;
  std::vector<Refinement> refinements;
  std::vector<Unsettled> unsettled;
  double cost = 0;                 // In about nanoseconds of one fast core, from counts.
  std::vector<uint32_t> doubtful;  // Slots: see ForcePass::doubtful_forces.
};

// Sees the decisions of a walk, for audits and proofs.
class WalkObserver {
 public:
  virtual ~WalkObserver() = default;
  virtual void opened(const Cell& source) = 0;  // Its children or its particles were read.
  virtual void met(const Cell& target, const Cell& source) = 0;
};

struct Walk {
  Rules rules;
  const Cell& root;
  std::span<Force> forces;                     // By slot. Those that do not fit are dropped.
  std::function<bool(const Cell&)> is_wanted;  // Asked of buckets and the cells above them.
  WalkObserver* observer = nullptr;
};

// The sources of one packet or leaf, in the order in which they come up. Masks have a bit for each lane.
struct SourceColumns {
  std::vector<const Cell*> cell;
  std::vector<std::array<float, 4>> place;      // From the centre of the target.
  std::vector<std::array<float, 4>> remainder;  // Grid steps from there to the centre of mass, if the rules keep it.
  std::vector<int32_t> lanes;                   // Which lanes have this source.
  std::vector<int32_t> far;                     // Which accept it, outside the softening,
  std::vector<int32_t> near;                    // or inside.
  std::vector<int32_t> small;                   // Which would rather open it than be opened.
  std::array<std::vector<int32_t>, 5> lists;    // Of places in these columns.
};

// What a packet leaves for its lanes.
struct DeferredList {
  alignas(64) std::array<Lanes<float>, kTerms> terms;
  std::vector<const Cell*> cell;
  std::vector<int32_t> lanes;
};

// The sources that a packet passes to its leaves, as columns that can be tested a vector at a time. See LeafPacket.
struct NeighbourColumns {
  static constexpr size_t kSelected = 6;

  std::array<std::vector<float>, 3> place;
  std::vector<float> reach;  // The source's radius, or more where it must be kept farther off.
  std::vector<float> error_size, mass, load;
  std::vector<int32_t> tag, lanes;
  std::array<std::vector<int32_t>, kSelected>
      selected;  // For one leaf: the place, the squared distance needed, the load and the tag.
  std::vector<int32_t> odd;
  std::array<std::vector<int32_t>, 4> lists;  // Of places in the queue, for one leaf after another.

  void resize(size_t size) {
    for (auto* column : {&place[0], &place[1], &place[2], &reach, &error_size, &mass, &load}) column->resize(size);
    for (auto* column : {&tag, &lanes, &odd}) column->resize(size);
    for (auto& column : selected) column.resize(size);
  }
};

// So many leaves of a packet go through each stage of their walk together. One alone would keep waiting for the results
// of its last stage, since its lists are short.
constexpr int kLeavesAbreast = 4;

// One thread's working memory.
struct WalkMemory {
  SourceColumns sources;
  std::array<SourceColumns, kLeavesAbreast> sources_of_leaves;
  NeighbourColumns neighbours;
  std::deque<Cell> points;                  // See WideLeaves.
  std::deque<DeferredList> deferred_lists;  // By depth.
};

Job root_job(const Cell& root);
JobResult run_job(const Walk& walk, const Job& job, WalkMemory& memory);

// The accelerations that all particles of a bucket give to at most `kLanes` others of one class, by axis.
using ExactPulls = std::array<Lanes<double>, 3>;
ExactPulls pull_exactly(const Rules& rules, std::span<const Unsettled> particles, const Cell& bucket);

}  // namespace driftwell::fmm
