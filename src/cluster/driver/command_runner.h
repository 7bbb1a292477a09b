// Carries out the commands of operators and researchers. A change is confirmed only once it is committed, and is made
// again if its epoch ends before that. A signed order acts once, however often it is sent (order_outcomes.h).
#pragma once

#include "cluster/driver/dismissals.h"
#include "cluster/driver/leadership.h"
#include "cluster/driver/paced_tasks.h"
#include "cluster/driver/worker_choice.h"

namespace driftwell {

class CommandRunner {
 public:
  CommandRunner(Context& context, MetadataLog& metadata, Leadership& lead, PendingCommands& pending,
                Dismissals& dismissals, WorkerChoice& workers)
      : context_(context),
        metadata_(metadata),
        lead_(lead),
        pending_(pending),
        dismissals_(dismissals),
        workers_(workers) {}

  void take(const pb::Request& request, const net::Responder& responder, net::Cancellation& cancellation);
  // Carries out those that earlier epochs have left.
  void begin_epoch();
  // Researchers' commands that come during an append wait for this call, which must follow its commit. They go into
  // the same next append as they would have, but the leader first sees a moment in which all is committed. It needs one
  // to change runs or servers, and their commands may never cease.
  void resume();
  // As after a revocation. Returns some sentences for the operator, or nothing.
  std::string rebuild_config();

 private:
  // What has been found out for a request since it came.
  struct Findings {
    bool has_fresh_disk_reports = false;
    std::optional<ListedSnapshots> snapshots;
  };

  bool awaits_new_epoch(const pb::Command& command);
  void carry_out_in_turn(const pb::Request& request, Findings findings);
  void carry_out(const pb::Request& request, Findings findings);
  void list_snapshots_for(const pb::Request& request);
  void conclude(const pb::Request& request, const CommandVerdict& verdict, pb::Reply reply);
  std::string objection_to_recovery(const pb::Run& run, const pb::Command& command) const;
  std::string hold_to_limits(pb::Command& command) const;
  pb::Reply amend_as_others_allow(const pb::Command& command);
  pb::Reply add_as_others_allow(const pb::Command& submission);
  pb::Reply write_note(const pb::Command::Note& note);
  pb::Reply amend(const pb::Command& command);
  pb::Reply amend_run(const pb::Command& command);
  void describe_absence(pb::Reply& reply) const;
  void pardon(pb::MemberEntry& member);
  pb::Reply pardon_all();

  Context& context_;
  MetadataLog& metadata_;
  Leadership& lead_;
  PendingCommands& pending_;
  Dismissals& dismissals_;
  WorkerChoice& workers_;
  std::map<std::pair<std::string, uint64_t>, bool> has_reopened_for_;  // Each revocation, by its key and serial number.
  std::vector<pb::Request> put_off_;
  PacedTasks orders_{context_.clock};
  Lifetime lifetime_;
};

}  // namespace driftwell
