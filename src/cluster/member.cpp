#include "cluster/member.h"

#include <spdlog/spdlog.h>

#include "cluster/catalog/config_check.h"
#include "cluster/consensus/cold_starts.h"
#include "cluster/consensus/log_text.h"
#include "cluster/consensus/member_key.h"
#include "cluster/consensus/replies.h"
#include "cluster/driver/start_search.h"
#include "cluster/log_rules.h"
#include "cluster/retention/floor.h"
#include "store/wire.h"

namespace driftwell {
namespace {

constexpr const char* kCannotLead = "this server cannot lead, as its disk is empty or fails: ask another";
constexpr const char* kNeedsNoWord = "the pool has a leader, and needs nobody's word";

}  // namespace

Member::Member(Environment environment, NodeOptions options)
    : context_(environment, std::move(options)),
      metadata_(context_, log_rules(), [this](const std::exception_ptr& failure) { disk_failed(failure); }),
      store_worker_(context_, {[this] {
                                 if (session_) session_->stored();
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

// ---- Roles ----

void Member::become_follower() {
  DW_CHECK(role_ != Role::dismissed);
  campaign_.reset();
  if (std::exchange(role_, Role::follower) != Role::leader) return;
  spdlog::info("This server no longer leads");
  context_.event("leader stepped down");
  session_->close();
  leader_->stop();
  former_leader_ = std::move(leader_);
  context_.clock.after({}, [this] { former_leader_.reset(); });
}

// `inherited` is set if the last leader has asked this server to take over.
void Member::become_candidate(const std::optional<pb::Relief>& inherited) {
  DW_CHECK(role_ == Role::follower && disk_.is_fit());
  Campaign::Options options{.successor = inherited.has_value(), .blocked_reason = search_.blocked_reason()};
  trust_.lend_to(options);
  if (inherited) options.suspected.insert(inherited->servers().begin(), inherited->servers().end());
  if (finder_.leader_hint() != context_.self) options.suspected.insert(finder_.leader_hint());
  const auto& last_working = publisher_.draft().plan->parents;
  for (const pb::MemberEntry& member : metadata_.config()->members()) {
    const ServerId id = id_of(member.server());
    if (!last_working.empty() && !last_working.contains(id)) options.suspected.insert(id);
  }
  role_ = Role::candidate;
  campaign_ =
      begin_campaign(context_, metadata_, polls_, std::move(options), [this, inherited](Campaign::Outcome outcome) {
        outcome.won ? become_leader(std::move(outcome), inherited) : take_defeat(std::move(outcome));
      });
}

void Member::become_leader(Campaign::Outcome won, const std::optional<pb::Relief>& inherited) {
  DW_CHECK(role_ == Role::candidate && session_ && session_->leader() == context_.self);
  const auto resign = [this](Campaign::Outcome lost, bool retires) {
    if (retires) search_.retire();
    take_defeat(std::move(lost));
  };
  role_ = Role::leader;
  campaign_.reset();
  leader_ = std::make_unique<Leader>(
      Leader::Parts{context_, metadata_, polls_, retention_window_, own_speed_, step_pace_, session_, resign},
      std::move(won), publisher_.draft().plan, inherited);
}

void Member::become_dismissed(const pb::Decommission& order) {
  become_follower();
  role_ = Role::dismissed;
  if (session_) session_->close();
  if (context_.options.on_dismissed) context_.options.on_dismissed(order.refused(), order.why());
}

// This server has lost an election, or has given up the lead.
void Member::take_defeat(Campaign::Outcome lost) {
  become_follower();
  if (session_ && session_->leader() == context_.self) session_->close();
  search_.campaign_lost();
  if (lost.leader) {
    if (trust_.is_given_early()) trust_.end(pb::Reply::REFUSED, kNeedsNoWord);
    return finder_.redirected(lost.informant, *lost.leader);
  }
  if (lost.blocked_reason.why.empty()) return;
  if (lost.blocked_reason.why != search_.blocked_reason().why)
    spdlog::warn("The run waits: {}", lost.blocked_reason.why);
  search_.set_blocked_reason(lost.blocked_reason);
  if (trust_.is_given_early() && lost.blocked_reason.awaits_operator) return stand_on_trust();
  // If the majority has gone, those who make it up again were not vouched for.
  trust_.end(pb::Reply::REFUSED, "the run still waits: " + lost.blocked_reason.why);
}

void Member::check_invariants() const {
  DW_CHECK((role_ == Role::candidate) == (campaign_ != nullptr));
  DW_CHECK((role_ == Role::leader) == (leader_ != nullptr));
  DW_CHECK(role_ != Role::leader || (session_ && session_->leader() == context_.self));
  DW_CHECK(!session_ || session_->epoch() <= metadata_.promised());
  // A server that cannot write takes part in nothing.
  DW_CHECK(disk_.is_fit() || (!campaign_ && !leader_ && (!session_ || session_->closed())));
}

// ---- Time ----

void Member::tick() {
  const Instant now = context_.now();
  const auto [interval, was_paused] = pauses_.tick();
  context_.clock.after(context_.options.timing.tick, [this] { tick(); });
  leader_client_.tick(leader());
  if (trust_.has_lapsed() && !campaign_ && !leader_) {
    trust_.end(pb::Reply::UNAVAILABLE, "this server could not win an election");
  }
  if (role_ != Role::dismissed) {
    step_pace_.observe(metadata_.history(), now);
    link_watch_.observe(context_.net.overlay, context_.suspicion_timeout);
    metadata_.tick(was_paused);
    store_worker_.tick();
    watch_progress(was_paused ? Duration{} : interval);
    auditor_.tick(leader());
    if (session_) session_->tick(was_paused);
    if (leader_) leader_->tick(was_paused);
    own_speed_.tick();
    own_delays_.tick(following().value_or(VoterState::Following{}));
    if (leader_ && in_open_epoch() && session_->confirmed()) {
      forks_.call_roll(*session_->plan(), [this] { return join_request().node_status(); });
    }
    if (in_open_epoch() || role_ == Role::leader) {
      search_.joined();
    } else if (search_.seek() && role_ == Role::follower && may_stand()) {
      become_candidate(std::nullopt);
    }
  }
  if (publisher_.is_due()) publish();
  check_invariants();
}

void Member::watch_progress(Duration elapsed) {
  progress_watch_.tick(elapsed);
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
    if (role_ != Role::dismissed && arrival.body) take_datagram(arrival.path, parse<pb::Datagram>(*arrival.body));
  });
  overlay.on_hangup([this](ServerId peer) {
    if (session_) session_->hangup(peer);
  });
  net::Rpc& rpc = context_.net.rpc;
  rpc.serve(pb::METHOD_FAILURE_REPORT, [this](const net::Request& request, const net::Responder& responder) {
    if (leader_) leader_->take(request.path, parse<pb::FailureReport>(*request.body));
    responder.respond(nullptr);
  });
  rpc.serve(pb::METHOD_COPY, [this](const net::Request& request, const net::Responder& responder) {
    if (role_ == Role::dismissed) return responder.refuse("it has left the pool");
    store_worker_.serve_copy(*metadata_.config(), request, responder);
  });
  rpc.serve(pb::METHOD_COMMAND, [this](const net::Request& request, const net::Responder& responder) {
    if (!leader_) return responder.refuse("it does not lead");
    auto command = parse<pb::Request>(*request.body);
    command.mutable_from()->set_server(request.from);
    const bool only_reads = command.command().has_status() || command.command().has_read_barrier();
    if (!only_reads) note_sender("The command " + describe(command.command()), request.path);
    leader_->take(command, responder, *request.cancellation);
  });
}

// An invitation is enough to connect, but only a server that the pool has taken in has a say. A server that is in no
// epoch cannot tell who those are, since its membership may be out of date.
bool Member::is_known_peer(ServerId server) const {
  return !in_open_epoch() || context_.net.overlay.topology().position(server) ||
         session_->plan()->parents.contains(server);
}

void Member::note_sender(const std::string& what, const net::Path& path) const {
  spdlog::info("{} came from {}", what, describe(*metadata_.config(), path));
}

void Member::take_channel_frame(const net::Arrival& arrival) {
  if (role_ == Role::dismissed || !session_) return;
  const Epoch epoch{arrival.frame.channel().channel()};
  const bool is_ping = arrival.frame.channel().kind() == pb::ChannelFrame::PING;
  if (epoch == session_->epoch()) return session_->receive(arrival);
  if (is_ping && epoch < session_->epoch() && session_->open()) redirect(arrival.from);
}

void Member::take_datagram(const net::Path& path, pb::Datagram datagram) {
  const ServerId from = path.origin;
  if (!datagram.has_join_request() && !datagram.has_roll_call() && !is_known_peer(from)) {
    return context_.event("packet from a server that is not enrolled");
  }
  switch (datagram.kind_case()) {
    case pb::Datagram::kJoinRequest:
      return take_join_request(path, datagram.join_request());
    case pb::Datagram::kRollCall:
      return take_roll_call(from, datagram.roll_call());
    case pb::Datagram::kRedirect:
      return take_redirect(path, datagram.redirect());
    case pb::Datagram::kLeadershipTransfer:
      return take_transfer(path, datagram.leadership_transfer());
    case pb::Datagram::kDecommission:
      if (!membership_.must_obey(datagram.decommission(), publisher_.draft().caught_up)) return;
      return become_dismissed(datagram.decommission());
    case pb::Datagram::kAudit:
      return take_audit(path, std::move(*datagram.mutable_audit()));
    case pb::Datagram::kMemberKeys:
      if (in_open_epoch() || !context_.options.on_member_keys) return;
      return context_.options.on_member_keys(datagram.member_keys(), {from, path.first_forwarder, path.last_forwarder});
    case pb::Datagram::kDelays:
      if (leader_) leader_->take(path, datagram.delays());
      return;
    case pb::Datagram::kBacklogPiece:
      return take_backlog_piece(from, std::move(*datagram.mutable_backlog_piece()));
    case pb::Datagram::kGiveUp:
      if (!in_open_epoch() || session_->leader() != from || session_->epoch() != Epoch{datagram.give_up()}) return;
      progress_watch_.call_overdue(context_.suspicion_timeout);
      return watch_progress({});
    case pb::Datagram::kClose:
      if (!in_open_epoch() || session_->epoch() != Epoch{datagram.close()}) return;
      session_->close_if_parent(from);
      if (session_->closed()) note_sender("The end of the epoch", path);
      return;
    case pb::Datagram::kRepairOrders:
      if (!in_open_epoch() || session_->leader() != from) return;
      if (session_->epoch() != Epoch{datagram.repair_orders().epoch()}) return;
      return store_worker_.take_orders(*metadata_.config(), datagram.repair_orders());
    case pb::Datagram::KIND_NOT_SET:  // It is from a newer version.
      return;
  }
}

void Member::take_join_request(const net::Path& path, const pb::JoinRequest& request) {
  const ServerId from = path.origin;
  require_sender(from == id_of(request.node_status().server()));
  polls_.sight(request.node_status());
  if (heed_if_forgotten(from, request.node_status())) return;
  if (request.member_keys_checksum() != 0 && leader() != 0) {
    pb::Datagram datagram;
    *datagram.mutable_member_keys() = keys_of(*metadata_.config());
    if (checksum_of(datagram.member_keys()) != request.member_keys_checksum()) context_.notify(from, datagram);
  }
  if (leader_) return leader_->take(path, request);
  if (leader() != 0) redirect(from);
}

// All the members that this server knows may have gone, so that it has nobody else to ask for the leader.
void Member::take_roll_call(ServerId from, const pb::NodeStatus& caller) {
  if (heed_if_forgotten(from, caller) || leader() != 0 || from != id_of(caller.server())) return;
  finder_.redirected(from, contact_of(caller));
}

void Member::redirect(ServerId to) {
  pb::Datagram datagram;
  *datagram.mutable_redirect()->mutable_leader() = voter_.last_promise()->leader;
  datagram.mutable_redirect()->set_epoch(session_->epoch().value);
  context_.notify(to, datagram);
}

void Member::take_redirect(const net::Path& path, const pb::Redirect& redirect) {
  const ServerId from = path.origin;
  const ServerId named = redirect.leader().server();
  if (named == context_.self) return;
  const bool is_later = !session_ || Epoch{redirect.epoch()} > session_->epoch();
  if (in_open_epoch()) {
    if (!is_later) return;
    note_sender("Word of a later epoch", path);
    context_.event("woke in a later epoch");
    become_follower();
    session_->close();
  }
  finder_.redirected(from, redirect.leader());
  // The leader judges by its own timeout whether this server asks often enough. No plan brings that to one left out.
  if (from == named && redirect.suspicion_timeout_ms() != 0 && role_ == Role::follower) {
    context_.set_suspicion_timeout_ms(redirect.suspicion_timeout_ms());
  }
  if (from == named && redirect.lacks_many_commits()) fetch_backlog(from);
  if (from == named && !redirect.lacks_many_commits()) search_.await_no_piece();  // The leader sends none.
  if (redirect.on_probation()) {
    context_.net.overlay.test_links_for(health::kProbationTimeouts * context_.suspicion_timeout);
  }

  if (!search_.leader_heard(from == named || is_later)) return;

  // A server that cannot write at all is told what it may delete.
  const bool is_current = config_version(redirect.config()) >= config_version(*metadata_.config());
  const bool is_from_leader = from == named && find_member(*metadata_.config(), from);
  if (!disk_.is_fit() && redirect.has_config() && is_current && is_from_leader) make_room(from, redirect.config());
}

void Member::fetch_backlog(ServerId leader) {
  // A join request and a pre-vote may begin in the same tick every time, so that no answer ever finds a follower.
  if (role_ == Role::candidate && this->leader() == 0 && !trust_.is_given()) become_follower();
  if (role_ != Role::follower) return;
  // The former source may count on the pieces that this server has stated in its promise.
  if (backlog_.source() != leader && session_ && session_->leader() == backlog_.source()) session_->close();
  search_.ask_for_piece(backlog_, leader);
}

void Member::take_backlog_piece(ServerId from, pb::BacklogPiece piece) {
  if (in_open_epoch() || from != backlog_.source() || !backlog_.add(std::move(piece))) return;
  context_.event("commits fetched in a piece");
  search_.await_no_piece();
  fetch_backlog(from);
}

void Member::make_room(ServerId from, const pb::ClusterConfig& config) {
  const std::string why = check_runs(metadata_.committed_config(), config, context_.signatures);
  if (why.empty()) return retain(config, {});
  spdlog::warn("Refused the cluster configuration in a redirect from {}: {}", name_and_lab(*metadata_.config(), from),
               why);
  context_.event("configuration refused");
}

void Member::take_transfer(const net::Path& path, const pb::LeadershipTransfer& transfer) {
  const bool is_from_leader =
      session_ && session_->epoch() <= Epoch{transfer.epoch()} && session_->leader() == path.origin;
  if (!is_from_leader || !disk_.is_fit() || role_ == Role::leader) return;
  if (std::exchange(last_transfer_, session_->epoch()) == session_->epoch()) return;
  note_sender("The request to take the lead", path);
  become_follower();
  become_candidate(transfer.relief());
}

void Member::take_audit(const net::Path& path, pb::Audit audit) {
  if (audit.stage() != pb::Audit::FIRST && audit.stage() != pb::Audit::APPEAL) {
    if (leader_) leader_->take(path, std::move(audit));
    return;
  }
  if (audit.stage() == pb::Audit::APPEAL && leader() == 0) return;
  require_sender(path.origin == (audit.stage() == pb::Audit::FIRST ? audit.subject() : leader()));
  auditor_.check(std::move(audit));
}

void Member::command(pb::Command command, std::function<void(pb::Reply)> done) {
  if (command.has_trust_disks()) return trust_disks(command, std::move(done));
  membership_.note_command(command);
  leader_client_.submit(std::move(command), leader(), std::move(done));
}

std::optional<int64_t> Member::median_date() const {
  if (leader_ || !told_median_date_) return polls_.median_date();
  return told_median_date_->first + (context_.now() - told_median_date_->second) / std::chrono::seconds(1);
}

// Until a leader has filled its log again, this server proves nothing in an election, like one with an empty disk.
void Member::fetch_histories_anew() {
  if (role_ == Role::dismissed) return;
  spdlog::warn("The operator has found that this server's history differs from the majority's, so it is fetched anew");
  become_follower();
  if (session_) session_->close();
  self_.log_is_current = false;
  metadata_.forget_histories();
  backlog_.reset();
  search_.ask_to_join();
}

void Member::copy_slice(SliceId slice, const Version& version, std::function<void(SliceCopy)> done) {
  const auto copy = std::make_shared<SliceCopy>();
  const Domains::Slot* slot = domains_.find(version.run);
  if (!slot) return context_.clock.after({}, [done = std::move(done)] { done({}); });
  context_.attempt(
      slot->queue, [&domain = *slot->domain, copy, slice, version] { *copy = domain.copy(slice, version); },
      [copy, done = std::move(done)](const std::exception_ptr&) { done(std::move(*copy)); });
}

// ---- Old disks ----

void Member::trust_disks(const pb::Command& command, std::function<void(pb::Reply)> done) {
  if (trust_.is_given()) return trust_.when_ended(std::move(done));
  pb::Reply reply = refuse(kNeedsNoWord);
  if (leader() == 0 && !leader_) {
    reply = may_stand() ? trust_.take(command) : reply_of(pb::Reply::UNAVAILABLE, kCannotLead);
  }
  if (!trust_.is_given()) return context_.clock.after({}, [reply, done = std::move(done)] { done(reply); });
  trust_.when_ended(std::move(done));
  stand_on_trust();
}

// The operator's word counts only while the pool waits for it. Given early, it would cover servers that start later.
// Any other reason for the wait may be out of date, so a campaign without that word first finds the present one.
void Member::stand_on_trust() {
  trust_.renew(search_.blocked_reason().awaits_operator);
  become_follower();
  if (may_stand()) become_candidate(std::nullopt);
}

// Ends this server's part in a fork, and tells the other members. Its promises then count only under a configuration
// that lists the forgotten server, or at the operator's word.
bool Member::heed_if_forgotten(ServerId from, const pb::NodeStatus& status) {
  if (!forks_.is_forgotten(status)) return false;
  if (forks_.note(status)) {
    search_.set_blocked_reason({doubt_about(*metadata_.config(), self_.node_status()), {status.server().name()}});
    spdlog::error("This server stops committing, because {}", search_.blocked_reason().why);
    context_.event("fork found");
    metadata_.note_fork();
    become_follower();
    if (session_) session_->close();
  }
  finder_.redirected(id_of(status.server()), contact_of(status));
  if (from == id_of(status.server())) forks_.tell_members(status);
  return true;
}

// ---- What the voter needs ----

std::optional<VoterState::Following> Member::following() const {
  if (!session_ || session_->closed()) return std::nullopt;
  return VoterState::Following{session_->epoch(), session_->leader(), session_->open()};
}

// A server that has the operator's word defers to nobody.
void Member::candidate_heard(const pb::Poll::Question& question, bool vouched) {
  if (!trust_.is_given()) search_.defer_to_candidate(question, vouched);
}

void Member::follow(ServerId leader, Epoch epoch) {
  if (leader != context_.self) become_follower();
  if (backlog_.source() != leader) backlog_.reset();
  former_leader_.reset();  // It refers to the session that is about to go.
  Session::Handlers handlers{[this] { accepted(); }, [this](const pb::Append& append) { committed(append); },
                             [this](uint32_t stint, pb::Report report) {
                               if (leader_) leader_->take(stint, std::move(report));
                             },
                             [this](const std::exception_ptr& failure) { disk_failed(failure); },
                             [this] { refused(); }};
  session_ = std::make_unique<Session>(
      Session::Parts{context_, metadata_, backlog_, store_worker_, domains_, auditor_, own_speed_, step_pace_}, epoch,
      leader, std::move(handlers));
}

// ---- What the session and the disk report ----

void Member::accepted() {
  // The view must have the new commits' numbers before this server acknowledges them. LatestRegister relies on that.
  if (publisher_.has_new_commits()) publish();
}

void Member::committed(const pb::Append& append) {
  DW_CHECK(session_ && session_->confirmed());  // Rule 5 of consensus/quorum.h: only a commit makes a witness.
  self_.log_is_current = true;
  trust_.end(pb::Reply::DONE, "");
  if (!forks_.is_in_fork()) metadata_.note_date(append.date());
  if (append.median_date() > 0) told_median_date_.emplace(append.median_date(), context_.now());
  metadata_.mark_committed();
  progress_watch_.rejoined();
  auditor_.committed();
  domains_.review();
  const pb::ClusterConfig& config = *metadata_.config();
  const std::map<RunId, Step> ends = history_ends(append, config);
  publisher_.take_commit(append.number(), ends);
  retention_window_.keep_only(ends, context_.now());
  for (const auto& [run, end] : ends)
    retention_window_.shown(run, history_of(publisher_.draft().histories, run), context_.now());
  retain(config, from_wire(append.stored()));
  if (append.has_stored() && append.stored().step() + 1 >= append.history_end()) session_->clear_blocked_reason();
  publish();
}

// The store keeps the holds of a committed configuration, and this server's floor.
void Member::retain(const pb::ClusterConfig& committed, const Version& stored) {
  Retention retention = store_retention(committed, stored);
  add_floors(retention, metadata_.floor(), committed, metadata_.histories());
  store_worker_.retain(std::move(retention));
}

void Member::refused() {
  if (session_->leader() == context_.self) return take_defeat({});
  voter_.distrust(session_->leader());
}

void Member::store_worker_failed(const std::exception_ptr& failure) {
  try {
    std::rethrow_exception(failure);
  } catch (const DiskFullError&) {
    if (session_) session_->fail(failure);
  } catch (const DiskError&) {
    disk_failed(failure);
  } catch (const Error&) {
    if (session_) session_->fail(failure);
  }
}

void Member::disk_failed(const std::exception_ptr& failure) {
  if (!disk_.is_fit() || role_ == Role::dismissed) return;
  context_.event("disk failed");
  try {
    std::rethrow_exception(failure);
  } catch (const Error& error) {
    give_up_work(fmt::format("its disk fails: {}", error.what()));
  }
}

void Member::give_up_work(std::string why) {
  disk_.fail(std::move(why));
  become_follower();
  store_worker_.abandon();
  if (session_) session_->close();
  search_.ask_to_join();  // That tells the leader at once.
}

// ---- State ----

bool Member::may_stand() const {
  return can_take_part() && !context_.options.self.is_guest() && find_member(*metadata_.config(), context_.self);
}

void Member::publish() {
  ViewPublisher::Status status{.leader = leader(), .blocked_reason = search_.blocked_reason()};
  if (in_open_epoch()) {
    status.plan = session_->plan();
    status.blocked_reason = session_->blocked_reason();
    if (session_->confirmed() && !pauses_.may_have_missed_news()) status.last_heard = session_->last_heard();
  }
  if (!disk_.is_fit()) {
    status.blocked_reason.why = "this server has given up its work, as " + disk_.why_unfit();
  } else if (const Disk::Space space = context_.disk.space(); space.used > space.usable()) {
    if (status.blocked_reason.why.empty())
      status.blocked_reason.why = "this server's disk is full, so it can store no steps";
  }
  if (status.last_heard != Instant{} && !forks_.is_in_fork()) metadata_.note_up_to_date(status.last_heard);
  // It may have learned of members in an election, and must link to them before anything can be committed.
  if (metadata_.config() != publisher_.draft().config && !in_open_epoch() && context_.options.on_member_keys) {
    context_.options.on_member_keys(keys_of(*metadata_.config()), {});
  }
  publisher_.publish(std::move(status));
}

}  // namespace driftwell
