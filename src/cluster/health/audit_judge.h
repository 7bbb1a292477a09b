// The leader's part in audits (auditor.h). It has a third server decide each dispute, and bars the loser. A dispute
// that comes to no verdict still shows that one of two servers computes wrongly, so the steps of both are then in
// doubt.
#pragma once

#include <map>
#include <tuple>

#include "cluster/consensus/log_replicator.h"
#include "cluster/repair/departures.h"

namespace driftwell {

// The key of the alert that stands for an open dispute. The subject is 0 if it is no longer known.
std::string dispute_alert(ServerId subject, ServerId auditor);

class AuditJudge {
 public:
  struct Handlers {
    std::function<const pb::ClusterConfig*()> config;
    std::function<LogReplicator*()> replicator;  // Null unless an epoch is running.
    std::function<const Participants&()> participants;
    std::function<Step()> last_step_begun;
    Task hold_steps;
    std::function<void(const std::string& why)> reopen;  // Ends the epoch.
  };
  AuditJudge(Context& context, MetadataLog& metadata, const DepartureList& departures, Handlers handlers)
      : context_(context), metadata_(metadata), departures_(departures), handlers_(std::move(handlers)) {}

  // Takes a dispute about some forces, or the verdict on it.
  // A dispute outlasts its epoch, and its subject need not be here. One that comes between two epochs is brought up
  // again.
  void take(const net::Path& path, pb::Audit audit);
  // A step has shown that some server computes wrongly. Unless an audit soon tells which, all steps are in doubt.
  void take_spoiled_step();
  // Commits the convictions that earlier epochs have left.
  void begin_epoch();
  // Closes the disputes that nobody brings up any more.
  void tick();

 private:
  // An audit has shown that a server computes wrongly.
  struct Conviction {
    std::string name;  // The server may have left the pool by now.
    std::string why;
    bool is_proven = false;  // Otherwise it is one of two servers that disagree.
    Step last_begun;         // It cannot have worked on a later step.
  };

  struct Appeal {
    std::vector<ServerId> asked;  // The third servers, in turn. Any of them may decide.
    Instant next_turn{};
    std::string subject, auditor;  // Their names.
  };

  const pb::ClusterConfig& config() const { return *handlers_.config(); }
  void convict(ServerId server, const Conviction& conviction);
  void raise_doubts(const std::vector<pb::Alert>& alerts);
  void review_spoiled_step();
  void note_dispute(const pb::Audit& audit);
  std::string name_of(ServerId server) const;
  std::string quarrel(ServerId subject, ServerId auditor) const;
  void take_dispute(const net::Path& path, pb::Audit audit);
  ServerId choose_third(const pb::Audit& audit, const std::vector<ServerId>& asked) const;
  bool bar(ServerId server, const std::string& why);

  Context& context_;
  MetadataLog& metadata_;
  const DepartureList& departures_;
  Handlers handlers_;
  // By the dispute's subject, its auditor, its step and its sample's signature.
  std::map<std::tuple<ServerId, ServerId, uint64_t, Bytes>, Appeal> appeals_;
  std::map<std::string, Instant> last_heard_;   // Of each open dispute, by the key of its alert.
  std::map<ServerId, Conviction> convictions_;  // Until they are committed.
  std::optional<Instant> spoiled_since_;        // Until a conviction, or until the doubts are committed.
};

}  // namespace driftwell
