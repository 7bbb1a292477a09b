// Questions about the holds that a cluster configuration gives rise to (wanted.h).
#pragma once

#include <algorithm>
#include <optional>
#include <set>

#include "base/ids.h"
#include "cluster/catalog/kept_steps.h"
#include "cluster/catalog/wanted.h"
#include "cluster/consensus/history.h"
#include "store/store.h"

namespace driftwell {

// A checkpoint must outlast the loss of two machines.
constexpr uint32_t kCheckpointCopies = 3;

// Every server has the commit of each kept step in memory and sends them all to a newcomer, and every status lists
// the steps. So a run keeps no more than this, even if the disks have room (journal/bugs/open/thousand-kept-steps.md).
extern const uint64_t kMaxKeptSteps;

// What stays on disk has a rank, and these are the ranks from the highest to the lowest. A lower rank gets only the
// room that the higher ones will not need (retention/room.h), and is repaired after them.
enum class Rank {
  recovery,  // The steps from which a run goes on, and those from which lost ones are recomputed.
  kept,      // The operator's k-th steps.
  pinned,    // Researchers' pins.
  served,    // Steps that stay only because a client may just have been told of them.
};
Rank rank_of(const pb::Hold& hold);

pb::Hold hold_on_step(pb::Hold::Reason reason, RunId run, Step step, uint32_t copies);
pb::Hold hold_on_steps(pb::Hold::Reason reason, RunId run, const StepRange& range, uint32_t copies);
StepRange range_of(const pb::Hold& hold);

// A pin that a client asked for, as opposed to the brief ones that the pool makes for itself.
inline bool is_clients_pin(const pb::Hold& hold) { return hold.reason() == pb::Hold::PIN && !hold.owner().empty(); }
// The pin that this owner has on the step, or null. The pool's own brief pins have an empty owner. A token has a pin of
// its own through each run that shares the step, and this is the one that lasts longest.
const pb::Hold* find_pin(const pb::Retention& retention, RunId run, Step step, const std::string& owner);
// Whether a request through the run `asked` means a pin that was taken through the run `taken` (pb::Hold::through).
// When a run is deleted, its pins pass to the runs that share the step.
bool is_same_pin(const pb::ClusterConfig& config, RunId taken, RunId asked);
// Whether a release of one step means the pin that has this `through` and this number.
bool is_released_by(const pb::Command::Unpin& unpin, RunId through, uint64_t asked_ms);
// Whether the pin that a command asked for at `asked_ms` (pb::Reply) has been found to have all of its copies.
bool is_pin_confirmed(const pb::ClusterConfig& config, RunId run, Step step, const std::string& owner,
                      uint64_t asked_ms);
// Whether the hold only keeps a step that a client may just have been told of.
inline bool is_brief(const pb::Hold& hold) { return rank_of(hold) == Rank::served; }
// See retention/waypoints.h. Every other hold of this kind has copies to keep up.
inline bool is_waypoint(const pb::Hold& hold) { return hold.reason() == pb::Hold::UNPINNED && hold.copies() == 0; }
// Whether clients may read the steps that the hold covers.
bool is_readable(const pb::Hold& hold);
// Whether a readable hold covers the step.
bool is_held(const pb::ClusterConfig& config, RunId run, Step step);
bool covers(const Wanted& holds, Step step);
// Whether a client may have been promised the step, so that it must be recomputed if it is not stored.
bool is_owed(const pb::Retention& retention, RunId run, Step step);

// Whether the run still waits for its first step to be copied from another run.
bool is_being_branched(const pb::ClusterConfig& config, RunId run);
// The run that waits to be copied from this step, if the hold is for one. A replay does not wait, but starts elsewhere.
const pb::Run* waiting_branch(const pb::ClusterConfig& config, const pb::Hold& hold);

// Whether anybody was promised that the hold's steps will last. The pool holds the others for its own purposes, or only
// for a moment. Of a run's recent steps, this speaks for the newest alone.
bool is_promised(const pb::ClusterConfig& config, const History& history, const pb::Run& run, const pb::Hold& hold);

// Whether the step is held again after it had been let go, and no inventory has found it since.
bool is_kept_again(const pb::Retention& retention, RunId run, Step step);

// The steps before `end` that the hold covers.
inline std::vector<Step> steps_of(const pb::Hold& hold, Step end) { return steps_of(range_of(hold), end); }
// One run's steps before `end` that are held for one of these reasons.
std::set<Step> steps_held_for(const Wanted& holds, std::initializer_list<pb::Hold::Reason> reasons, Step end);
inline std::set<Step> steps_held_for(const pb::ClusterConfig& config, RunId run,
                                     std::initializer_list<pb::Hold::Reason> reasons, Step end) {
  return steps_held_for(wanted(config, run), reasons, end);
}
// Those that are held one by one, and not just for being recent.
std::set<Step> lasting_steps(const pb::ClusterConfig& config, RunId run, Step end);

// The run's committed k-th steps that are held, with those that it shares with its ancestors. Rising.
std::vector<uint64_t> kept_step_numbers(const pb::ClusterConfig& config, const pb::Run& run,
                                        const Histories& histories);

// The first of the unbroken series of recent steps that ends with the newest.
Step oldest_recent_step(const pb::ClusterConfig& config, RunId run);
// The newest checkpoint whose copies were all made. A run's first step is its first checkpoint.
std::optional<Step> newest_checkpoint(const pb::ClusterConfig& config, RunId run);

// The version that slices get when they are stored again as a step of another run. A step may return to its own run by
// way of such copies, without its last kicks. The new epoch keeps it apart from what is left of the version it once
// was, and from a copy that another replay of the same epoch has cut into other slices.
inline Version version_of_copy(const Version& source, RunId run, Step step) {
  return {run, step, {source.epoch.value + 1 + source.run % (1 << 16)}};
}

// The holds as a store needs them. Throws DataError if a run's physics is senseless.
Retention store_retention(const pb::ClusterConfig& config, const Version& committed);

// A client's pin, or its request for a replay that will give it one.
struct AskedPin {
  RunId run = 0;  // That stores the step.
  RunId through = 0;
  uint64_t asked_ms = 0;  // By the pool's clock. Clients know it as the pin's number.
  bool follows_default = false;
  bool is_ending = false;
};
// Those of this owner on the step of `run`, which may be a replay.
std::vector<AskedPin> asked_pins(const pb::ClusterConfig& config, RunId run, Step step, const std::string& owner);
// A token has one pin on a step of a run, however many of its programs have asked. One of them can give the pin's place
// back without harm to the others only if so little time is left that the step may stay for all of it without a pin.
inline uint64_t longest_stay_after_release_ms(const pb::Hold& pin) { return 2 * uint64_t{pin.notice_ms()}; }
// Whether a command to unpin would end a pin that is newer than the one that its sender meant.
bool is_late_release(const pb::ClusterConfig& config, const pb::Command& command);

inline bool is_upload(const pb::Hold& hold) { return hold.reason() == pb::Hold::UPLOAD; }

// Of those that are listed.
template <class Retention>
auto holds_of(Retention& retention, RunId run, pb::Hold::Reason reason) {
  std::vector<std::conditional_t<std::is_const_v<Retention>, const pb::Hold*, pb::Hold*>> found;
  for (int i = 0; i < retention.holds_size(); ++i) {
    if (retention.holds(i).run() != run || retention.holds(i).reason() != reason) continue;
    if constexpr (std::is_const_v<Retention>) {
      found.push_back(&retention.holds(i));
    } else {
      found.push_back(retention.mutable_holds(i));
    }
  }
  return found;
}

// Removes the holds that pass the test.
template <class Test>
void erase_holds(pb::Retention& retention, Test test) {
  auto& holds = *retention.mutable_holds();
  holds.erase(std::remove_if(holds.begin(), holds.end(), test), holds.end());
}

inline bool awaits_confirmation(const pb::Hold& hold) {
  return is_clients_pin(hold) && hold.copies_seen_ms() <= hold.asked_ms();
}
inline bool is_checkpoint(const pb::Hold& hold) {
  return hold.reason() == pb::Hold::INITIAL || hold.reason() == pb::Hold::CHECKPOINT;
}

}  // namespace driftwell
