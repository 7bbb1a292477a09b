// Decides which holders of a valid certificate may connect: those that are not revoked, and that show the lab and the
// key with which they enrolled. All methods may be called from any thread.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <set>
#include <unordered_map>

#include "cluster/catalog/view.h"
#include "platform/trust/access_list.h"

namespace driftwell {

// The refusal of a server that may be out of date. Unlike the others, it is no reason for the peer to give up.
constexpr std::string_view kUnknownForNow =
    "its invitation has expired, and a server without a leader does not know its key";
// Ends any other refusal by a server that has no leader. The operator may have let the caller back in since.
constexpr std::string_view kMayBeOutOfDate = ", as far as is known without a leader";

// Counts the lab's members that enrolled before this server. That also holds a member to its lab's number, in case a
// leader has enrolled it without seeing its certificate.
bool exceeds_quota(const Identity& peer, const pb::ClusterConfig& config);

class PeerAuthorizer {
 public:
  // `seeds` are the names of the servers that this one asks for the leader.
  explicit PeerAuthorizer(const AccessList& access, std::set<std::string> seeds = {})
      : access_(access), seeds_(std::move(seeds)) {}

  void update(const PoolView& view);
  // From now on, deadlines are judged as if this server's clock were that much earlier.
  void set_clock_error(Duration error) { clock_error_ = error; }
  // A peer that is welcome says that these keys are members'. That counts until a leader has sent the configuration,
  // or the access list changes: any of the `senders` may have forged it, and may be revoked. Honest members say it
  // again.
  void vouch_for(std::set<Bytes> member_keys, const std::vector<ServerId>& senders);

  // Why this peer may not have a link, or nothing.
  std::string judge(const Identity& peer);
  // For NodeOptions.admit: why a server that describes itself so may not take part, or nothing.
  std::string admit(const pb::Server& server, const pb::ClusterConfig& config) const;
  // For NodeOptions.has_reference: whether the server has shown this key, and a member's word that it was enrolled.
  bool has_reference(const pb::Server& server) const;

 private:
  bool counts(const pb::Reference& reference, const pb::Server& referee, const Identity& subject, bool current) const;
  bool is_from_a_member(const pb::Reference& reference, const Identity& subject, bool current) const;
  bool is_referred(const Identity& peer, bool current) const;
  std::string objection(const Identity& peer, const pb::Server* member, const pb::ClusterConfig& config,
                        bool current) const;

  const AccessList& access_;
  const std::set<std::string> seeds_;
  std::atomic<Duration> clock_error_{};
  mutable std::mutex mutex_;
  std::shared_ptr<const pb::ClusterConfig> config_ = std::make_shared<const pb::ClusterConfig>();
  std::unordered_map<ServerId, const pb::Server*> members_;  // Into `config_`.
  bool current_ = false;                                     // Whether the cluster configuration is known to be recent.
  bool has_read_disk_ = false;
  std::set<Bytes> vouched_;
  uint64_t vouched_at_ = 0;                        // The version of the access list for which `vouched_` holds.
  std::unordered_map<ServerId, Identity> proven_;  // What welcome peers have shown.
};

}  // namespace driftwell
