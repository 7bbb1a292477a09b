#include "cluster/member.h"

#include <spdlog/spdlog.h>

#include "cluster/consensus/log_text.h"
#include "cluster/consensus/quorum.h"
#include "cluster/log_rules.h"
#include "store/wire.h"

namespace driftwell {

Member::Member(Environment environment, NodeOptions options)
    : context_(environment, std::move(options)),
      metadata_(context_, log_rules(), [this](const std::exception_ptr& failure) { disk_failed(failure); }),
      store_worker_(context_, {[this] {
                                 if (session()) session()->stored();
                               },
                               [this](const std::exception_ptr& failure) { store_worker_failed(failure); }}),
      polls_(context_, metadata_, std::bind_front(&Voter::answer, &voter_)),
      finder_(context_, metadata_, [this] { return join_request(); }) {
  context_.suspicion_timeout =
      least_suspicion_timeout(context_.options.timing.suspicion, metadata_.config()->members().size());
  serve_peers();
  own_speed_.probe([] {});
  context_.clock.after({}, [this] { tick(); });
}

// ---- Time ----

void Member::tick() {
  const Instant now = context_.now();
  const Duration interval = now - std::exchange(ticked_, now);
  const bool was_paused = interval > context_.options.timing.tick + context_.suspicion_timeout / 2;
  if (was_paused) spdlog::warn("This server stood still for {:.1f} s", seconds(interval));
  context_.clock.after(context_.options.timing.tick, [this] { tick(); });
  leader_client_.tick(leader());
  roles_.end_lapsed_trust();
  if (!roles_.is(MemberRole::dismissed)) {
    step_pace_.observe(metadata_.history(), metadata_.histories(), session() ? session()->runs() : PoolPace::Runs(),
                       now);
    link_watch_.observe(context_.net.overlay, context_.suspicion_timeout);
    metadata_.tick(was_paused);
    store_worker_.tick();
    id_source_.tick();
    watch_progress(was_paused ? Duration{} : interval);
    auditor_.tick(leader());
    if (session()) session()->tick(was_paused);
    if (roles_.leader()) roles_.leader()->tick(was_paused);
    own_speed_.tick();
    own_delays_.tick(following().value_or(VoterState::Following{}), session() ? session()->busy_s() : 0);
    if (roles_.leader() && roles_.in_open_epoch() && session()->confirmed()) {
      forks_.call_roll(*session()->plan(), [this] { return join_request().node_status(); });
    }
    roles_.seek_leader();
    heartbeats_.review();
  }
  if (publisher_.is_due()) commits_.publish();
  roles_.check_invariants();
}

void Member::watch_progress(Duration elapsed) {
  const std::shared_ptr<LocalDomain>& domain = domains_.of_active_run().domain;
  progress_watch_.tick(elapsed, domain ? domain->pieces_loaded() : 0);
  const std::string& why = progress_watch_.why_stuck();
  disk_.tick(!why.empty());
  if (why.empty() || !disk_.is_fit()) return;
  context_.event("work made no progress");
  give_up_work(why);
}

// ---- Messages ----

void Member::serve_peers() {
  net::Overlay& overlay = context_.net.overlay;
  overlay.require_enrolment(std::bind_front(&Member::is_known_peer, this));
  overlay.on_frame(pb::Frame::kChannel, [this](const net::Arrival& arrival) { take_channel_frame(arrival); });
  overlay.on_frame(pb::Frame::kDatagram, [this](const net::Arrival& arrival) {
    if (!roles_.is(MemberRole::dismissed) && arrival.body)
      take_datagram(arrival.path, parse<pb::Datagram>(*arrival.body));
  });
  overlay.on_hangup([this](ServerId peer) {
    if (session()) session()->hangup(peer);
  });
  net::Rpc& rpc = context_.net.rpc;
  rpc.serve(pb::METHOD_FAILURE_REPORT, [this](const net::Request& request, const net::Responder& responder) {
    if (roles_.leader()) roles_.leader()->take(request.path, parse<pb::FailureReport>(*request.body));
    responder.respond(nullptr);
  });
  rpc.serve(pb::METHOD_COPY, [this](const net::Request& request, const net::Responder& responder) {
    if (roles_.is(MemberRole::dismissed)) return responder.refuse("it has left the pool");
    store_worker_.serve_copy(*metadata_.config(), request, responder);
  });
  rpc.serve(pb::METHOD_IDS, [this](const net::Request& request, const net::Responder& responder) {
    require_sender(request.from == leader());
    id_source_.serve(*metadata_.config(), parse<pb::IdRequest>(*request.body), responder);
  });
  rpc.serve(pb::METHOD_COMMAND, [this](const net::Request& request, const net::Responder& responder) {
    auto command = parse<pb::Request>(*request.body);
    if (command.command().has_trust_disks()) {
      return roles_.trust_disks(command.command(), [responder](const pb::Reply& reply) {
        responder.respond(share(reply.SerializeAsString()));
      });
    }
    if (!roles_.leader()) return responder.refuse("it does not lead");
    command.mutable_from()->set_server(request.from);
    const bool only_reads = command.command().has_status() || command.command().has_read_barrier();
    if (!only_reads) note_sender(*metadata_.config(), "The command " + describe(command.command()), request.path);
    roles_.leader()->take(command, responder, *request.cancellation);
  });
}

// An invitation is enough to connect, but only a server that the pool has taken in has a say. A server that is in no
// epoch cannot tell who those are, since its membership may be out of date.
bool Member::is_known_peer(ServerId server) const {
  return !roles_.in_open_epoch() || context_.net.overlay.topology().position(server) ||
         session()->plan()->parents.contains(server);
}

void Member::take_channel_frame(const net::Arrival& arrival) {
  if (roles_.is(MemberRole::dismissed) || !session()) return;
  const Epoch epoch{arrival.frame.channel().channel()};
  const bool is_ping = arrival.frame.channel().kind() == pb::ChannelFrame::PING;
  if (epoch == session()->epoch()) return session()->receive(arrival);
  if (is_ping && epoch < session()->epoch() && session()->open()) rejoining_.redirect(arrival.from);
}

void Member::take_datagram(const net::Path& path, pb::Datagram datagram) {
  const ServerId from = path.origin;
  if (!datagram.has_join_request() && !datagram.has_roll_call() && !is_known_peer(from)) {
    return context_.event("packet from a server that is not enrolled");
  }
  switch (datagram.kind_case()) {
    case pb::Datagram::kJoinRequest:
      return rejoining_.take_join_request(path, datagram.join_request());
    case pb::Datagram::kRollCall:
      return rejoining_.take_roll_call(from, datagram.roll_call());
    case pb::Datagram::kRedirect:
      return rejoining_.take_redirect(path, datagram.redirect());
    case pb::Datagram::kLeadershipTransfer:
      return roles_.take_transfer(path, datagram.leadership_transfer());
    case pb::Datagram::kDecommission:
      if (!membership_.must_obey(datagram.decommission(), publisher_.draft().caught_up,
                                 publisher_.draft().is_in_touch(context_.now())))
        return;
      return roles_.become_dismissed(datagram.decommission());
    case pb::Datagram::kAudit:
      return take_audit(path, std::move(*datagram.mutable_audit()));
    case pb::Datagram::kMemberKeys:
      if (roles_.in_open_epoch() || !context_.options.on_member_keys) return;
      return context_.options.on_member_keys(datagram.member_keys(), {from, path.first_forwarder, path.last_forwarder});
    case pb::Datagram::kDelays:
      if (roles_.leader()) roles_.leader()->take(path, datagram.delays());
      return;
    case pb::Datagram::kBacklogPiece:
      return rejoining_.take_backlog_piece(from, std::move(*datagram.mutable_backlog_piece()));
    case pb::Datagram::kTestimony:
      if (session()) session()->take_testimony(from, datagram.testimony(), roles_.in_open_epoch());
      return;
    case pb::Datagram::kGiveUp:
      if (!roles_.in_open_epoch() || session()->leader() != from || session()->epoch() != Epoch{datagram.give_up()})
        return;
      progress_watch_.call_overdue(context_.suspicion_timeout);
      return watch_progress({});
    case pb::Datagram::kClose:
      if (!roles_.in_open_epoch() || session()->epoch() != Epoch{datagram.close()}) return;
      session()->close_if_parent(from);
      if (session()->closed()) note_sender(*metadata_.config(), "The end of the epoch", path);
      return;
    case pb::Datagram::kRepairOrders:
      if (!roles_.in_open_epoch() || session()->leader() != from) return;
      if (session()->epoch() != Epoch{datagram.repair_orders().epoch()}) return;
      return store_worker_.take_orders(*metadata_.config(), datagram.repair_orders());
    case pb::Datagram::KIND_NOT_SET:  // It is from a newer version.
      return;
  }
}

void Member::take_audit(const net::Path& path, pb::Audit audit) {
  if (audit.stage() != pb::Audit::FIRST && audit.stage() != pb::Audit::APPEAL) {
    if (roles_.leader()) roles_.leader()->take(path, std::move(audit));
    return;
  }
  if (audit.stage() == pb::Audit::APPEAL && leader() == 0) return;
  require_sender(path.origin == (audit.stage() == pb::Audit::FIRST ? audit.subject() : leader()));
  auditor_.check(std::move(audit));
}

void Member::command(pb::Command command, std::function<void(pb::Reply)> done) {
  if (command.has_trust_disks()) {
    // The operator may reach only servers with empty disks. These cannot lead, but they know who tries to.
    const bool passes_on = leader() == 0 && last_candidate_ != 0 && !roles_.may_stand();
    if (passes_on) return leader_client_.submit(std::move(command), last_candidate_, std::move(done));
    return roles_.trust_disks(command, std::move(done));
  }
  membership_.note_command(command);
  leader_client_.submit(std::move(command), leader(), std::move(done));
}

std::optional<int64_t> Member::median_date() const {
  const std::optional<int64_t> told = polls_.told_dates().median(context_.now());
  return roles_.leader() || !told ? polls_.median_date() : told;
}

std::optional<int64_t> Member::date_reached() const {
  return forks_.is_in_fork() ? std::nullopt : polls_.told_dates().reached(context_.now());
}

// A follower checks what a leader has admitted, so it takes two clocks to make it refuse.
int64_t Member::date_for_deadlines() const {
  if (roles_.leader()) return polls_.date_for_deadlines();
  return std::min(context_.options.date(), date_reached().value_or(INT64_MAX));
}

void Member::copy_slice(SliceId slice, const Version& version, std::function<void(SliceCopy)> done) {
  const auto copy = std::make_shared<SliceCopy>();
  const Domains::Slot* slot = domains_.find(version.run);
  if (!slot) return context_.clock.after({}, [done = std::move(done)] { done({}); });
  context_.attempt(
      slot->queue, [&domain = *slot->domain, copy, slice, version] { *copy = domain.copy(slice, version); },
      [copy, done = std::move(done)](const std::exception_ptr&) { done(std::move(*copy)); });
}

// ---- What the voter needs ----

std::optional<VoterState::Following> Member::following() const {
  if (!session() || session()->closed()) return std::nullopt;
  return VoterState::Following{session()->epoch(), session()->leader(), session()->open()};
}

// A server that has the operator's word defers to nobody.
void Member::candidate_heard(const pb::Poll::Question& question, bool vouched) {
  if (question.origin().server() != context_.self) last_candidate_ = question.origin().server();
  if (!roles_.has_trust()) search_.defer_to_candidate(question, vouched);
}

void Member::follow(ServerId leader, Epoch epoch, uint32_t term) {
  if (backlog_.source() != leader) backlog_.reset();
  Session::Handlers handlers{[this] { commits_.accepted(); }, [this](const pb::Append& append) { committed(append); },
                             [this](uint32_t stint, pb::Report report) {
                               if (roles_.leader()) roles_.leader()->take(stint, std::move(report));
                             },
                             [this](const std::exception_ptr& failure) { disk_failed(failure); },
                             [this] { refused(); }};
  const Session::Parts parts{context_, metadata_, backlog_, store_worker_, domains_, auditor_, own_speed_, step_pace_};
  roles_.follow(leader, [&] {
    heartbeats_.promised();
    return std::make_unique<Session>(parts, epoch, term, leader, std::move(handlers));
  });
}

// ---- What the session and the disk report ----

void Member::committed(const pb::Append& append) {
  DW_CHECK(session() && session()->confirmed());  // Rule 5 of consensus/quorum.h: only a commit makes a witness.
  self_.log_is_current = true;
  roles_.committed();
  membership_.note_commit();
  if (!forks_.is_in_fork()) metadata_.note_date(append.date());
  const bool is_of_several_clocks = count_voting(metadata_.committed_config()) > 1;
  polls_.told_dates().note(is_of_several_clocks ? append.date() : 0, append.median_date(), context_.now());
  metadata_.mark_committed();
  progress_watch_.rejoined();
  auditor_.committed();
  domains_.review();
  commits_.committed(append);
}

void Member::refused() {
  if (session()->leader() == context_.self) return roles_.take_defeat({});
  voter_.distrust(session()->leader());
}

void Member::store_worker_failed(const std::exception_ptr& failure) {
  try {
    std::rethrow_exception(failure);
  } catch (const DiskFullError&) {
    if (session()) session()->fail(failure);
  } catch (const DiskError&) {
    disk_failed(failure);
  } catch (const Error&) {
    if (session()) session()->fail(failure);
  }
}

void Member::disk_failed(const std::exception_ptr& failure) {
  if (!disk_.is_fit() || roles_.is(MemberRole::dismissed)) return;
  context_.event("disk failed");
  try {
    std::rethrow_exception(failure);
  } catch (const Error& error) {
    give_up_work(fmt::format("its disk fails: {}", error.what()));
  }
}

void Member::give_up_work(std::string why) {
  disk_.fail(std::move(why));
  roles_.leave_epoch();
  store_worker_.abandon();
  search_.ask_to_join();  // That tells the leader at once.
}

}  // namespace driftwell
