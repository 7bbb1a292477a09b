// A few servers that have nothing but their members of etcd, real or simulated, and calls that wait for their answers.
#pragma once

#include <algorithm>

#include "base/errors.h"
#include "env/consensus.h"
#include "env/runtime.h"

namespace driftwell {

class EtcdRig {
 public:
  using Members = std::vector<EtcdMember>;
  static constexpr size_t kServers = 6;

  virtual ~EtcdRig() = default;

  virtual Consensus& consensus(size_t server) = 0;
  virtual std::string address(size_t server) const = 0;
  virtual Instant now() const = 0;
  // Returns false if the condition still does not hold after a minute.
  virtual bool run_until(const std::function<bool()>& condition) = 0;
  // The member keeps its connections, but answers nobody from now on.
  virtual void silence(size_t server) = 0;
  virtual void kill(size_t server) = 0;

  static std::string name(size_t server) { return fmt::format("s{}", server); }

  void admit(size_t server, const std::vector<size_t>& others) {
    std::map<ServerId, std::string> admitted;
    for (const size_t other : others) admitted[server_id(name(other))] = address(other);
    consensus(server).admit(admitted);
  }

  void wait(Duration span) {
    run_until([this, end = now() + span] { return now() >= end; });
  }

  // Each of these makes one call.
  std::optional<Bytes> swap(size_t server, const Bytes& expected, const Bytes& head,
                            const Consensus::Keys& changes = {}) {
    return await<Bytes>([&](auto done) { consensus(server).swap(expected, head, changes, done); });
  }
  std::optional<Consensus::Keys> read_all(size_t server) {
    return await<Consensus::Keys>([&](auto done) { consensus(server).read_all(done); });
  }
  std::optional<Members> list_members(size_t server) {
    return await<Members>([&](auto done) { consensus(server).list_members(done); });
  }
  std::optional<Members> add_learner(size_t server, size_t learner) {
    return await<Members>([&](auto done) { consensus(server).add_learner(address(learner), done); });
  }
  std::optional<Members> promote(size_t server, uint64_t member) {
    return await<Members>([&](auto done) { consensus(server).promote(member, done); });
  }
  std::optional<Members> remove(size_t server, uint64_t member) {
    return await<Members>([&](auto done) { consensus(server).remove(member, done); });
  }

  // Repeats a call until it has a result. Throws Error after a minute.
  template <class Call>
  auto insist(const Call& call) {
    decltype(call()) result;
    run_until([&] { return (result = call()).has_value(); });
    if (!result) throw Error("a call of etcd has failed for a minute");
    return *result;
  }

  std::optional<EtcdMember> find(const Members& members, size_t server) const {
    const auto member = std::ranges::find(members, address(server), &EtcdMember::address);
    return member == members.end() ? std::nullopt : std::optional(*member);
  }

  // These three make a change through the member of `server`, also if a call that failed has made it already.
  Members insist_on_learner(size_t server, size_t learner) {
    return insist_on_change(
        server, [&] { return add_learner(server, learner); },
        [&](const Members& members) { return find(members, learner).has_value(); });
  }
  Members insist_on_promotion(size_t server, size_t learner) {
    const uint64_t id = id_of(server, learner);
    return insist_on_change(
        server, [&] { return promote(server, id); },
        [&](const Members& members) { return !find(members, learner).value().is_learner; });
  }
  Members insist_on_removal(size_t server, size_t removed) {
    const uint64_t id = id_of(server, removed);
    return insist_on_change(
        server, [&] { return remove(server, id); }, [&](const Members& members) { return !find(members, removed); });
  }

  uint64_t id_of(size_t server, size_t member) {
    return find(insist([&] { return list_members(server); }), member).value().id;
  }

  void add_voter(size_t server, uint64_t generation, size_t newcomer) {
    consensus(newcomer).join(generation, address(newcomer), insist_on_learner(server, newcomer));
    insist_on_promotion(server, newcomer);
    insist([&] { return read_all(newcomer); });
  }

  // Everyone admits everyone. Server 0 founds the generation, sets the head to "first", and adds the next servers.
  void start(uint64_t generation, size_t voters) {
    for (size_t server = 0; server < kServers; ++server) admit(server, {0, 1, 2, 3, 4, 5});
    consensus(0).found(generation, address(0));
    insist([&] { return swap(0, "", "first"); });
    for (size_t server = 1; server < voters; ++server) add_voter(0, generation, server);
  }

 private:
  template <class Result>
  std::optional<Result> await(const std::function<void(std::function<void(std::optional<Result>)>)>& call) {
    std::optional<Result> result;
    bool is_answered = false;
    call([&](std::optional<Result> answer) {
      DW_CHECK(!std::exchange(is_answered, true));
      result = std::move(answer);
    });
    DW_CHECK(!is_answered);
    DW_CHECK(run_until([&] { return is_answered; }));
    return result;
  }

  Members insist_on_change(size_t server, const std::function<std::optional<Members>()>& change,
                           const std::function<bool(const Members&)>& is_made) {
    return insist([&] {
      std::optional<Members> members = change();
      if (!members) members = list_members(server);
      return members && is_made(*members) ? members : std::nullopt;
    });
  }
};

}  // namespace driftwell
