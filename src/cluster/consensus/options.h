// What a program gives to its node: the environment, the settings, and the functions that the node calls back.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "balance/plan.h"
#include "cluster/consensus/config.h"
#include "cluster/consensus/handover.h"
#include "cluster/consensus/listed_snapshots.h"
#include "cluster/consensus/signatures.h"
#include "cluster/consensus/timing.h"
#include "net/endpoint.h"
#include "run/params.h"
#include "store/store.h"

namespace driftwell {

namespace pb {
class Decommission;
}

namespace pb {
class MemberKeys;
}

struct PoolView;

struct Environment {
  Clock& clock;
  Executor& executor;
  net::Endpoint& net;  // The node tells it who is in the pool, and takes its datagrams and its channels.
  Disk& disk;
  Store& store;  // On the same disk.
  Signatures& signatures;
};

// Whether the leader may carry out a command.
struct CommandVerdict {
  pb::Reply::Outcome outcome = pb::Reply::DONE;  // Any other is the command's answer, and `why` is its message.
  std::string why;
  // If set, the leader commits this change of the cluster configuration with the command.
  std::function<void(pb::ClusterConfig&)> amend;
  std::string signer_record;  // See Command.SignedRequest.
  // The same for all attempts at one order, or 0 if the signature does not say which order it is for.
  uint64_t order = 0;
  int64_t expires = 0;    // The second since 1970 at which this attempt does.
  std::string objection;  // If set, the order is refused, unless an earlier attempt has an outcome.
};

struct NodeOptions {
  pb::Server self;
  uint64_t pool = 0;  // Its ID. A configuration of another pool is never taken.
  uint64_t seed = 0;  // Must differ at every start.
  // Whom to ask for the leader when the disk is empty: names and addresses. A restarted membership that lacks one of
  // them may be an old one, and does not lead without the operator's word.
  std::vector<pb::Server> seeds;
  bool has_just_founded = false;  // This process wrote the pool's first metadata record, so its disk cannot be old.
  // A cluster configuration that this server is known to have seen, from a note kept apart from its disk. An old disk
  // brings an old membership with it, perhaps so small that the server would be a majority by itself.
  ConfigVersion seen_config;
  uint64_t seen_founding = 0;  // Of that configuration, or 0 if the note does not say.
  Timing timing;
  double reach_margin = kReachMargin;
  // The balancer counts each particle this many times. That lets a simulation of a large pool do with few particles.
  uint64_t particle_weight = 1;
  // A server that lacks more commits than this fetches them in pieces of this size before it joins. That is 50 to 200
  // kB.
  uint64_t commits_in_a_piece = 256;
  // Run by the leader on a server that wants to take part: why it is refused, or nothing. May be unset.
  std::function<std::string(const pb::Server&, const pb::ClusterConfig&)> admit;
  // Whether a member has signed that this server was enrolled, whatever the configuration says. May be unset.
  std::function<bool(const pb::Server&)> has_reference;
  // Run by the leader once on every command but a request for the status. If it is unset, all are allowed.
  std::function<CommandVerdict(const pb::Command&, ServerId sender, const pb::ClusterConfig&)> authorize;
  // Whether an operator has signed the command, and since this process started unless it names a process. A server asks
  // this before it obeys an order to leave. If it is unset, every command counts as signed.
  std::function<bool(const pb::Command&)> is_signed;
  // The seconds since 1970 by this server's wall clock, which may be wrong.
  std::function<int64_t()> date = [] { return 0; };
  // Whether this server has yet to fetch the digests of old steps from the others.
  std::function<bool()> lacks_digests = [] { return false; };
  // The step before which this server has stored all of a run's digests that can be had.
  std::function<Step(RunId)> end_of_digests = [](RunId) { return Step{}; };
  // Asked of the leader, again and again, about all but the steps of a departing server that has no more work.
  std::function<Handover(const Leaver&)> handover = [](const Leaver&) { return Handover::safe(); };
  // Asked of the leader before it lets a run go. It begins a new listing, and calls back on the loop.
  std::function<void(RunId, std::function<void(ListedSnapshots)>)> list_snapshots = [](RunId, const auto& done) {
    done(ListedSnapshots::whole);
  };
  // Signs with this server's own key, and checks another server's signature. Both are called from any thread.
  std::function<Bytes(ByteView text)> sign = [](ByteView) { return Bytes(); };
  std::function<bool(const pb::Server& signer, ByteView text, ByteView signature)> verify = [](auto&&...) {
    return true;
  };

  // All of these run on the loop, and may be unset.
  std::function<void(std::shared_ptr<const PoolView>)> on_view;
  // An append has brought this configuration. The leader confirms nothing of it until this has returned.
  std::function<void(const pb::ClusterConfig&)> on_appended_config;
  // The plan of a step has arrived. The version is the one that the step gets if it is computed by that plan.
  std::function<void(const Version&, const Plan&)> on_plan;
  // The keys of the members, by a list that may be newer than the view's, and the servers through which it came.
  std::function<void(const pb::MemberKeys&, const std::vector<ServerId>& senders)> on_member_keys;
  // This server was drained, removed or refused, and should exit.
  std::function<void(const pb::Decommission&)> on_dismissed;
  // A rare path was taken; for metrics, and for the simulator's coverage.
  std::function<void(const char* event)> on_event;
};

}  // namespace driftwell
