#include "platform/trust/peer_authorizer.h"

#include <algorithm>

#include "cluster/catalog/member_check.h"
#include "cluster/consensus/member_key.h"
#include "platform/trust/references.h"

namespace driftwell {
namespace {

constexpr size_t kMaxProven = 1 << 16;

}  // namespace

bool exceeds_quota(const Identity& peer, const pb::ClusterConfig& config) {
  if (peer.max_servers_of_lab == kAnyNumberOfServers) return false;
  uint32_t earlier = 0;
  for (const pb::MemberEntry& member : config.members()) {
    if (member.server().name() == peer.name) break;
    if (member.server().lab() == peer.lab) ++earlier;
  }
  return earlier >= peer.max_servers_of_lab;
}

// A reference outlasts a removal and a change of key. So for a name that the configuration knows, it must be the newer.
bool PeerAuthorizer::counts(const pb::Reference& reference, const pb::Server& referee, const Identity& subject,
                            bool current) const {
  const bool is_new_name = !members_.contains(server_id(subject.name)) && !config_->removals().contains(subject.name);
  const bool is_newer =
      !current && ConfigVersion(reference.config_epoch(), reference.config_revision()) > config_version(*config_);
  return (is_new_name || is_newer) && !access_.is_revoked(pb::AccessRecord::SERVER, referee.name()) &&
         !access_.is_revoked(pb::AccessRecord::LAB, referee.lab()) &&
         is_valid_reference(reference, access_.pool(), referee, subject);
}

bool PeerAuthorizer::is_from_a_member(const pb::Reference& reference, const Identity& subject, bool current) const {
  const auto referee = members_.find(server_id(reference.referee()));
  return referee != members_.end() && counts(reference, *referee->second, subject, current);
}

bool PeerAuthorizer::is_referred(const Identity& peer, bool current) const {
  pb::References references;
  if (!references.ParseFromString(peer.references) || references.list_size() > Credentials::kMaxReferences ||
      references.chain_size() > kLongestChainOfReferences)
    return false;
  const auto is_enough = [&](const pb::Reference& reference) { return is_from_a_member(reference, peer, current); };
  if (std::ranges::any_of(references.list(), is_enough)) return true;
  if (current) return false;  // It knows all members, and takes no word of those who have left.

  Identity subject = peer;
  for (const pb::Reference& reference : references.chain()) {
    if (is_from_a_member(reference, subject, current)) return true;
    const pb::Server referee = referee_in_chain(reference);
    if (!counts(reference, referee, subject, current)) return false;
    subject = subject_for(referee);
  }
  return false;
}

// `member` is the enrolled server with the same ID, if any. Once its invitation has expired or ended, a lab can neither
// add a server nor give one a new key.
std::string PeerAuthorizer::objection(const Identity& peer, const pb::Server* member, const pb::ClusterConfig& config,
                                      bool current) const {
  if (access_.is_revoked(pb::AccessRecord::SERVER, peer.name)) return fmt::format("{} has been revoked", peer.name);
  if (access_.is_revoked(pb::AccessRecord::LAB, peer.lab)) return fmt::format("the lab {} has been revoked", peer.lab);
  if (member && member->name() != peer.name) {
    return fmt::format("its name has the same hash as {}: choose another", member->name());
  }
  if (member && member->lab() != peer.lab) return fmt::format("{} is enrolled in the lab {}", peer.name, member->lab());
  // An old cluster configuration may lack the very servers that could bring it up to date.
  const bool may_be_missing =
      !current && has_read_disk_ && (config.members().empty() || (!member && seeds_.contains(peer.name)));
  const bool is_vouched_for =
      vouched_at_ == access_.version() && vouched_.contains(member_key(peer.fingerprint, peer.name, peer.lab));
  const bool known = (member && member->credential() == peer.fingerprint) || is_vouched_for || may_be_missing;
  if (!known && std::chrono::system_clock::now() - clock_error_.load() > peer.join_by && !is_referred(peer, current)) {
    return std::string(current ? kInvitationExpired : kUnknownForNow);
  }
  if (!known && access_.has_ended_invitation(peer.lab, peer.invited_us) && !is_referred(peer, current)) {
    return std::string(current ? kInvitationEnded : kUnknownForNow);
  }
  if (current && exceeds_quota(peer, config)) {
    return fmt::format("the lab {} already has the {} servers that its invitation allows", peer.lab,
                       peer.max_servers_of_lab);
  }
  return "";
}

void PeerAuthorizer::update(const PoolView& view) {
  const std::lock_guard lock(mutex_);
  has_read_disk_ = true;
  current_ = view.caught_up && view.leader != 0;
  if (current_ && view.config != config_) vouched_.clear();
  if (std::exchange(config_, view.config) == view.config) return;
  members_.clear();
  for (const pb::MemberEntry& member : config_->members())
    members_[server_id(member.server().name())] = &member.server();
}

void PeerAuthorizer::vouch_for(std::set<Bytes> member_keys, const std::vector<ServerId>& senders) {
  const std::lock_guard lock(mutex_);
  const uint64_t version = access_.version();
  if (std::exchange(vouched_at_, version) != version || vouched_.size() >= kMaxProven) vouched_.clear();
  // The link of a sender that is no longer welcome may stay open for a moment.
  for (const ServerId sender : senders) {
    const auto proven = proven_.find(sender);
    if (proven == proven_.end()) continue;
    const auto member = members_.find(sender);
    if (!objection(proven->second, member == members_.end() ? nullptr : member->second, *config_, current_).empty())
      return;
  }
  vouched_.merge(member_keys);
}

std::string PeerAuthorizer::judge(const Identity& peer) {
  const std::lock_guard lock(mutex_);
  const ServerId id = server_id(peer.name);
  const auto member = members_.find(id);
  std::string why = objection(peer, member == members_.end() ? nullptr : member->second, *config_, current_);
  if (proven_.size() >= kMaxProven) proven_.clear();  // Open links are judged again within moments.
  if (why.empty()) proven_[id] = peer;
  if (!why.empty() && !current_ && why != kUnknownForNow) why += kMayBeOutOfDate;
  return why;
}

std::string PeerAuthorizer::admit(const pb::Server& server, const pb::ClusterConfig& config) const {
  const std::lock_guard lock(mutex_);
  const ServerId id = server_id(server.name());
  // With no link to go by, a false claim gains nothing: every member holds it against the certificate later.
  Identity identity{
      .name = server.name(), .lab = server.lab(), .fingerprint = server.credential(), .invited_us = UINT64_MAX};
  if (const auto proven = proven_.find(id); proven != proven_.end()) {
    if (proven->second.name != server.name() || proven->second.lab != server.lab()) {
      return fmt::format("its certificate is for {} of the lab {}", proven->second.name, proven->second.lab);
    }
    identity.join_by = proven->second.join_by;
    identity.invited_us = proven->second.invited_us;
    identity.max_servers_of_lab = proven->second.max_servers_of_lab;
  }
  const auto member =
      std::find_if(config.members().begin(), config.members().end(),
                   [id](const pb::MemberEntry& entry) { return server_id(entry.server().name()) == id; });
  return objection(identity, member == config.members().end() ? nullptr : &member->server(), config, true);
}

bool PeerAuthorizer::has_reference(const pb::Server& server) const {
  const std::lock_guard lock(mutex_);
  const auto proven = proven_.find(server_id(server.name()));
  if (proven == proven_.end()) return false;
  const Identity& peer = proven->second;
  return peer.name == server.name() && peer.fingerprint == server.credential() && is_referred(peer, current_) &&
         objection(peer, nullptr, *config_, current_).empty();
}

}  // namespace driftwell
