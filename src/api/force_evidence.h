// A server's part in `driftwell watch-forces`. It tells the operator, directly and from its own disk, who computed a
// step and what that step did to the slices that it holds. docs/concepts/security.md explains the check.
#pragma once

#include <deque>
#include <mutex>

#include "cluster/node.h"
#include "env/http.h"
#include "proto/force_watch.pb.h"

namespace driftwell {

// Both take a POST, and their bodies and answers are the messages of proto/force_watch.proto.
constexpr const char* kStepReportPath = "/v1/admin/step-report";
constexpr const char* kSliceQuestionPath = "/v1/admin/slice-question";

// Remembers who owned each slice in the recent steps. Methods may be called from any thread.
class OwnerLog {
 public:
  using Owners = std::vector<std::pair<SliceId, ServerId>>;

  // To be given the plan of every step, as from NodeOptions::on_plan.
  void add(const Version& version, const Plan& plan);
  // Nothing if this server had no plan for that version, or has forgotten it.
  std::optional<Owners> find(const Version& version) const;

 private:
  // Consecutive steps of one epoch with the same owners.
  struct Stretch {
    Version first;
    Step last;
    Owners owners;
  };

  mutable std::mutex mutex_;
  std::deque<Stretch> stretches_;  // Oldest first.
};

// The particles from which a question is answered.
struct SliceBeforeAndAfter {
  Particles before;  // Empty unless the question is a draw.
  Particles after;
};

// Has the same result on every machine. Throws DataError.
pb::SliceAnswer answer_slice_question(const Physics& physics, const pb::SliceQuestion& question,
                                      SliceBeforeAndAfter copy);

// Takes particles from the end of a step back to where they were at its kick. Throws DataError.
Particles at_last_kick(const Physics& physics, Particles particles);

// The arguments must outlive the routes.
std::vector<Route> force_evidence_routes(const Node& node, Store& store, const OwnerLog& owners);

}  // namespace driftwell
