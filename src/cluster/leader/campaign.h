// Wins a new epoch: a roll call in which a majority promises to ignore earlier epochs, and says what it knows and
// holds. A server that does not lead yet sounds the others out first, so that one which is cut off disturbs nobody.
#pragma once

#include <optional>
#include <set>

#include "cluster/common/quorum.h"
#include "cluster/server/polls.h"
#include "cluster/server/witness.h"

namespace driftwell {

// Why this server may not take part in the pool, or nothing.
std::string refusal(const Context& context, const pb::Charter& charter, const pb::Standing& standing);

// A question that tells the others what this server knows already.
pb::Poll::Question question_from(const Context& context, const Witness& witness, pb::Poll::Kind kind, Epoch epoch);

// The answers of those who are willing and may take part.
Roster willing_servers(const Context& context, const pb::Charter& charter, const pb::Answers& answers);

// Whether a majority is here, and only the operator's word on its disks is lacking.
bool awaits_word(const Obstacle& obstacle);

class Campaign {
 public:
  struct Brief {
    bool incumbent = false;
    bool successor = false;  // The leader has asked it to take over, so it need not sound anyone.
    bool trust_disks = false;
    bool gauges = false;           // The first roll call has every server measure its speed.
    Epoch above;                   // The latest that anyone is known to have promised.
    std::set<ServerId> newcomers;  // Not enrolled yet, but sighted.
    std::set<ServerId> doubtful;
    std::shared_ptr<const Plan> relays;
    Obstacle obstacle;
  };
  struct Outcome {
    bool won = false;
    Epoch epoch;
    Roster present;
    // If it was lost:
    Obstacle obstacle;
    bool yielded = false;  // Another has been asked to lead.
    std::optional<pb::Contact> leader;
    ServerId follower = 0;  // Of that leader.
  };
  // `done` runs once, later, and may destroy the campaign.
  Campaign(Context& context, Witness& witness, Polls& polls, Brief brief, std::function<void(Outcome)> done);

 private:
  void read_register();
  void ask(pb::Poll::Kind kind);
  PollTargets targets() const;
  void weigh(const pb::Poll::Question& question, pb::Answers answers);
  bool yields_to_successor(const pb::Poll::Question& question, const pb::Answers& answers);
  void note_doubts(const pb::Answers& answers, bool has_quorum);
  bool worth_another_try(const pb::Poll::Question& question, const pb::Answers& answers);
  void sound_again_or_lose(const pb::Poll::Question& question, const pb::Answers& answers, const Roster& willing);
  bool learn(pb::Answers& answers);
  bool has_quorum(const Roster& present) const;
  bool has_newest_step(const Roster& present) const;
  void lose(const pb::Answers& answers, const Roster& present);
  void finish(Outcome outcome);

  Context& context_;
  Witness& witness_;
  Polls& polls_;
  Brief brief_;
  std::function<void(Outcome)> done_;
  Epoch epoch_;
  bool deep_ = false;
  bool hasty_ = true;
  int most_answers_ = 0;
  int polls_left_;
  pb::Register register_;
  Lifetime lifetime_;
};

}  // namespace driftwell
