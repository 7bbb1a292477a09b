// The leader's side of the log, for one term. It writes one entry at a time to etcd, which decides whether this server
// still leads. It then sends the entry to every server in a round, and shows it once a quorum has synced it. Only a
// shown entry may answer a query, confirm a command, number an epoch or delete data.
#pragma once

#include "cluster/consensus/state_copy.h"
#include "cluster/consensus/voters.h"
#include "cluster/server/polls.h"

namespace driftwell {

// The key in etcd under which an entry stays until kEntriesInEtcd more have been written.
std::string key_of_entry(uint64_t index);

// How a term begins.
struct Term {
  pb::Head head;  // As it is in etcd. With an index of 0, the generation's etcd is yet to be founded.
  std::set<ServerId> suspected;
  std::map<ServerId, uint64_t> vouched;  // The processes for whose disks the operator has vouched.
};

// Used on the loop. No handler may destroy it.
class Log {
 public:
  struct Handlers {
    std::function<pb::Entry(uint64_t index)> next_entry;
    Task shown;                                     // The entry that `next_entry` made last.
    Task answered;                                  // A round has ended.
    std::function<bool(ServerId)> has_sound_links;  // Otherwise it is not waited for, and relays nothing.
    std::function<bool(ServerId)> may_vote;
  };
  enum class Failure {
    none,
    deposed,    // Another server has taken over.
    no_etcd,    // This server's own member of etcd has died, or does not start.
    lost_etcd,  // etcd has lost its quorum.
    lost_quorum,
    fenced,  // Some server has promised a later generation, or this one has run out of indexes.
  };
  Log(Context& context, MetadataLog& metadata, StateCopy& copy, Polls& polls, Term term, Handlers handlers);

  // Has `next_entry` called soon, once the entry before is shown.
  void request_entry();
  // The rounds go to the members, and to these.
  void set_newcomers(std::set<ServerId> newcomers) { newcomers_ = std::move(newcomers); }
  void tick(bool was_paused);
  // From now on it does nothing, so that a voter takes over.
  void stop() { lifetime_.reset(); }

  // Once there is one, the term is of no more use.
  Failure failure() const { return failure_; }
  const pb::Head& head() const { return head_; }
  // The last entry of this term that is shown, or 0.
  uint64_t shown() const { return shown_; }
  bool is_idle() const { return stage_ == Stage::idle && !is_entry_due_; }
  const Followers& followers() const { return followers_; }
  const Voters& voters() const { return voters_; }

 private:
  enum class Stage { idle, writing, showing };
  struct Swap {
    pb::Head head;
    std::optional<pb::Entry> entry;
  };
  // What was special about a round.
  struct Sent {
    Instant at{};
    uint64_t index = 0;  // Those who answer should have applied this much.
    bool has_entry = false;
    bool catches_up = false;
  };

  void write();
  void send_swap();
  void swapped(const std::optional<Bytes>& head);
  void send_round();
  void catch_up();
  net::TreeTargets targets();
  void send(pb::Round round, const net::TreeTargets& targets, bool is_patient, Sent sent);
  void take_answers(const Sent& sent, const net::TreeTargets& targets, const net::TreeResult& result);
  void take_standing(const Sent& sent, pb::Standing standing);
  bool is_quorum_of(const std::function<bool(const Follower&)>& counts) const;
  void fail(Failure failure);

  Context& context_;
  MetadataLog& metadata_;
  StateCopy& copy_;
  Polls& polls_;
  Handlers handlers_;
  const std::map<ServerId, uint64_t> vouched_;
  Voters voters_{context_};

  pb::Head head_;
  Bytes written_head_;  // What etcd holds, unless `swap_` has taken effect.
  std::optional<Swap> swap_;
  bool is_swapping_ = false;
  Stage stage_ = Stage::idle;
  bool is_entry_due_ = false;
  std::optional<pb::Entry> unshown_;
  uint64_t shown_ = 0;
  Failure failure_ = Failure::none;

  Followers followers_;
  std::set<ServerId> newcomers_;
  std::set<ServerId> lagging_;
  int rounds_in_flight_ = 0;
  bool is_sending_entry_ = false;
  bool is_catching_up_ = false;
  Instant last_round_{};
  Instant last_patient_round_ = context_.now();
  Instant next_catch_up_{};
  Instant last_swap_{};
  Instant last_quorum_{};
  Instant etcd_answered_ = context_.now();
  Instant awake_since_ = context_.now();
  std::optional<Lifetime> lifetime_{std::in_place};
};

}  // namespace driftwell
