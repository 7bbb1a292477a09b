// Carries out the commands of operators and researchers. A change is confirmed only once it is shown, and is made again
// if its generation ends before that. Commands wait while no epoch is running.
#pragma once

#include "cluster/leader/run_driver.h"

namespace driftwell {

class CommandQueue {
 public:
  // `renew` has the leader begin a new generation.
  CommandQueue(Context& context, MetadataLog& metadata, Roster& roster, Task renew)
      : context_(context), metadata_(metadata), roster_(roster), renew_(std::move(renew)) {}

  // These keep the references: the first until the next term, and the second until `end_epoch`.
  void begin_term(const Log& log, Draft& draft);
  void begin_epoch(RunDriver& driver);
  void end_epoch() { driver_ = nullptr; }

  void take(const pb::Request& request, const net::Responder& responder);
  void tick();
  // Turns away all that it has not answered, so that they go to the next leader.
  void stop();

 private:
  bool is_running() const { return driver_ != nullptr && driver_->is_running(); }
  const pb::ClusterConfig& config() const { return draft_->config(); }

  bool has_time_for_status();
  void issue_read_barrier();
  bool authorize(const pb::Request& request);
  bool awaits_new_generation(const pb::Command& command);
  void carry_out(const pb::Request& request, bool has_fresh_disk_reports = false);
  void respond(const pb::Request& request, pb::Reply reply);

  pb::Reply amend_as_others_allow(const pb::Command& command);
  pb::Reply amend(const pb::Command& command);
  pb::Reply amend_run(const pb::Command& command);
  pb::Reply write_note(const pb::Command::Note& note);
  pb::Reply pardon_all();

  Context& context_;
  MetadataLog& metadata_;
  Roster& roster_;
  const Task renew_;
  const Log* log_ = nullptr;
  Draft* draft_ = nullptr;
  RunDriver* driver_ = nullptr;

  std::map<uint64_t, pb::Request> requests_;
  std::map<uint64_t, net::Responder> responders_;
  std::map<uint64_t, CommandVerdict> verdicts_;       // Of those requests that have been carried out in some term.
  std::set<uint64_t> carried_out_;                    // Their changes are in the draft.
  std::set<uint64_t> departures_;                     // Their servers have begun to leave.
  std::map<uint64_t, net::Responder> read_barriers_;  // Apart from the commands, so that they cannot crowd those out.
  Instant next_read_barrier_{};
  Instant statuses_since_{};
  int statuses_ = 0;
  std::map<std::pair<std::string, uint64_t>, bool> has_renewed_for_;  // Each revocation, by its key and serial number.
  bool is_renewal_due_ = false;
  Lifetime lifetime_;
};

}  // namespace driftwell
