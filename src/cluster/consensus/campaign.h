// Wins a new epoch: a prepare round in which a majority promises to ignore earlier epochs, and says what it knows and
// holds. A server that does not lead yet holds a pre-vote first, so that one which is cut off disturbs nobody.
#pragma once

#include <optional>
#include <set>
#include <tuple>

#include "cluster/consensus/metadata_log.h"
#include "cluster/consensus/polls.h"
#include "cluster/consensus/quorum.h"

namespace driftwell {

// A question that tells the others what this server knows already.
pb::Poll::Question question_from(const Context& context, const MetadataLog& metadata, pb::Poll::Kind kind, Epoch epoch);

// The answers of those who are willing and may take part.
Participants willing_servers(const Context& context, const MemberRules& rules, const pb::ClusterConfig& config,
                             const pb::Answers& answers);

// What else the prepare rounds of one campaign are to find out. It has no part in who wins.
class PrepareSurvey {
 public:
  enum class Next {
    done,
    ask_patiently,  // In another round, which waits for the slow servers too.
    ask_more,       // In another round, which does not count as a failed try.
  };
  virtual ~PrepareSurvey() = default;
  virtual void add_to(pb::Poll::Question& question) const = 0;
  // Takes the answers of a round that would win the campaign.
  virtual Next weigh(const pb::Poll::Question& question, const Participants& present) = 0;
  // Once that is done: whether these servers could go on without the others.
  virtual bool can_go_on(const Participants& present) const = 0;
};

class Campaign {
 public:
  struct Options {
    bool incumbent = false;
    bool successor = false;               // The leader has asked it to take over, so it needs no pre-vote.
    std::optional<pb::TrustOrder> trust;  // The operator's word that any majority will do.
    bool cpu_probes = false;              // The first prepare round has every server measure its speed.
    bool may_be_put_off = false;          // By a server that has far more commits.
    bool may_lack_a_few = false;          // The pool has waited long enough for them (rule 8 of quorum.h).
    Epoch above;                          // The latest that anyone is known to have promised.
    std::set<ServerId> newcomers;         // Not enrolled yet, but sighted.
    std::set<ServerId> suspected;
    BlockedReason blocked_reason;
    // Sees who has answered each prepare round, and may end the campaign by returning true. May be unset.
    std::function<bool(const Participants& present, Epoch)> yields;
  };
  struct Outcome {
    bool won = false;
    Epoch epoch;
    Participants present;
    std::optional<pb::ColdStart> cold_start;
    pb::TrustOrder trust;  // Set if the cold start rests on it.
    // If it was lost:
    BlockedReason blocked_reason;
    bool yielded = false;  // Another has been asked to lead.
    bool is_put_off = false;
    bool lacks_only_a_few = false;
    std::optional<pb::Contact> leader;
    ServerId informant = 0;  // Who has named that leader.
  };
  // `done` runs once, later, and may destroy the campaign.
  Campaign(Context& context, MetadataLog& metadata, Polls& polls, const MemberRules& rules,
           std::unique_ptr<PrepareSurvey> survey, Options campaign_options, std::function<void(Outcome)> done);

 private:
  void ask(pb::Poll::Kind kind);
  PollTargets targets() const;
  void weigh(const pb::Poll::Question& question, pb::Answers answers);
  void note_doubts(const pb::Answers& answers, bool has_quorum);
  bool worth_another_try(const pb::Poll::Question& question, const pb::Answers& answers);
  void pre_vote_again_or_lose(const pb::Poll::Question& question, const pb::Answers& answers,
                              const Participants& willing);
  bool learn(const pb::Poll::Question& question, pb::Answers& answers);
  bool has_quorum(const Participants& present) const;
  bool has_quorum_without_rule_8(const Participants& present) const;
  bool promises_stand_together(const Participants& present);
  void win(Participants present);
  void lose(const pb::Answers& answers, const Participants& present);
  void finish(Outcome outcome);

  Context& context_;
  MetadataLog& metadata_;
  Polls& polls_;
  const MemberRules& rules_;
  std::unique_ptr<PrepareSurvey> survey_;
  Options campaign_options_;
  std::function<void(Outcome)> done_;
  Epoch epoch_;
  std::set<std::tuple<Epoch, ServerId, uint64_t>> promises_;  // Of earlier rounds, with the incarnation that gave each.
  std::set<RunId> contested_;                                 // See history_tails.h.
  bool fast_ = true;
  int most_answers_ = 0;
  int polls_left_;
  Lifetime lifetime_;
};

}  // namespace driftwell
