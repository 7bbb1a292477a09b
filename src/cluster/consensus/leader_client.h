// Carries this server's commands to whichever server leads. A command is sent again only if the leader changes or turns
// it away, so it is carried out once by each leader at most.
#pragma once

#include <map>

#include "cluster/consensus/context.h"

namespace driftwell {

// Used on the loop. `leader` is 0 while there is none.
class LeaderClient {
 public:
  explicit LeaderClient(Context& context) : context_(context) {}

  // `done` runs once, later.
  void submit(pb::Command command, ServerId leader, std::function<void(pb::Reply)> done);
  void tick(ServerId leader);

 private:
  struct PendingCommand {
    SharedBytes request;
    std::function<void(pb::Reply)> done;
    Instant expires{};
    ServerId callee = 0;  // 0 while no call is under way.
    net::Handle call;
    Instant retry_at{};
  };
  void call(uint64_t id, ServerId leader);
  void finish(uint64_t id, pb::Reply reply);

  Context& context_;
  std::map<uint64_t, PendingCommand> pending_;
};

}  // namespace driftwell
