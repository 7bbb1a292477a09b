// Asks many servers one question and merges their answers. A poll needs no leader, so restores use it. This file holds
// what is particular to the cluster: the types of the question and of the answers, how they merge, and how long a
// silent server is waited for. The tree itself is net::TreeReduce.
#pragma once

#include <map>

#include "cluster/common/context.h"
#include "cluster/common/quorum.h"

namespace driftwell {

class MetadataLog;

struct PollTarget {
  pb::Contact contact;       // Only its address is used, and may be empty.
  uint64_t incarnation = 0;  // As the origin knows it, or 0.
  bool suspected = false;    // It is probably dead, so it passes the question on to nobody.
};
using PollTargets = std::map<ServerId, PollTarget>;

// Used on the loop.
class Polls {
 public:
  using Reply = std::function<void(pb::Answers)>;
  struct Asking {
    net::Path path;        // From the origin, or from the server that has passed the question on.
    bool vouched = false;  // The origin knew of this process before it began to ask.
  };
  // Gives this server's own answer.
  using Responder = std::function<void(const pb::Poll::Question&, const Asking&, Reply)>;

  Polls(Context& context, MetadataLog& metadata, Responder responder);

  // `done` runs once, later, with the answers that came in time. A fast question does not wait for the suspected, and
  // gives up on others sooner.
  void ask(const pb::Poll::Question& question, const PollTargets& targets, Reply done);

  // Remembers what a server has said of itself, in an answer or in a join request.
  void sight(const pb::NodeStatus& status);
  // The server as it was last sighted. `enrolled` is its contact in the configuration, if it has one.
  PollTarget target_for(ServerId server, const pb::Contact& enrolled = {}) const;

 private:
  struct Sighting {
    pb::Contact contact;
    Instant at{};
  };

  void answer(const net::TreeTask& task, const net::Responder& responder);
  pb::Answers merge_all(const std::vector<SharedBytes>& parts);
  void drop_forged_config(pb::Answers& answers);

  Context& context_;
  MetadataLog& metadata_;
  Responder responder_;
  std::map<ServerId, Sighting> sightings_;
};

// A question that tells the others what this server knows already.
pb::Poll::Question question_from(const Context& context, const MetadataLog& metadata, pb::Poll::Kind kind);
// Why this server may not take part in the pool, or nothing.
std::string refusal(const Context& context, const pb::ClusterConfig& config, const pb::NodeStatus& node_status);
// The answers of those who are willing and may take part.
Participants willing_servers(const Context& context, const pb::ClusterConfig& config, const pb::Answers& answers);

// Polls all members a few times, and learns from each poll whom not to wait for in the next.
class RepeatedPoll {
 public:
  // `newcomers` are asked too. They are not enrolled, but have been sighted.
  RepeatedPoll(const MetadataLog& metadata, Polls& polls, std::set<ServerId> newcomers, std::set<ServerId> suspected)
      : metadata_(metadata), polls_(polls), newcomers_(std::move(newcomers)), suspected_(std::move(suspected)) {}

  // `done` runs once, later, unless this has been destroyed.
  void ask(pb::Poll::Question question, std::function<void(const pb::Poll::Question&, pb::Answers)> done);
  // The next poll waits for the suspected too.
  void be_patient() { is_fast_ = false; }
  // Those beneath a silent relay were not asked, and are probably well if `most_are_here`. Returns whether more have
  // answered than ever before. Each of them can ask others in the next poll.
  bool note_silences(const pb::Answers& answers, bool most_are_here);

  const std::set<ServerId>& suspected() const { return suspected_; }
  bool has_only_begun() const;
  bool is_exhausted() const;

 private:
  PollTargets targets() const;

  const MetadataLog& metadata_;
  Polls& polls_;
  const std::set<ServerId> newcomers_;
  std::set<ServerId> suspected_;
  bool is_fast_ = true;
  int asked_ = 0;
  int most_answers_ = 0;
  Lifetime lifetime_;
};

}  // namespace driftwell
