// Who may speak for the pool, and why the consensus is safe.
//
// The claim: an append that is confirmed contains every append that was confirmed before it was issued. So nothing that
// is confirmed is lost, and a deposed leader confirms nothing new. It assumes that servers are honest, and that one
// member's disk still has the last confirmed append. Any other disk may be old or empty, without its server knowing.
// Timeouts decide only who stands and when.
// Guests are listed among the members, but none of these rules counts them. Like a server that has yet to be enrolled,
// a guest follows an epoch, takes its appends, and reports what it knows.
//
// 1. Promises (vote.h). A server follows one epoch at a time, and none that is earlier than one that it has promised.
//    The promise is on its disk before it answers. It repeats one only to join that epoch while it runs.
// 2. Elections (campaign.h). A leader has promises from a majority, and starts from the newest configuration and the
//    longest history that came with them.
// 3. Appends (log_replicator.h). One is in flight at a time. It is confirmed when every process of the epoch's tree has
//    it, and a majority has synced it. The tree is a majority, and a restarted server returns only as a newcomer.
// 4. Members. A change takes two appends, and between them each rule must hold both before and after the change. The
//    first append of an epoch changes no member, since it may inherit a change that was never confirmed.
// 5. Old disks. A process is a witness once it has seen an append committed. The promises of rule 2 count only if the
//    witnesses among them overlap every majority, or if all members are present and no majority has an empty disk.
//    Unless the witnesses are a majority, the same processes must promise twice, so that their promises hold together.
// 6. The tree. It opens with the witnesses that rule 5 needed. A server leaves it only if those who stay, and have
//    acknowledged the last confirmed append, are a majority. A newcomer alone proves nothing, as its disk may be old.
//    If an append is in flight then, all who stay must sync it and acknowledge it anew.
// 7. `trust-disks`. The operator's word waives rule 5 for one election. The order stays in the configuration, and a
//    server that has seen it committed refuses every configuration from before it.
// 8. A few never return. After a wait, "all members" in rule 5 may lack a twentieth of them. This rule alone assumes
//    more: that more members than that still have the last confirmed append on their disks.
//
// With sound disks, the majority that confirmed an append shares a server with the majority of any later election, by
// rule 4 also while the members change. That server took the append before it promised, since it would have refused it
// afterwards. So it reports the append, and the new leader starts from it or from a descendant.
//
// With old disks, rule 5 makes the shared server a witness. Either that process took the append itself, or it has since
// caught up in an epoch that had it. If all members are present instead, so is a disk that still has it. An old
// disk also forgets promises, and so may join a deposed leader. By rule 6 that leader's tree keeps a server which has
// left the epoch, and by rule 3 it then confirms nothing.
//
// If the operator vouches for disks that are not sound, earlier appends may be lost. Rule 7 keeps those that follow.
//
// tests/model checks the claim for small pools, and shows a violation for each rule that is left out.
#pragma once

#include <map>
#include <set>

#include "base/ids.h"
#include "proto/cluster.pb.h"

namespace driftwell {

using Participants = std::map<ServerId, pb::NodeStatus>;

const pb::MemberEntry* find_member(const pb::ClusterConfig& config, ServerId server);
pb::MemberEntry* find_member(pb::ClusterConfig& config, ServerId server);

inline bool has_vote(const pb::MemberEntry& member) { return !member.server().is_guest(); }
size_t count_voting(const pb::ClusterConfig& config);
bool is_guest(const pb::ClusterConfig& config, ServerId server);

bool is_majority(const pb::ClusterConfig& config, const std::set<ServerId>& servers);

// Whether those of these servers that have caught up since they started overlap every majority. They then know all that
// was ever committed. Any other server proves nothing, in whatever lab, since its disk or its whole machine may be old.
bool knows_everything(const pb::ClusterConfig& config, const Participants& present);

// Whether an epoch's tree can do without these servers (rule 6). `confirmed` are those who acknowledged its last
// confirmed append.
bool may_leave_tree(const pb::ClusterConfig& config, const std::set<ServerId>& tree, std::set<ServerId> confirmed,
                    const std::set<ServerId>& servers);

// Whether the pool has taken in another process under this server's name, such as its restored backup, since this one
// last saw a commit. If both counted as caught up, each could be part of a majority of its own.
bool is_replaced(const pb::ClusterConfig& config, const pb::NodeStatus& status);

// Whether a majority of the members is here with empty or damaged journals. It may have committed what no other knows.
bool has_lost_a_majority(const pb::ClusterConfig& config, const Participants& present);

// Whether there is nothing left to wait for: every member is here, none doubts the membership, and no majority is lost.
bool is_everyone(const pb::ClusterConfig& config, const Participants& present);

// The same, but a twentieth of the members may be absent (rule 8), as long as they, the empty disks and the largest lab
// are together no majority.
bool is_nearly_everyone(const pb::ClusterConfig& config, const Participants& present);

// Why the server believes that `config` is out of date, in words, or nothing.
std::string doubt_about(const pb::ClusterConfig& config, const pb::NodeStatus& status);

// Whether the pool has ever had a server of this name, as far as `config` tells.
bool is_listed_or_removed(const pb::ClusterConfig& config, const std::string& name);

template <class Value>
std::set<ServerId> ids_of(const std::map<ServerId, Value>& servers) {
  std::set<ServerId> ids;
  for (const auto& entry : servers) ids.insert(ids.end(), entry.first);
  return ids;
}

}  // namespace driftwell
