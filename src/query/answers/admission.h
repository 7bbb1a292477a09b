// Lets queries in by their estimated cost, before any server works on them. A query that has been let in is finished:
// the servers that it reaches queue its work, and refuse it only if they have no memory even for that.
#pragma once

#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "env/http.h"
#include "env/threads.h"
#include "query/params.h"

namespace driftwell {

// A capacity of 1 that queries of one kind share. Any thread.
class Admission {
 public:
  using Ticket = std::shared_ptr<void>;  // The capacity is free again when the last copy goes.

  explicit Admission(Threads& threads, double share_of_user = query_params::kMaxShareOfUser)
      : share_of_user_(share_of_user), changed_(threads.make_condition()) {}

  // Waits until `cost` fits. The user who has least under way goes first. Throws a 429 if the wait gets too long.
  Ticket admit(const std::string& user, double cost, const Cancellation& cancellation);
  // Whether that user has a query under way, or one that waits.
  bool is_used_by(const std::string& user);

 private:
  struct Claim {
    std::string user;
    double cost = 0;
  };

  double cost_of(const std::string& user) const;
  bool may_enter(const Claim& claim) const;

  const double share_of_user_;
  std::mutex mutex_;
  const std::unique_ptr<Condition> changed_;
  std::list<Claim> waiting_;  // Oldest first.
  std::list<Claim> admitted_;
};

}  // namespace driftwell
