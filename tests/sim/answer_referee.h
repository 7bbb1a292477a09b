// Checks each answer to an HTTP request against what was true when the request was sent:
//
// - A 200 is about the run and the step that were asked for, and has that step's digest or particles.
// - There is no 404 for a run that some server had listed, or for a step of it that some server had shown.
// - There is no 410 for `latest` or `newest`, for a step that is not committed, for one that was stored or being
//   replayed all the while, or for one that an earlier answer or pin has promised.
// - No other status is given than these, 202, 429 and 503.
//
// Only the operator's deletion or replacement of the run excuses a final refusal.
#pragma once

#include "tests/sim/referee.h"

namespace driftwell::sim {

constexpr std::chrono::seconds kPinTime(60);

struct Question {
  RunRecord* run = nullptr;
  std::string run_text;  // Its name or ID. If this is empty, the request is about the default run, whichever that is.
  std::string step;      // A number, "latest" or "newest".
  std::string route;     // What follows the step in the path.

  // What was true when it was asked.
  Instant asked{};
  std::map<RunId, uint64_t> shown_ends;  // Of the runs that some server had listed.
  size_t first_config = 0;
};

class AnswerReferee {
 public:
  AnswerReferee(World& world, Referee& referee);

  void note_asked(Question& question) const;
  void check(const Host& host, const Question& question, const HttpResponse& response);

 private:
  void check_success(const Host& host, const Question& question, RunRecord& run, const HttpResponse& response);
  void check_not_found(const Host& host, const Question& question, RunRecord* run);
  void check_gone(const Host& host, const Question& question, RunRecord& run);
  // The run or the ancestor that computed the step.
  RunRecord& source_of(RunRecord& run, uint64_t step);

  World& world_;
  Referee& referee_;
  Runs& runs_;
  std::vector<std::shared_ptr<const pb::ClusterConfig>> configs_;  // Each committed one that was shown, in order.
  std::map<std::pair<RunId, uint64_t>, Instant> promised_until_;
};

}  // namespace driftwell::sim
