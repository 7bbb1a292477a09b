// One committed step of a pool in which one lab may lie. The operator asks every server directly, and takes nothing on
// the word of a single lab:
//
//  - The step, its digests and who computed each slice are what most labs say.
//  - An answer about a slice counts if holders in two labs give the same one. Otherwise the slice is fetched, checked
//    against its digest, and the answer is computed here.
//
// One thread may use an object at a time.
#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <set>

#include "api/force_evidence.h"
#include "store/whole_version.h"

namespace driftwell {

// The servers' answers do not allow the check. The message says why.
struct Inconclusive : Error {
  using Error::Error;
};

class PoolServers {
 public:
  struct Server {
    std::string name;
    std::string lab;
  };
  // Posts a body to a path of one server, and returns the answer. Throws Error, at the latest after about `timeout`.
  // Several threads call it at once.
  using Post = std::function<Bytes(ServerId, const char* path, const Bytes& body, std::chrono::seconds timeout)>;

  PoolServers(std::map<ServerId, Server> servers, Post post) : servers_(std::move(servers)), post_(std::move(post)) {}

  const std::map<ServerId, Server>& all() const { return servers_; }
  // A server that is not a member any more is given a lab of its own.
  Server get(ServerId id) const;
  // As in "a1 of the lab a".
  std::string describe(ServerId id) const;

  // Sends each server its bodies in turn, and all servers at once. Returns each server's answers by the index of the
  // body, without those that it refused. A server that cannot be reached or is late is not asked again.
  using Answers = std::map<ServerId, std::map<size_t, Bytes>>;
  Answers ask(const char* path, const std::map<ServerId, std::vector<Bytes>>& bodies, std::chrono::seconds timeout);

 private:
  std::map<ServerId, Server> servers_;
  Post post_;
  std::set<ServerId> silent_;
};

struct RunStep {
  RunId run = 0;  // 0 if the pool has computed nothing.
  Step step;

  bool operator==(const RunStep&) const = default;
};

// The step that the pool has committed last. Throws Inconclusive.
RunStep newest_step(PoolServers& servers);

// Its constructor and methods throw Inconclusive.
class RemoteStep {
 public:
  struct Slice {
    ServerId owner = 0;  // It computed the step's forces on the slice's particles.
    Tally after;
    std::optional<Tally> before;  // In the step before, unless the slice is new.
    std::vector<ServerId> holders;
    bool is_held_by_owner = false;  // The owner says that it stored this very result when the step was computed.
  };

  RemoteStep(PoolServers& servers, RunStep step);

  Step number() const { return version_.step; }
  const Physics& physics() const { return physics_; }
  // Those that have particles.
  const std::map<SliceId, Slice>& slices() const { return slices_; }

  // Each question needs only its kind. Returns the true answers.
  std::map<SliceId, pb::SliceAnswer> ask(std::map<SliceId, pb::SliceQuestion> questions);

  // These check what they fetch against its digest.
  Particles fetch(SliceId slice) { return fetch(version_, slice, slices_.at(slice).after, slices_.at(slice).holders); }
  Particles fetch_step_before();

  // The servers whose own copy of a slice has contradicted their answer, or the slice's digest.
  const std::set<ServerId>& liars() const { return liars_; }

 private:
  using Answers = std::map<ServerId, Bytes>;  // By holder.

  std::map<SliceId, Answers> ask_holders(const std::map<SliceId, pb::SliceQuestion>& questions);
  Particles fetch(const Version& version, SliceId slice, const Tally& expected, std::span<const ServerId> holders);
  std::optional<Bytes> agreed_answer(const Answers& answers) const;
  Bytes settle(const pb::SliceQuestion& question, const Answers& answers);
  std::optional<Bytes> answer_from_copy(const pb::SliceQuestion& question, const Bytes& copy) const;

  PoolServers& servers_;
  Version version_;
  Epoch epoch_before_;
  Physics physics_;
  std::map<SliceId, Slice> slices_;
  HeldSlices before_;
  std::set<ServerId> liars_;
};

}  // namespace driftwell
