// Carries this server's commands to the leader, and repeats them until they are answered.
#pragma once

#include <map>

#include "cluster/common/context.h"

namespace driftwell {

class LeaderClient {
 public:
  explicit LeaderClient(Context& context) : context_(context) {}

  void submit(pb::Command command, ServerId leader, std::function<void(pb::Reply)> done);
  void receive(const pb::Response& response);
  // `leader` is 0 while there is none.
  void tick(ServerId leader);

 private:
  struct PendingCommand {
    pb::Datagram datagram;
    std::function<void(pb::Reply)> done;
    Instant sent{};
    Instant expires{};
  };
  void send(ServerId leader, const pb::Datagram& datagram);

  Context& context_;
  std::map<uint64_t, PendingCommand> pending_commands_;
};

}  // namespace driftwell
