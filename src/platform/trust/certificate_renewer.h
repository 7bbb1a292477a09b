// Keeps a server's credentials folder up to date in the background. It renews the certificate and saves the access
// list. It also notes some members to ask if the data folder is ever lost, and the newest membership that the server
// has seen, in case the data folder is ever restored from an old backup.
#pragma once

#include <atomic>
#include <map>

#include "cluster/catalog/member_notes.h"
#include "platform/event_loop.h"
#include "platform/trust/credentials.h"

namespace driftwell {

// Used on the loop.
class CertificateRenewer {
 public:
  // `given` is the invitation as the operator made it, if the server was started with that.
  CertificateRenewer(Clock& clock, Credentials& credentials, const std::optional<pb::Invitation>& given);

  struct Seen {
    ConfigVersion version;
    uint64_t founding = 0;  // Older versions did not note it.
  };
  Seen seen_config() const;

  // Cheap unless the cluster configuration has changed.
  void update(const PoolView& view);

 private:
  void schedule_renewal();
  void note_membership(const pb::ClusterConfig& config);
  enum class File { certificate, access, seeds, membership };
  // A job that fails is tried again until it succeeds, or another for the same file takes its place.
  void in_background(File file, Task job);
  void write_unsaved();

  Clock& clock_;
  Credentials& credentials_;
  MemberNotes member_notes_;
  uint64_t access_version_ = 0;  // As last saved.
  WallTime renewed_ = credentials_.identity().expires - credentials_.lifetime();
  std::map<File, Task> unsaved_;  // Only `thread_` uses it.
  std::atomic<bool> must_try_again_ = false;
  bool is_failing_ = false;  // Only `thread_` uses it.
  JobThread thread_{"renewer"};
};

}  // namespace driftwell
