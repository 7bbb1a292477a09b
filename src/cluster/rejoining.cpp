#include "cluster/rejoining.h"

#include <spdlog/spdlog.h>

#include "cluster/consensus/cold_starts.h"
#include "cluster/consensus/log_text.h"
#include "cluster/consensus/member_key.h"
#include "cluster/health/params.h"

namespace driftwell {

void Rejoining::take_join_request(const net::Path& path, const pb::JoinRequest& request) {
  const ServerId from = path.origin;
  require_sender(from == id_of(request.node_status().server()));
  parts_.polls.sight(request.node_status());
  if (heed_if_forgotten(from, request.node_status())) return;
  if (request.member_keys_checksum() != 0 && leader() != 0) {
    pb::Datagram datagram;
    *datagram.mutable_member_keys() = keys_of(*metadata_.config());
    if (checksum_of(datagram.member_keys()) != request.member_keys_checksum()) context_.notify(from, datagram);
  }
  if (roles_.leader()) return roles_.leader()->take(path, request);
  if (leader() != 0) redirect(from);
}

void Rejoining::redirect(ServerId to) {
  pb::Datagram datagram;
  *datagram.mutable_redirect()->mutable_leader() = parts_.voter.last_promise()->leader;
  datagram.mutable_redirect()->set_epoch(session()->epoch().value);
  context_.notify(to, datagram);
}

// All the members that this server knows may have gone, so that it has nobody else to ask for the leader.
void Rejoining::take_roll_call(ServerId from, const pb::NodeStatus& caller) {
  if (heed_if_forgotten(from, caller) || leader() != 0 || from != id_of(caller.server())) return;
  parts_.finder.redirected(from, contact_of(caller));
}

void Rejoining::take_redirect(const net::Path& path, const pb::Redirect& redirect) {
  const ServerId from = path.origin;
  const ServerId named = redirect.leader().server();
  if (named == context_.self) return;
  const bool is_later = !session() || Epoch{redirect.epoch()} > session()->epoch();
  if (roles_.in_open_epoch()) {
    if (!is_later) return;
    note_sender(*metadata_.config(), "Word of a later epoch", path);
    context_.event("woke in a later epoch");
    roles_.leave_epoch();
  }
  parts_.finder.redirected(from, redirect.leader());
  // The leader judges by its own timeout whether this server asks often enough. No plan brings that to one left out.
  if (from == named && redirect.suspicion_timeout_ms() != 0 && roles_.is(MemberRole::follower)) {
    context_.set_suspicion_timeout_ms(redirect.suspicion_timeout_ms());
  }
  if (from == named && redirect.lacks_many_commits()) fetch_backlog(from);
  if (from == named && !redirect.lacks_many_commits()) parts_.search.await_no_piece();  // The leader sends none.
  if (redirect.on_probation()) {
    context_.net.overlay.test_links_for(health::kProbationTimeouts * context_.suspicion_timeout);
  }

  if (!parts_.search.leader_heard(from == named || is_later)) return;

  // A server that cannot write at all is told what it may delete.
  const bool is_current = config_version(redirect.config()) >= config_version(*metadata_.config());
  const bool is_from_leader = from == named && find_member(*metadata_.config(), from);
  if (!parts_.disk.is_fit() && redirect.has_config() && is_current && is_from_leader)
    parts_.commits.make_room(from, redirect.config());
}

void Rejoining::fetch_backlog(ServerId leader) {
  // A join request and a pre-vote may begin in the same tick every time, so that no answer ever finds a follower.
  if (this->leader() == 0) roles_.withdraw_candidacy();
  if (!roles_.is(MemberRole::follower)) return;
  // The former source may count on the pieces that this server has stated in its promise.
  if (parts_.backlog.source() != leader && session() && session()->leader() == parts_.backlog.source())
    session()->close();
  parts_.search.ask_for_piece(parts_.backlog, leader);
}

void Rejoining::take_backlog_piece(ServerId from, pb::BacklogPiece piece) {
  if (roles_.in_open_epoch() || from != parts_.backlog.source()) return;
  for (const auto& block : piece.run_blocks()) metadata_.verify_ahead(block.runs());
  const bool has_runs = !piece.run_blocks().empty();
  if (!parts_.backlog.add(std::move(piece))) return;
  context_.event(has_runs ? "runs fetched in a piece" : "commits fetched in a piece");
  parts_.search.await_no_piece();
  fetch_backlog(from);
}

// Until a leader has filled its log again, this server proves nothing in an election, like one with an empty disk.
void Rejoining::fetch_histories_anew() {
  if (roles_.is(MemberRole::dismissed)) return;
  spdlog::warn("The operator has found that this server's history differs from the majority's, so it is fetched anew");
  roles_.leave_epoch();
  parts_.self.log_is_current = false;
  metadata_.forget_histories();
  parts_.backlog.reset();
  parts_.search.ask_to_join();
}

// Ends this server's part in a fork, and tells the other members. Its promises then count only under a configuration
// that lists the forgotten server, or at the operator's word.
bool Rejoining::heed_if_forgotten(ServerId from, const pb::NodeStatus& status) {
  if (!parts_.forks.is_forgotten(status)) return false;
  if (parts_.forks.note(status)) {
    parts_.search.set_blocked_reason(
        {doubt_about(*metadata_.config(), parts_.self.node_status()), {status.server().name()}});
    spdlog::error("This server stops committing, because {}", parts_.search.blocked_reason().why);
    context_.event("fork found");
    metadata_.note_fork();
    roles_.leave_epoch();
  }
  parts_.finder.redirected(id_of(status.server()), contact_of(status));
  if (from == id_of(status.server())) parts_.forks.tell_members(status);
  return true;
}

}  // namespace driftwell
