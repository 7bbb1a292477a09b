// Asks many servers one question, through a tree that routes around the silent, and merges their answers. It needs no
// epoch, so elections use it.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "cluster/common/context.h"
#include "cluster/server/poll_tree.h"

namespace driftwell {

class Polls {
 public:
  using Reply = std::function<void(pb::Answers)>;
  // Gives this server's own answer. `vouched`: the origin knew of this incarnation before it began to ask.
  using Responder = std::function<void(const pb::Poll::Question&, bool vouched, Reply)>;

  Polls(Context& context, Responder responder);

  // The question follows the `relays` where it can, as those connections are warm. The suspected are waited for only
  // while the other answers are not `enough`.
  void ask(const pb::Poll::Question& question, const PollTargets& targets, const Plan& relays,
           std::function<bool(const pb::Answers&)> enough, Reply done);
  // For a large pool, where going around silent relays could mean calling everyone. The answers name them instead.
  void ask_along_groups(pb::Poll::Question question, const PollTargets& targets, const pb::ClusterConfig& config,
                        Reply done);

  // Both throw DataError.
  void receive(ServerId from, const pb::Poll& poll);
  void receive(ServerId from, pb::Answers answers);
  void tick();

 private:
  struct Branch {
    Forest targets;
    bool suspected = false;
    bool has_question = false;
    Instant heard{};
    Instant asked{};
  };
  struct Asking {
    pb::Poll::Question question;
    ServerId asker = 0;  // 0 at the origin.
    std::map<ServerId, Branch> branches;
    bool own_answer_due = false;
    pb::Answers answers;
    Instant expires{};
    std::function<bool(const pb::Answers&)> enough;  // May be unset.
    Reply done;

    bool complete() const;
  };

  uint64_t begin(const pb::Poll::Question& question, const PollTargets& targets, Reply done);
  void branch_out(uint64_t id, Asking& asking, std::span<const pb::Poll::Target> forest, bool suspected);
  void repeat(uint64_t id, const Asking& asking, Branch& branch);
  void answer_for_self(uint64_t id, bool vouched);
  // Repeats the question where due, and routes around the silent. Returns whether any branch was given up.
  bool chase(uint64_t id, Asking& asking);
  Duration suspicion_timeout(const Asking& asking) const;
  void note_late_answer(ServerId from, uint64_t id);
  void conclude(uint64_t id);
  void answer(ServerId to, uint64_t id, pb::Answers::State state, const pb::Answers& answers = {});

  Context& context_;
  Responder responder_;
  // Finished ones stay a while, in case the answer is lost.
  std::map<uint64_t, Asking> askings_;
  // Whom this server's own pre-votes have given up on, and in which poll. Some turn out to be only late.
  std::map<ServerId, uint64_t> given_up_;
  size_t late_answers_ = 0;
};

}  // namespace driftwell
