// This server's member of etcd, and the calls that can be made through it.
//
// A generation is the life of one etcd cluster. One server founds it alone, and others join as learners, which are then
// promoted to voters. Every member starts on an empty folder and never returns to it, so no vote is ever cast from an
// old disk. The durable record is the servers' own copies of the log (docs/protocol.md).
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"

namespace driftwell {

struct EtcdMember {
  uint64_t id = 0;      // etcd's own. It is new each time that a server is added.
  std::string address;  // The server's. Its etcd is reached on the port after it.
  bool is_learner = false;
};

// Used on the loop. Each callback runs once, on the loop, later, and within about a second. A call fails if this server
// has no running member, or if that cannot reach a majority of the voters. A change that has failed may still happen.
class Consensus {
 public:
  using Keys = std::map<std::string, Bytes>;
  // The key that guards every write.
  static constexpr const char* kHeadKey = "head";

  virtual ~Consensus() = default;

  // Both of these first stop the member that this server has, if any. `address` is this server's.
  virtual void found(uint64_t generation, const std::string& address) = 0;
  // `members` is etcd's whole list, in which this server has just been added as a learner. The member dies if
  // for some seconds it reaches no other member that knows of it. A learner can make no calls.
  virtual void join(uint64_t generation, const std::string& address, const std::vector<EtcdMember>& members) = 0;
  virtual void stop() = 0;
  // False once the member has been stopped, has died, or could not be started.
  virtual bool is_running() = 0;
  // From now on this server's member, and any later one, talks only to these servers, each at the given address. Other
  // connections are closed. Two members can talk only if each admits the other.
  virtual void admit(const std::map<ServerId, std::string>& servers) = 0;

  // Atomically: if the head is `expected`, or is absent and `expected` is empty, sets it to `head` and writes
  // `changes`. The result is the head afterwards, whether or not it was set, or nothing if the call failed.
  virtual void swap(const Bytes& expected, const Bytes& head, const Keys& changes,
                    std::function<void(std::optional<Bytes>)> done) = 0;
  // A linearizable read of all keys.
  virtual void read_all(std::function<void(std::optional<Keys>)> done) = 0;

  // The result of these is the list of members afterwards, or nothing if the call failed or etcd refused it.
  using MembersCallback = std::function<void(std::optional<std::vector<EtcdMember>>)>;
  virtual void list_members(MembersCallback done) = 0;
  // There can be only one learner at a time.
  virtual void add_learner(const std::string& address, MembersCallback done) = 0;
  // etcd refuses this until the learner has caught up.
  virtual void promote(uint64_t member, MembersCallback done) = 0;
  virtual void remove(uint64_t member, MembersCallback done) = 0;
};

}  // namespace driftwell
