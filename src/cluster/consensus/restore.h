// Begins a new generation when etcd cannot go on: after an outage of the whole pool, when its voters have lost their
// quorum, and at a pool's first start. This is the first phase of Paxos. A pre-vote, which binds nobody, shows that a
// quorum has no leader. Each server then syncs a fence against all earlier generations, and says what it knows.
//
// A quorum that synced a shown entry and one that promises here share a server whose disk is not old. That server
// either synced the entry first, and reports it, or promised first, and so never acknowledged it. So the winner knows
// every entry that was ever shown, and no earlier generation can show another.
#pragma once

#include "cluster/consensus/log.h"

namespace driftwell {

class Restore {
 public:
  struct Options {
    bool trust_disks = false;
    Generation above;  // The latest that anyone is known to have promised.
    std::set<ServerId> suspected;
    BlockedReason blocked_reason;  // Why this server's last try failed.
  };
  struct Outcome {
    std::optional<Term> won;
    // If it was lost:
    BlockedReason blocked_reason;
    std::optional<pb::Contact> leader;
    ServerId informant = 0;  // Who has named that leader.
  };
  // `done` runs once, later, and may destroy the restore.
  Restore(Context& context, MetadataLog& metadata, StateCopy& copy, Polls& polls, Options options,
          std::function<void(Outcome)> done);

 private:
  void ask(pb::Poll::Kind kind);
  void weigh(const pb::Poll::Question& question, pb::Answers answers);
  void pre_vote_again_or_lose(const pb::Poll::Question& question, const pb::Answers& answers,
                              const Participants& willing);
  bool has_quorum(const Participants& present) const;
  void win(const pb::Poll::Question& question, const pb::Answers& answers, const Participants& present);
  void lose(const pb::Answers& answers, const Participants& present);

  Context& context_;
  MetadataLog& metadata_;
  StateCopy& copy_;
  Options options_;
  RepeatedPoll poll_;
  std::function<void(Outcome)> done_;
  Generation generation_;
  MetadataLog::CopyVersion version_asked_with_;
};

}  // namespace driftwell
