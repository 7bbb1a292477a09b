// Answers polls. It casts this server's votes by the rule of vote.h, and has each promise on the disk before it
// answers.
#pragma once

#include <map>

#include "cluster/consensus/metadata_log.h"
#include "cluster/consensus/polls.h"
#include "cluster/consensus/vote.h"

namespace driftwell {

// What a voter needs of the rest of its server.
class VoterHost {
 public:
  virtual bool is_follower() const = 0;
  virtual bool can_take_part() const = 0;
  // Its parent in the relay tree has failed, and it waits to be given another.
  virtual bool is_orphaned() const = 0;
  virtual bool is_known_peer(ServerId server) const = 0;
  virtual std::optional<VoterState::Following> following() const = 0;
  virtual pb::NodeStatus describe_self(const pb::Poll::Question& question, bool willing) const = 0;
  // Holds this server's answer back until it can state its present speed.
  virtual Polls::Reply after_cpu_probe(Polls::Reply reply) = 0;

  // This server has granted another's pre-vote.
  virtual void candidate_heard(const pb::Poll::Question& question, bool vouched) = 0;
  // It has promised the epoch, and must leave the last one.
  virtual void follow(ServerId leader, Epoch epoch, uint32_t term) = 0;
  // It has said yes in a prepare round, perhaps not for the first time.
  virtual void prepared(const pb::Poll::Question& question) = 0;

 protected:
  ~VoterHost() = default;
};

// Used on the loop.
class Voter {
 public:
  // The prepare round that began this server's last epoch.
  struct Promise {
    pb::Contact leader;
    Instant last_asked{};
    Epoch epoch;
    uint32_t term = 0;
  };

  Voter(Context& context, MetadataLog& metadata, VoterHost& host)
      : context_(context), metadata_(metadata), host_(host) {}

  void answer(const pb::Poll::Question& question, const Polls::Asking& asking, Polls::Reply reply);
  // The leader that this server believes to be alive, or 0.
  ServerId leader() const;
  // The leader has sent something forged.
  void distrust(ServerId leader);
  // Empty until this process has promised an epoch.
  const std::optional<Promise>& last_promise() const { return promise_; }

 private:
  bool is_far_ahead_of(const pb::Poll::Question& question) const;
  bool cast_vote(const pb::Poll::Question& question, const Polls::Asking& asking);
  void promise(const pb::Poll::Question& question);

  Context& context_;
  MetadataLog& metadata_;
  VoterHost& host_;
  std::optional<Promise> promise_;
  std::map<ServerId, Instant> distrusted_until_;
};

}  // namespace driftwell
