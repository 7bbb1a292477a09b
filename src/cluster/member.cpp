#include "cluster/member.h"

#include <spdlog/spdlog.h>

#include "cluster/catalog/config_check.h"
#include "cluster/consensus/cold_starts.h"
#include "cluster/consensus/log_text.h"
#include "cluster/consensus/member_key.h"
#include "cluster/repair/holdings.h"
#include "store/wire.h"

namespace driftwell {
namespace {

// Holds this server's answer back until it can state its present speed.
Polls::Reply after_cpu_probe(Context& context, Polls::Reply reply) {
  return [&context, reply = std::move(reply)](pb::Answers answers) {
    context.probe_cpu([&context, reply, answers]() mutable {
      answers.mutable_servers(0)->set_cpu_share(static_cast<float>(context.cpu_share));
      answers.mutable_servers(0)->set_force_speed(static_cast<float>(context.straggler_detector.force_speed()));
      reply(std::move(answers));
    });
  };
}

pb::MemberKeys keys_of(const pb::ClusterConfig& config) {
  pb::MemberKeys keys;
  for (const pb::MemberEntry& member : config.members()) {
    const pb::Server& server = member.server();
    if (!server.credential().empty())
      keys.add_fingerprints(member_key(server.credential(), server.name(), server.lab()));
  }
  return keys;
}

uint64_t checksum_of(const pb::MemberKeys& keys) {
  return keys.fingerprints().empty() ? 0 : checksum(keys.SerializeAsString());
}

void require_sender(bool is_allowed) {
  if (!is_allowed) throw DataError("its sender may not send it");
}

pb::Reply reply_of(pb::Reply::Outcome outcome, const std::string& message) {
  pb::Reply reply;
  reply.set_outcome(outcome);
  reply.set_message(message);
  return reply;
}

// A server whose epoch has ended finds that out within this many suspicion timeouts.
constexpr int kTimeToWake = 4;
// A leader that has sent something forged gets no vote for this many suspicion timeouts. It is not for ever, since the
// forger may have been a server between the two.
constexpr int kDistrustTimeouts = 10;

constexpr const char* kNeedsNoWord = "the pool has a leader, and needs nobody's word";

// Clients are promised less time than a step really stays, and the difference covers a pause of this length.
Duration longest_harmless_pause(const Timing& timing) { return std::max(timing.retention / 8, timing.suspicion); }

}  // namespace

Member::Member(Environment environment, NodeOptions options)
    : context_(environment, std::move(options)),
      metadata_(context_, [this](const std::exception_ptr& failure) { disk_failed(failure); }),
      store_worker_(context_, {[this] {
                                 if (session_) session_->stored();
                               },
                               [this](const std::exception_ptr& failure) { store_worker_failed(failure); }}),
      local_domain_(context_.self, context_.store, context_.options.self.memory_bytes()),
      polls_(context_, metadata_, std::bind_front(&Member::answer, this)),
      finder_(context_, metadata_, [this] { return join_request(); }) {
  context_.suspicion_timeout =
      least_suspicion_timeout(context_.options.timing.suspicion, metadata_.config()->members().size());
  serve_peers();
  context_.probe_cpu([] {});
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
  Campaign::Options options{.successor = inherited.has_value(), .blocked_reason = blocked_reason_};
  if (trust_ && trust_->is_awaited) {
    options.trust = trust_->order;
    options.above = trust_->above;
  }
  if (inherited) options.suspected.insert(inherited->servers().begin(), inherited->servers().end());
  if (finder_.leader_hint() != context_.self) options.suspected.insert(finder_.leader_hint());
  const auto& last_working = publisher_.draft().plan->parents;
  for (const pb::MemberEntry& member : metadata_.config()->members()) {
    const ServerId id = id_of(member.server());
    if (!last_working.empty() && !last_working.contains(id)) options.suspected.insert(id);
  }
  role_ = Role::candidate;
  campaign_ = std::make_unique<Campaign>(
      context_, metadata_, polls_, std::move(options), [this, inherited](Campaign::Outcome outcome) {
        outcome.won ? become_leader(std::move(outcome), inherited) : take_defeat(std::move(outcome));
      });
}

void Member::become_leader(Campaign::Outcome won, const std::optional<pb::Relief>& inherited) {
  DW_CHECK(role_ == Role::candidate && session_ && session_->leader() == context_.self);
  const auto resign = [this](Campaign::Outcome lost, bool retires) {
    if (retires) election_timer_.retire(context_.now(), context_.suspicion_timeout);
    take_defeat(std::move(lost));
  };
  role_ = Role::leader;
  campaign_.reset();
  leader_ = std::make_unique<Leader>(
      Leader::Parts{context_, metadata_, polls_, retention_window_, step_pace_, session_, resign}, std::move(won),
      publisher_.draft().plan, inherited);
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
  election_timer_.campaign_lost(context_.now(), turn(), context_.repeat_every());
  if (lost.leader) {
    if (trust_ && !trust_->is_awaited) end_trust(pb::Reply::REFUSED, kNeedsNoWord);
    return finder_.redirected(lost.informant, *lost.leader);
  }
  if (lost.blocked_reason.why.empty()) return;
  if (lost.blocked_reason.why != blocked_reason_.why) spdlog::warn("The run waits: {}", lost.blocked_reason.why);
  blocked_reason_ = std::move(lost.blocked_reason);
  if (trust_ && !trust_->is_awaited && blocked_reason_.awaits_operator) return stand_on_trust();
  // If the majority has gone, those who make it up again were not vouched for.
  end_trust(pb::Reply::REFUSED, "the run still waits: " + blocked_reason_.why);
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
  const Timing& timing = context_.options.timing;
  const Instant now = context_.now();
  const Duration interval = now - std::exchange(ticked_, now);
  const bool was_paused = interval > timing.tick + context_.suspicion_timeout / 2;
  context_.clock.after(timing.tick, [this] { tick(); });
  if (interval > longest_harmless_pause(timing)) woken_until_ = now + kTimeToWake * context_.suspicion_timeout;
  if (was_paused) spdlog::warn("This server stood still for {:.1f} s", seconds(interval));

  leader_client_.tick(leader());
  if (trust_ && now > trust_->until && !campaign_ && !leader_) {
    end_trust(pb::Reply::UNAVAILABLE, "this server could not win an election");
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
    report_slow_link();
    report_block();
    call_roll();
    seek_leader();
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

void Member::seek_leader() {
  const Instant now = context_.now();
  if (in_open_epoch() || role_ == Role::leader) {
    finder_.joined();
    return leaderless_since_.reset();
  }
  if (leader() != 0) {
    // It has answered a prepare round. If no plan follows, it was left out, and asks to be taken in.
    leaderless_since_.reset();
    const Duration overdue = now - promise_.last_asked - context_.suspicion_timeout;
    if (finder_.is_due() && overdue > Duration{} && overdue > turn().delay_to_join()) ask_to_join();
    return;
  }
  if (!leaderless_since_) {
    leaderless_since_ = now;
    election_timer_.leader_lost(now, turn());
    // After a relay's death a prepare round is on its way, and a crowd of join requests would only hold it up.
    if (session_) finder_.postpone_requests(turn().delay_to_join());
    if (blocked_reason_.why.empty()) blocked_reason_.why = "this server has lost the leader";
  }
  if (finder_.is_due()) ask_to_join();
  if (role_ == Role::follower && may_stand() && election_timer_.is_due(now)) become_candidate(std::nullopt);
}

// Each enquiry may cost two handshakes. That matters most in a large pool that is starting.
void Member::ask_to_join() {
  const Duration pause = session_ ? context_.suspicion_timeout / 2 : 2 * context_.suspicion_timeout;
  finder_.ask(context_.now() - leaderless_since_.value_or(context_.now()), turn().is_far_back() ? pause : Duration{});
}

void Member::report_slow_link() {
  const CongestionWatch::Sample sample{.is_congested = context_.net.overlay.is_congested(),
                                       .is_held_back = context_.net.overlay.is_held_back(),
                                       .steps_are_late = step_pace_.is_late(context_.now())};
  const bool is_due = congestion_watch_.observe(sample, context_.now(), step_pace_.usual().value_or(Duration{}),
                                                context_.suspicion_timeout);
  const bool is_busy = congestion_watch_.was_lately_congested(context_.now()) && context_.now() >= next_link_report_;
  if (!(is_due || is_busy) || !in_open_epoch()) return;
  next_link_report_ = context_.now() + context_.suspicion_timeout / 2;
  pb::Datagram datagram;
  datagram.mutable_delays()->set_epoch(session_->epoch().value);
  datagram.mutable_delays()->set_own_link_is_slow(is_due);
  datagram.mutable_delays()->set_own_link_is_busy(!is_due);
  context_.notify(session_->leader(), datagram);
}

// Only the leader knows whether the steps wait for this server alone, and whether the others can do without it.
void Member::report_block() {
  const Duration blocked = progress_watch_.longest_block();
  if (blocked < health::times(health::kReportDelayAfter, context_.suspicion_timeout)) return;
  if (!in_open_epoch() || context_.now() < next_block_report_) return;
  next_block_report_ = context_.now() + health::times(health::kReportBlockEvery, context_.suspicion_timeout);
  pb::Datagram datagram;
  datagram.mutable_delays()->set_epoch(session_->epoch().value);
  datagram.mutable_delays()->set_blocked_ms(static_cast<uint32_t>(blocked / std::chrono::milliseconds(1)));
  context_.notify(session_->leader(), datagram);
}

// Absent members may have been restored together, and lead a pool of their own. They would never ask for this one.
void Member::call_roll() {
  if (!leader_ || !in_open_epoch() || !session_->confirmed() || context_.now() < next_roll_call_) return;
  next_roll_call_ = context_.now() + election::kTimeoutsPerRollCall * context_.suspicion_timeout;
  std::vector<ServerId> absent;
  for (const pb::MemberEntry& member : metadata_.config()->members()) {
    const ServerId id = id_of(member.server());
    if (absent.size() < election::kCalledMembers && !session_->plan()->parents.contains(id)) absent.push_back(id);
  }
  if (absent.empty()) return;
  pb::Datagram datagram;
  *datagram.mutable_roll_call() = join_request().node_status();
  context_.notify(absent[roll_calls_++ % absent.size()], datagram, Lane::control, {.dial = true});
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
      return take_decommission(datagram.decommission());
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
  *datagram.mutable_redirect()->mutable_leader() = promise_.leader;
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
  if (from == named && !redirect.lacks_many_commits()) piece_awaited_until_ = {};  // The leader sends none.
  if (redirect.on_probation()) {
    context_.net.overlay.test_links_for(health::kProbationTimeouts * context_.suspicion_timeout);
  }

  // A sponsor in this server's own epoch may just not have noticed yet that the leader is dead.
  const bool left_out = leaderless_since_ && context_.now() - *leaderless_since_ > context_.suspicion_timeout;
  if (from != named && !is_later && !left_out) return;
  election_timer_.leader_heard(context_.now(), turn());
  if (leader() == 0) blocked_reason_ = {"this server waits to be taken in by the leader"};

  // A server that cannot write at all is told what it may delete.
  const bool is_current = config_version(redirect.config()) >= config_version(*metadata_.config());
  const bool is_from_leader = from == named && find_member(*metadata_.config(), from);
  if (!disk_.is_fit() && redirect.has_config() && is_current && is_from_leader) make_room(from, redirect.config());
}

// Join requests go out all the time, so only one at a time may ask for a piece.
void Member::fetch_backlog(ServerId leader) {
  // A join request and a pre-vote may begin in the same tick every time, so that no answer ever finds a follower.
  if (role_ == Role::candidate && this->leader() == 0 && !trust_) become_follower();
  if (role_ != Role::follower) return;
  if (backlog_.source() != leader) {
    // The former source may count on the pieces that this server has stated in its promise.
    if (session_ && session_->leader() == backlog_.source()) session_->close();
    backlog_.reset(leader);
  } else if (context_.now() < piece_awaited_until_) {
    return;
  }
  piece_awaited_until_ = context_.now() + health::kBacklogPieceTimeouts * context_.suspicion_timeout;
  finder_.ask_leader(true);
}

void Member::take_backlog_piece(ServerId from, pb::BacklogPiece piece) {
  if (in_open_epoch() || from != backlog_.source() || !backlog_.add(std::move(piece))) return;
  context_.event("commits fetched in a piece");
  piece_awaited_until_ = {};
  fetch_backlog(from);
}

void Member::make_room(ServerId from, const pb::ClusterConfig& config) {
  const std::string why = check_runs(metadata_.committed_config(), config, context_.signatures);
  if (why.empty()) return store_worker_.retain(metadata_.retention(config, {}));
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

// No server can make another exit. That takes the server's own wish, or an operator's signature. Only a server that has
// just started, and has never been taken in, gives up when the leader refuses it.
void Member::take_decommission(const pb::Decommission& order) {
  if (order.incarnation() != context_.incarnation) return;
  const pb::Command& command = order.command();
  if (order.is_carried_out() && !publisher_.draft().caught_up) return note_earlier_removal(command.signed_request());
  const bool names_this_server =
      (command.has_drain() ? command.drain() : command.remove()) == context_.options.self.name();
  const auto& is_signed = context_.options.is_signed;
  if (order.refused()) {
    require_sender(!publisher_.draft().caught_up);
    // One of the two clocks is wrong, and may yet be set.
    if (order.why() == kInvitationExpired && !context_.signatures.had_expired(enrolment().lab_certificate(), {}))
      return;
  } else if (!asked_to_leave_ && !(names_this_server && (!is_signed || is_signed(command)))) {
    if (std::exchange(has_declined_to_leave_, true)) return;
    return spdlog::warn("This server was told to leave, but stays: no operator has signed that since it started");
  }
  become_dismissed(order);
}

// A process that has never taken part was started in order to join, so the removal was meant for an earlier one.
void Member::note_earlier_removal(const pb::Command::SignedRequest& request) {
  const Order order = context_.signatures.read_order(request);
  require_sender(order.command.has_remove() && order.command.remove() == context_.options.self.name());
  earlier_removal_ = std::max(earlier_removal_, order.serial);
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
  asked_to_leave_ |= command.has_drain() && command.drain() == context_.options.self.name();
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
  log_is_current_ = false;
  metadata_.forget_histories();
  backlog_.reset();
  ask_to_join();
}

void Member::copy_slice(SliceId slice, const Version& version, std::function<void(SliceCopy)> done) {
  const auto copy = std::make_shared<SliceCopy>();
  context_.attempt(
      Queue::compute, [this, copy, slice, version] { *copy = local_domain_.copy(slice, version); },
      [copy, done = std::move(done)](const std::exception_ptr&) { done(std::move(*copy)); });
}

// ---- Old disks ----

// The command is confirmed only once the pool has gone on.
void Member::trust_disks(const pb::Command& command, std::function<void(pb::Reply)> done) {
  if (!trust_) {
    if (const pb::Reply reply = accept_trust(command); !trust_) {
      return context_.clock.after({}, [reply, done = std::move(done)] { done(reply); });
    }
    stand_on_trust();
  }
  trust_->waiting.push_back(std::move(done));
}

// The operator's word counts only while the pool waits for it. Given early, it would cover servers that start later.
// Any other reason for the wait may be out of date, so a campaign without that word first finds the present one.
void Member::stand_on_trust() {
  trust_->is_awaited = blocked_reason_.awaits_operator;
  trust_->until = context_.now() + election::kTrustTimeouts * context_.suspicion_timeout;
  if (trust_->is_awaited) spdlog::warn("The operator vouches for the disks of the servers that are here");
  become_follower();
  if (may_stand()) become_candidate(std::nullopt);
}

// Sets `trust_`, or returns why not.
pb::Reply Member::accept_trust(const pb::Command& command) {
  if (leader() != 0 || leader_) return reply_of(pb::Reply::REFUSED, kNeedsNoWord);
  if (!may_stand()) {
    return reply_of(pb::Reply::UNAVAILABLE, "this server cannot lead, as its disk is empty or fails: ask another");
  }
  pb::TrustOrder order;
  *order.mutable_order() = command.signed_request();
  if (const auto& authorize = context_.options.authorize) {
    const CommandVerdict verdict = authorize(command, context_.self, *metadata_.config());
    if (verdict.outcome != pb::Reply::DONE) return reply_of(verdict.outcome, verdict.why);
    order.mutable_order()->set_signer_record(verdict.signer_record);
  }
  try {
    order.set_signed_at(context_.signatures.read_order(order.order()).serial);
  } catch (const Error& error) {
    return reply_of(pb::Reply::REFUSED, error.what());
  }
  if (order.signed_at() <= metadata_.config()->disks_trusted().signed_at()) {
    return reply_of(pb::Reply::REFUSED, "the pool has acted on this `trust-disks` or on a later one; give it anew");
  }
  const Epoch skipped{metadata_.promised().value + (election::kEpochsSkippedOnTrust << kEpochRandomBits)};
  trust_ = Trust{std::move(order), skipped};
  return {};
}

void Member::end_trust(pb::Reply::Outcome outcome, const std::string& message) {
  if (!trust_) return;
  context_.clock.after({}, [reply = reply_of(outcome, message), waiting = std::move(trust_->waiting)] {
    for (const auto& done : waiting) done(reply);
  });
  trust_.reset();
}

// Only a server that the pool would take in, or has once taken in, is believed. A revocation ends that.
bool Member::is_forgotten(const pb::NodeStatus& status) const {
  const pb::ClusterConfig& config = *metadata_.config();
  const auto& has_reference = context_.options.has_reference;
  return is_forgotten_by(config, status) &&
         (refusal(context_, config, status).empty() || (has_reference && has_reference(status.server())));
}

// Ends this server's part in a fork, and tells the other members. Its promises then count only under a configuration
// that lists the forgotten server, or at the operator's word.
bool Member::heed_if_forgotten(ServerId from, const pb::NodeStatus& status) {
  if (!is_forgotten(status)) return false;
  if (!forgotten_ || !is_forgotten(*forgotten_)) {
    forgotten_ = status;
    blocked_reason_ = {doubt_about(*metadata_.config(), node_status()), {status.server().name()}};
    spdlog::error("This server stops committing, because {}", blocked_reason_.why);
    context_.event("fork found");
    metadata_.note_fork();
    become_follower();
    if (session_) session_->close();
  }
  finder_.redirected(id_of(status.server()), contact_of(status));
  if (from != id_of(status.server())) return true;
  pb::Datagram datagram;
  *datagram.mutable_roll_call() = status;
  for (const pb::MemberEntry& member : metadata_.config()->members()) {
    if (id_of(member.server()) != context_.self) context_.notify(id_of(member.server()), datagram);
  }
  return true;
}

// ---- Polls ----

void Member::answer(const pb::Poll::Question& question, const Polls::Asking& asking, Polls::Reply reply) {
  const bool willing = cast_vote(question, asking);
  pb::Answers answers;
  pb::NodeStatus& own = *answers.add_servers() = node_status();
  own.set_willing(willing);
  if (!willing && leader() != 0) *own.mutable_leader() = promise_.leader;
  if (willing) list_slices(context_.store, question, own);
  if (willing && question.kind() == pb::Poll::PREPARE) {
    for (const auto& kept : kept_forecasts_.distributions) *own.add_forecasts() = to_wire(kept.first);
  }
  if (question.kind() == pb::Poll::INVENTORY) {
    own.set_lacks_digests(context_.options.lacks_digests());
    own.set_lists_holdings(is_known_peer(question.origin().server()));
    if (own.lists_holdings()) list_holdings(context_.store, question.holds(), own);
    list_newest_steps(context_.store, *metadata_.config(), own);
    return reply(std::move(answers));
  }

  const pb::ClusterConfig& config = *metadata_.config();
  const ConfigVersion origins_version(question.config_epoch(), question.config_revision());
  if (config_version(config) > origins_version) *answers.mutable_config() = config;
  if (config_version(config) != origins_version || !is_enrolled_as(config, context_.options.self)) {
    *own.mutable_enrolment() = enrolment();
  }
  // A server that returns to a pool with a leader may ask again and again. It gets the commits when it joins.
  const bool turned_away = question.kind() == pb::Poll::PRE_VOTE && own.has_leader();
  if (!turned_away) {
    metadata_.add_commits_after(question.history_ends(), *answers.mutable_commits());
    answers.set_history_epoch(metadata_.history_epoch().value);
  }
  if (!willing || question.kind() == pb::Poll::PRE_VOTE) return reply(std::move(answers));
  if (question.cpu_probes()) reply = after_cpu_probe(context_, std::move(reply));
  metadata_.save([this, reply = std::move(reply), answers = std::move(answers)] {
    // Rule 1 of consensus/quorum.h: a promise counts only once it is on the disk.
    DW_CHECK(Epoch{answers.servers(0).promised()} <= metadata_.synced_promise());
    reply(answers);
  });
}

// Carries out the vote, and returns whether it is a yes.
bool Member::cast_vote(const pb::Poll::Question& question, const Polls::Asking& asking) {
  const ServerId origin = question.origin().server();
  // A campaign of this server's own that has been given up must not bind it.
  if (origin == context_.self && (role_ == Role::follower || asking.path.origin != context_.self)) return false;
  if (!is_known_peer(origin)) return false;

  if (distrusted_until_.contains(origin) && context_.now() < distrusted_until_.at(origin)) return false;

  VoterState voter{.can_take_part = disk_.is_fit() && role_ != Role::dismissed,
                   .promised = metadata_.promised(),
                   .ceiling = metadata_.epoch_ceiling(),
                   .live_leader = leader()};
  if (session_ && !session_->closed()) voter.following = {session_->epoch(), session_->leader(), session_->open()};
  switch (decide_vote(voter, question)) {
    case Vote::refuse:
      return false;
    case Vote::too_far_ahead:
      context_.event("epoch too far ahead");
      // A candidate climbs too, or it could call the others to an epoch just beyond its own reach for ever.
      if (leader() == 0 && (role_ == Role::follower || origin == context_.self)) metadata_.promise(voter.ceiling);
      return false;
    case Vote::grant_pre_vote:
      if (origin != context_.self) defer_to_candidate(question, asking.vouched);
      return true;
    case Vote::promise:
      if (origin != context_.self) {
        note_sender(fmt::format("The call to follow {} in epoch {:x}", name_and_lab(*metadata_.config(), origin),
                                question.epoch()),
                    asking.path);
      }
      promise(question);
      break;
    case Vote::confirm:
      break;
  }
  if (question.kind() == pb::Poll::PREPARE) {
    promise_.last_asked = context_.now();
    finder_.promised_to(origin);
    blocked_reason_ = {};
  }
  return true;
}

// A candidate that has heard from this server is as good as this one, unless this one has the operator's word. Those
// far back defer to every candidate.
void Member::defer_to_candidate(const pb::Poll::Question& question, bool vouched) {
  const bool is_far_back = turn().is_far_back();
  if (trust_ || (!vouched && !is_far_back)) return;
  context_.set_suspicion_timeout_ms(std::max(context_.suspicion_timeout_ms(), question.suspicion_timeout_ms()));
  if (is_far_back) finder_.postpone_enquiries(2 * context_.suspicion_timeout);
  election_timer_.candidate_heard(context_.now(), turn());
  if (question.waiting().empty()) return;
  // The candidate's reason is from its last campaign. If it has had none, or this server was not in it, it knows less.
  const bool knows_less =
      question.waiting_for().empty() || std::ranges::count(question.waiting_for(), context_.options.self.name()) > 0;
  if (blocked_reason_.awaits_operator && !question.awaits_operator() && knows_less) return;
  blocked_reason_ = {
      question.waiting(), {question.waiting_for().begin(), question.waiting_for().end()}, question.awaits_operator()};
}

void Member::promise(const pb::Poll::Question& question) {
  DW_CHECK(Epoch{question.epoch()} > metadata_.promised());  // Rule 1, which `decide_vote` has applied.
  const ServerId leader = question.origin().server();
  if (leader != context_.self) become_follower();
  if (backlog_.source() != leader) backlog_.reset();
  former_leader_.reset();  // It refers to the session that is about to go.
  Session::Handlers handlers{[this] { accepted(); }, [this](const pb::Append& append) { committed(append); },
                             [this](pb::Report report) {
                               if (leader_) leader_->take(std::move(report));
                             },
                             [this](const std::exception_ptr& failure) { disk_failed(failure); },
                             [this] { refused(); }};
  metadata_.promise({question.epoch()});
  session_ = std::make_unique<Session>(Session::Parts{context_, metadata_, backlog_, store_worker_, local_domain_,
                                                      kept_forecasts_, auditor_, step_pace_},
                                       Epoch{question.epoch()}, leader, std::move(handlers));
  promise_ = {.leader = question.origin()};
  context_.set_suspicion_timeout_ms(question.suspicion_timeout_ms());
}

// ---- What the session and the disk report ----

void Member::accepted() {
  // The view must have the new commits' numbers before this server acknowledges them. LatestRegister relies on that.
  if (publisher_.has_new_commits()) publish();
}

void Member::committed(const pb::Append& append) {
  DW_CHECK(session_ && session_->confirmed());  // Rule 5 of consensus/quorum.h: only a commit makes a witness.
  log_is_current_ = true;
  end_trust(pb::Reply::DONE);
  metadata_.note_date(append.date());
  if (append.median_date() > 0) told_median_date_.emplace(append.median_date(), context_.now());
  metadata_.mark_committed();
  progress_watch_.rejoined();
  auditor_.committed();
  publisher_.take_commit(append.number(), {append.history_end()});
  const pb::ClusterConfig& config = *metadata_.config();
  const RunId active = active_run(config).id();
  retention_window_.shown(active, publisher_.draft().histories.at(active), context_.now());
  store_worker_.retain(metadata_.retention(config, from_wire(append.stored())));
  if (append.has_stored() && append.stored().step() + 1 >= append.history_end()) session_->clear_blocked_reason();
  publish();
}

void Member::refused() {
  if (session_->leader() == context_.self) return take_defeat({});
  std::erase_if(distrusted_until_, [&](const auto& entry) { return entry.second <= context_.now(); });
  distrusted_until_[session_->leader()] = context_.now() + kDistrustTimeouts * context_.suspicion_timeout;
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
  ask_to_join();  // That tells the leader at once.
}

// ---- State ----

bool Member::may_stand() const {
  return role_ != Role::dismissed && disk_.is_fit() && find_member(*metadata_.config(), context_.self);
}

ServerId Member::leader() const {
  if (!session_ || session_->closed()) return 0;
  if (session_->open()) return session_->leader();
  // It has answered a prepare round, and waits for the first plan. Soon it asks the leader, which must then answer.
  const Duration waited = context_.now() - promise_.last_asked;
  const bool seems_gone =
      waited > context_.suspicion_timeout && context_.net.overlay.health().is_suspect(session_->leader());
  return seems_gone || waited >= election::kOpeningTimeouts * context_.suspicion_timeout ? 0 : session_->leader();
}

Turn Member::turn() const {
  return {*metadata_.config(), context_.self, finder_.leader_hint(), context_.suspicion_timeout};
}

pb::NodeStatus Member::node_status() const {
  pb::NodeStatus status;
  *status.mutable_server() = context_.options.self;
  status.set_incarnation(context_.incarnation);
  status.set_date(context_.options.date());
  status.mutable_known_answers()->insert(known_answers().begin(), known_answers().end());
  status.set_promised(metadata_.promised().value);
  *status.mutable_history_ends() = backlog_.history_ends();
  *status.mutable_disk() = store_worker_.disk_report();
  status.set_informed(metadata_.informed());
  status.set_caught_up(log_is_current_);
  status.set_unfit(disk_.why_unfit());
  status.set_asked_to_leave(asked_to_leave_);
  for (const ServerId peer : link_watch_.stalled_links()) status.add_stalled_links(peer);
  status.set_force_speed(static_cast<float>(context_.straggler_detector.force_speed()));
  status.set_cpu_share(static_cast<float>(context_.cpu_share));
  describe_committed(metadata_.committed_config(), status);
  if (forgotten_ && is_forgotten(*forgotten_)) status.set_forgotten_member(forgotten_->server().name());
  if (log_is_current_) return status;
  status.set_seen_config_epoch(context_.options.seen_config.first);
  status.set_seen_config_revision(context_.options.seen_config.second);
  status.set_seen_founding(context_.options.seen_founding);
  for (const pb::Server& seed : context_.options.seeds) {
    if (!is_listed_or_removed(*metadata_.config(), seed.name())) status.add_unlisted_seeds(seed.name());
  }
  return status;
}

// It never follows a removal that came after this process took part, so a removed server cannot return by itself.
pb::Enrolment Member::enrolment() const {
  const pb::Server& self = context_.options.self;
  const pb::ClusterConfig& config = *metadata_.config();
  const pb::MemberEntry* listed = find_member(config, context_.self);
  const bool is_enrolled = listed && listed->state() != pb::MemberEntry::LEAVING;
  const int64_t followed = is_enrolled ? last_removal_of(config, self.name(), context_.signatures) : 0;
  return context_.signatures.sign_enrolment(self, std::max(earlier_removal_, followed));
}

pb::JoinRequest Member::join_request() const {
  pb::JoinRequest request;
  *request.mutable_node_status() = node_status();
  *request.mutable_node_status()->mutable_enrolment() = enrolment();
  if (disk_.is_fit()) list_newest_steps(context_.store, *metadata_.config(), *request.mutable_node_status());
  request.set_orphaned(!session_ || session_->closed());
  request.set_link_was_slow(congestion_watch_.was_lately_congested(context_.now()));
  request.set_member_keys_checksum(checksum_of(keys_of(*metadata_.config())));
  return request;
}

// A server that wakes from a long pause believes for a while that its epoch goes on, though others may have ended it
// long ago. It must not promise clients that steps will stay on the strength of that.
bool Member::may_have_missed_news() const {
  return context_.now() < woken_until_ || context_.now() - ticked_ > longest_harmless_pause(context_.options.timing);
}

void Member::publish() {
  ViewPublisher::Status status{.leader = leader(), .blocked_reason = blocked_reason_};
  if (in_open_epoch()) {
    status.plan = session_->plan();
    status.blocked_reason = session_->blocked_reason();
    if (session_->confirmed() && !may_have_missed_news()) status.last_heard = session_->last_heard();
  }
  if (!disk_.is_fit()) {
    status.blocked_reason.why = "this server has given up its work, as " + disk_.why_unfit();
  } else if (const Disk::Space space = context_.disk.space(); space.used > space.usable()) {
    if (status.blocked_reason.why.empty())
      status.blocked_reason.why = "this server's disk is full, so it can store no steps";
  }
  if (status.last_heard != Instant{}) metadata_.note_up_to_date(status.last_heard);
  // It may have learned of members in an election, and must link to them before anything can be committed.
  if (metadata_.config() != publisher_.draft().config && !in_open_epoch() && context_.options.on_member_keys) {
    context_.options.on_member_keys(keys_of(*metadata_.config()), {});
  }
  publisher_.publish(std::move(status));
}

}  // namespace driftwell
