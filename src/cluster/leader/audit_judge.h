// Decides disputed audit samples, by asking a third server, and bars the one that has computed wrongly.
#pragma once

#include "cluster/leader/run_driver.h"

namespace driftwell {

class AuditJudge {
 public:
  AuditJudge(Context& context, const MetadataLog& metadata, const Roster& roster)
      : context_(context), metadata_(metadata), roster_(roster) {}

  // Takes a dispute about some forces, or the verdict on it. The driver must have a coordinator.
  void take(const net::Path& path, pb::Audit audit, const RunDriver& driver, Draft& draft);

 private:
  void take_dispute(const net::Path& path, pb::Audit audit, const Participants& participants, Draft& draft);
  bool bar(ServerId server, const std::string& why, Draft& draft);

  Context& context_;
  const MetadataLog& metadata_;
  const Roster& roster_;
  // The third server to which each dispute was sent, by its subject, its auditor, its step and its sample's signature.
  std::map<std::tuple<ServerId, ServerId, uint64_t, Bytes>, ServerId> appeals_;
};

}  // namespace driftwell
