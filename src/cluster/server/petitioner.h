// Carries this server's commands to the leader, and repeats them until they are answered.
#pragma once

#include <map>

#include "cluster/common/context.h"

namespace driftwell {

class Petitioner {
 public:
  explicit Petitioner(Context& context) : context_(context) {}

  void submit(pb::Command command, ServerId leader, std::function<void(pb::Reply)> done);
  void receive(const pb::Response& response);
  // `leader` is 0 while there is none.
  void tick(ServerId leader);

 private:
  struct Petition {
    pb::Notice notice;
    std::function<void(pb::Reply)> done;
    Instant sent{};
    Instant expires{};
  };
  void send(ServerId leader, const pb::Notice& notice);

  Context& context_;
  std::map<uint64_t, Petition> petitions_;
};

}  // namespace driftwell
