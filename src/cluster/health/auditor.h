// Repeats samples of other servers' force work, to catch hardware that computes wrong answers. A sample that gives
// other bits goes to the leader, which has a third server decide. Messages are lost and leaders change, so the auditor
// keeps each dispute, and brings it up again until a verdict has been committed. If the subject or the run is gone by
// then, it does so until the pool has noted the dispute.
#pragma once

#include <deque>
#include <map>

#include "cluster/consensus/metadata_log.h"

namespace driftwell {

class Auditor {
 public:
  Auditor(Context& context, const MetadataLog& metadata) : context_(context), metadata_(metadata) {}

  void send_sample(ServerId auditor, const Version& version, Bytes sample);
  // A sample at the stage FIRST or APPEAL.
  void check(pb::Audit audit);
  // `leader` is 0 if this server follows none.
  void tick(ServerId leader);
  void committed();

  // This server's own step needs the CPU, or waits for other servers. Samples are put off a little for such a wait.
  void busy() { busy_ = true; }
  void idle();

 private:
  struct Request {
    pb::Audit audit;
    std::shared_ptr<const pb::ClusterConfig> config;  // As it was when the sample came.
    Instant due{};
  };
  struct Dispute {
    pb::Datagram message;
    std::string subjects_key;  // With which the sample was signed.
    Instant due{};
  };

  void begin_those_due(Instant time);
  void repeat(Request request);
  void forget_subject_if_gone(Dispute& dispute);
  bool is_settled(const Dispute& dispute) const;
  void raise_disputes();

  Context& context_;
  const MetadataLog& metadata_;
  ServerId leader_ = 0;
  Epoch epoch_;                           // Of the last commit.
  std::map<ServerId, Dispute> disputes_;  // By their subjects.
  bool busy_ = false;
  std::deque<Request> put_off_;
  // Samples that wait for the background queue.
  size_t waiting_ = 0;
  size_t signing_ = 0;
};

}  // namespace driftwell
