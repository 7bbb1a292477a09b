// The commit register: one value, fenced by epoch, replicated by an etcd cluster of voters (etcd).
//
// An etcd cluster never changes its members, and a voter never comes back to one after a restart, so no vote is ever
// cast from an old or empty disk. To replace a voter, the leader founds a new etcd cluster and moves to it.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/ids.h"

namespace driftwell {

struct EtcdCluster {
  struct Voter {
    ServerId server = 0;
    std::string address;  // The server's own; its voter listens on the two ports after it.
    bool operator==(const Voter&) const = default;
  };
  uint64_t id = 0;
  uint32_t slot = 0;  // 0 or 1: which of the two ports. The next etcd cluster takes the other, so both can run at once.
  std::vector<Voter> voters;

  bool operator==(const EtcdCluster&) const = default;
};

// Used on the loop. Only a voter of an etcd cluster can write to it. Each callback runs once, on the loop, later,
// and within about a second.
class Consensus {
 public:
  enum class Outcome { done, fenced, unavailable };  // After `unavailable` a write may or may not have happened.

  virtual ~Consensus() = default;

  // Votes in exactly these etcd clusters from now on. One that was ever left, or whose voter died, is not joined again.
  virtual void sit(const std::vector<EtcdCluster>& etcd_clusters) = 0;
  // Whether this server's voter in that etcd cluster is still running.
  virtual bool sitting(uint64_t etcd_cluster) const = 0;

  // Atomically: unless a later epoch has written, stores the value.
  virtual void write(uint64_t etcd_cluster, Epoch epoch, Bytes value, std::function<void(Outcome)> done) = 0;
};

}  // namespace driftwell
