// Repeats samples of other servers' force work, to catch hardware that computes wrong answers. A sample that gives
// other bits goes to the leader, which has a third server decide.
#pragma once

#include <deque>
#include <map>

#include "cluster/server/metadata_log.h"

namespace driftwell {

class Auditor {
 public:
  Auditor(Context& context, const MetadataLog& metadata) : context_(context), metadata_(metadata) {}

  void send_sample(ServerId auditor, const Version& version, Bytes sample);
  // A sample at the stage FIRST or APPEAL.
  void check(pb::Audit audit, ServerId leader);

  // This server's own step needs the CPU, or waits for other servers. Samples are put off a little for such a wait.
  void busy() { busy_ = true; }
  void idle();

 private:
  struct Request {
    pb::Audit audit;
    ServerId leader;
    Instant due;
  };

  void begin_those_due(Instant time);
  void repeat(pb::Audit request, ServerId leader);

  Context& context_;
  const MetadataLog& metadata_;
  bool busy_ = false;
  std::deque<Request> put_off_;
  // Samples that wait for the background queue.
  size_t waiting_ = 0;
  size_t signing_ = 0;
};

}  // namespace driftwell
