// Stands in for etcd. Each generation is one map and one list of members, with no Raft. A call works if the caller's
// member is a voter that reaches the chief, which is etcd's own leader, and the chief reaches a majority of the voters.
// tests/contract checks that this and the real etcd behave alike.
#pragma once

#include <deque>
#include <map>
#include <memory>

#include "env/consensus.h"
#include "tests/sim/fabric.h"

namespace driftwell::sim {

class EtcdClusters {
  struct Cluster;
  struct Member;

 public:
  // A swap whose guard held, or a write that went round the guard.
  struct Write {
    uint64_t generation = 0;
    ServerId writer = 0;
    Bytes head;
    Consensus::Keys changes;
  };

  // One process's member.
  class Seat final : public Consensus {
   public:
    Seat(EtcdClusters& etcd, ServerId self, Runtime& runtime)
        : etcd_(etcd), self_(self), runtime_(runtime), process_(++etcd.processes_) {}
    ~Seat() override { kill_voters(); }

    void found(uint64_t generation, const std::string& address) override;
    void join(uint64_t generation, const std::string& address, const std::vector<EtcdMember>& members) override;
    void stop() override { kill_voters(); }
    bool is_running() override { return member_ != nullptr; }
    void admit(const std::map<ServerId, std::string>& servers) override { admitted_ = servers; }

    void swap(const Bytes& expected, const Bytes& head, const Keys& changes,
              std::function<void(std::optional<Bytes>)> done) override;
    void read_all(std::function<void(std::optional<Keys>)> done) override;

    void list_members(MembersCallback done) override;
    void add_learner(const std::string& address, MembersCallback done) override;
    void promote(uint64_t member, MembersCallback done) override;
    void remove(uint64_t member, MembersCallback done) override;

    // The etcd process dies, and the server's own goes on.
    void kill_voters();

   private:
    friend EtcdClusters;

    void take(Cluster& cluster, Member& member);
    template <class Result>
    void call(std::function<std::optional<Result>(Cluster&)> effect, std::function<void(std::optional<Result>)> done);
    void change_members(std::function<bool(Cluster&)> change, MembersCallback done);

    EtcdClusters& etcd_;
    ServerId self_;
    Runtime& runtime_;
    uint64_t process_;  // Later processes have higher numbers.
    std::map<ServerId, std::string> admitted_;
    Cluster* cluster_ = nullptr;  // Both are null unless its member runs.
    Member* member_ = nullptr;
    std::shared_ptr<Runtime*> lifetime_ = std::make_shared<Runtime*>(&runtime_);  // For answers to calls in flight.
  };

  EtcdClusters(Timeline& timeline, Fabric& fabric) : timeline_(timeline), fabric_(fabric) {}

  // All that was ever written, in order.
  const std::vector<Write>& writes() const { return writes_; }
  uint64_t newest_generation() const { return generations_.empty() ? 0 : generations_.rbegin()->first; }
  // These three are empty or 0 for a generation that was never founded.
  Consensus::Keys keys(uint64_t generation) const;
  std::vector<EtcdMember> members(uint64_t generation) const;
  ServerId chief(uint64_t generation) const;  // Also 0 during an election.

  // Writes with no guard, as `writer` could by speaking etcd's own protocol. That works only through a working member
  // that is its own or admits it. Returns whether it did.
  bool write_as(ServerId writer, uint64_t generation, const Bytes& head, const Consensus::Keys& changes);

  bool strict = true;  // Whether it is a violation to found a generation twice, or to take a member that is not free.
  double refused_changes = 0.1;                // The share of sound changes of members that are refused all the same.
  std::function<void(const Write&)> on_write;  // May be unset.

 private:
  enum class Stage { added, joining, joined, caught_up };

  struct Member {
    EtcdMember listed;
    uint64_t newest_process = 0;  // When it was added. No later process may take it.
    Stage stage = Stage::added;
    bool is_removed = false;
    Seat* seat = nullptr;  // Null unless it runs.
    Instant gives_up{};    // While it is joining.
    Instant starts{};      // Its process answers nobody until then.

    bool is_voter() const { return !is_removed && !listed.is_learner; }
  };

  struct Cluster {
    uint64_t generation = 0;
    Consensus::Keys keys;
    std::deque<Member> members;  // With those that were removed.
    const Member* chief = nullptr;
    std::optional<Instant> election_ends;
    bool is_ticking = false;
  };

  struct Call {
    Cluster* cluster = nullptr;
    const Member* caller = nullptr;
    Instant deadline{};
    Task take_effect;
    std::function<void(Duration delay, bool is_answered)> finish;
  };

  static std::vector<EtcdMember> list(const Cluster& cluster);
  static Member* find(Cluster& cluster, uint64_t id);
  Member& add(Cluster& cluster, const std::string& address);
  bool promote(Cluster& cluster, uint64_t id);
  void write(Cluster& cluster, ServerId writer, const Bytes& head, const Consensus::Keys& changes);

  bool is_awake(const Member& member) const;
  bool in_touch(const Member& one, const Member& other) const;
  bool reaches_any(const Cluster& cluster, const Member& member) const;
  bool could_be_chief(const Cluster& cluster, const Member& member) const;
  bool has_chief(const Cluster& cluster) const;
  bool serves(const Cluster& cluster, const Member& member) const;

  void tick(Cluster& cluster);
  void elect(Cluster& cluster);
  void advance_join(Cluster& cluster, Member& member);
  void send(const Call& call);
  void time_out(const Call& call);

  Timeline& timeline_;
  Fabric& fabric_;
  std::deque<Cluster> clusters_;
  std::map<uint64_t, Cluster*> generations_;
  std::vector<Write> writes_;
  uint64_t processes_ = 0;
};

}  // namespace driftwell::sim
