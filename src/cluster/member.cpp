#include "cluster/member.h"

#include <spdlog/spdlog.h>

#include "store/wire.h"

namespace driftwell {
namespace {

// A disk that failed is tried again after this many times Timing::suspicion, doubling each time that it fails.
constexpr int kFirstDiskRest = 4;
constexpr int kLongestDiskRest = 64;

}  // namespace

Member::Member(Environment environment, NodeOptions options)
    : context_(environment, std::move(options)),
      metadata_(context_, [this](const std::exception_ptr& failure) { disk_failed(failure); }),
      store_worker_(context_, {[this] {
                                 if (session_) session_->stored();
                               },
                               [this](const std::exception_ptr& failure) { store_worker_failed(failure); }}),
      local_domain_(context_.self, context_.store),
      polls_(context_, [this](const pb::Poll::Question& question, bool vouched,
                              Polls::Reply reply) { answer(question, vouched, std::move(reply)); }),
      leader_client_(context_),
      auditor_(context_, metadata_),
      ticked_(context_.now()),
      blocked_reason_{"this server is looking for the pool's leader"} {
  net::Overlay& overlay = context_.net.overlay;
  overlay.on_frame(pb::Frame::kChannel, [this](const net::Arrival& arrival) { take_channel_frame(arrival); });
  overlay.on_frame(pb::Frame::kDatagram, [this](const net::Arrival& arrival) {
    if (!dismissed_ && arrival.body) receive(arrival.from, parse<pb::Datagram>(*arrival.body));
  });
  context_.net.rpc.serve(pb::METHOD_FAILURE_REPORT,
                         [this](const net::Request& request, const net::Responder& responder) {
                           if (leader_ && !stepping_down_)
                             leader_->take(request.from, parse<pb::FailureReport>(*request.body));
                           responder.respond(nullptr);
                         });
  overlay.on_hangup([this](ServerId peer) {
    if (session_) session_->hangup(peer);
  });
  context_.suspicion_timeout =
      least_suspicion_timeout(context_.options.timing.suspicion, metadata_.config()->members().size());
  draft_view_.self = context_.self;
  draft_view_.config = metadata_.config();
  draft_view_.plan = std::make_shared<const Plan>();
  view_ = std::make_shared<const PoolView>(draft_view_);
  context_.clock.after({}, [this] { tick(); });
}

std::shared_ptr<const PoolView> Member::view() const {
  const std::lock_guard lock(view_mutex_);
  return view_;
}

void Member::command(pb::Command command, std::function<void(pb::Reply)> done) {
  if (!command.has_trust_disks()) return leader_client_.submit(std::move(command), leader(), std::move(done));
  pb::Reply reply;
  if (leader() == 0 && awaits_word(blocked_reason_)) {
    spdlog::warn("The operator vouches for the disks of the servers that are here");
    trust_disks_ = true;
    next_campaign_ = latest_campaign_ = {};
  } else {
    // Given early, the word would also cover servers that start later.
    reply.set_outcome(pb::Reply::REFUSED);
    reply.set_message(leader() != 0 ? "the pool has a leader, and needs nobody's word"
                                    : "that is not what the run waits for: " + blocked_reason_.why);
  }
  context_.clock.after({}, [reply, done = std::move(done)] { done(reply); });
}

void Member::take_channel_frame(const net::Arrival& arrival) {
  if (dismissed_ || !session_) return;
  const Epoch epoch{arrival.frame.channel().channel()};
  if (epoch == session_->epoch()) return session_->receive(arrival);
  const bool is_ping = arrival.frame.channel().kind() == pb::ChannelFrame::PING;
  if (is_ping && epoch < session_->epoch() && session_->open()) redirect(arrival.from);
}

void Member::receive(ServerId from, pb::Datagram datagram) {
  Leader* const leading = stepping_down_ ? nullptr : leader_.get();
  switch (datagram.kind_case()) {
    case pb::Datagram::kJoinRequest:
      return take(from, datagram.join_request());
    case pb::Datagram::kRedirect:
      return take(from, datagram.redirect());
    case pb::Datagram::kDelays:
      return leading ? leading->take(from, datagram.delays()) : void();
    case pb::Datagram::kClose:
      return session_ && session_->epoch() == Epoch{datagram.close()} ? session_->close_if_parent(from) : void();
    case pb::Datagram::kLeadershipTransfer:
      return succeed(from, datagram.leadership_transfer());
    case pb::Datagram::kDecommission:
      return take(datagram.decommission());
    case pb::Datagram::kRequest:
      if (datagram.request().from().server() != from) throw DataError("a request under another name");
      context_.meet(datagram.request().from());
      return leading ? leading->take(datagram.request()) : void();
    case pb::Datagram::kResponse:
      return leader_client_.receive(datagram.response());
    case pb::Datagram::kCopy:
      return unfit_.empty() ? store_worker_.take_copy(from_wire(std::move(*datagram.mutable_copy()))) : void();
    case pb::Datagram::kRepairOrders:
      if (!session_ || !session_->open() || session_->leader() != from) return;
      if (session_->epoch() != Epoch{datagram.repair_orders().epoch()}) return;
      return store_worker_.take_orders(*metadata_.config(), datagram.repair_orders());
    case pb::Datagram::kAudit:
      if (datagram.audit().stage() == pb::Audit::FIRST || datagram.audit().stage() == pb::Audit::APPEAL) {
        return leader() != 0 ? auditor_.check(std::move(*datagram.mutable_audit()), leader()) : void();
      }
      return leading ? leading->take(std::move(*datagram.mutable_audit())) : void();
    case pb::Datagram::KIND_NOT_SET:
      return;  // From a newer version.
  }
}

void Member::take(const pb::Decommission& decommission) {
  if (decommission.incarnation() != context_.incarnation) return;
  dismissed_ = true;
  step_down();
  if (session_) session_->close();
  if (context_.options.on_dismissed) context_.options.on_dismissed(decommission.refused(), decommission.why());
}

void Member::tick() {
  const Timing& timing = context_.options.timing;
  const Instant now = context_.now();
  const Duration interval = now - std::exchange(ticked_, now);
  const bool was_paused = interval > timing.tick + context_.suspicion_timeout / 2;
  context_.clock.after(timing.tick, [this] { tick(); });
  if (was_paused) spdlog::warn("This server stood still for {:.1f} s", seconds(interval));

  leader_client_.tick(dismissed_ ? 0 : leader());
  if (!dismissed_) {
    step_pace_.observe(metadata_.history(), now);
    link_watch_.observe(context_.net.overlay, context_.suspicion_timeout);
    metadata_.tick(was_paused);
    store_worker_.tick(was_paused);
    if (session_) session_->tick(was_paused);
    if (leader_ && !stepping_down_) leader_->tick(was_paused);
    for (const EtcdCluster& seat : seats_) {
      if (!session_ || !session_->open() || context_.consensus.sitting(seat.id)) continue;
      pb::FailureReport failure_report;
      failure_report.set_voter_died(seat.id);
      session_->complain(std::move(failure_report));
    }
    if (!unfit_.empty() && now >= next_disk_test_) test_disk();
    seek_leader();
  }
  if (now - published_ >= context_.repeat_every()) publish();
}

void Member::start_session(Epoch epoch, ServerId leader) {
  Session::Handlers handlers{[this] { accepted(); }, [this](const pb::Append& append) { committed(append); },
                             [this](pb::Report report) {
                               if (leader_ && !stepping_down_) leader_->take(std::move(report));
                             },
                             [this](const std::exception_ptr& failure) { disk_failed(failure); }};
  metadata_.promise(epoch);
  session_ =
      std::make_unique<Session>(Session::Parts{context_, metadata_, store_worker_, local_domain_, auditor_, step_pace_},
                                epoch, leader, std::move(handlers));
}

void Member::accepted() {
  trusted_ |= vouched_;
  std::vector<EtcdCluster> seats = seats_of(*metadata_.config(), context_.self, context_.incarnation);
  if (seats == seats_) return;
  seats_ = std::move(seats);
  context_.consensus.sit(seats_);
}

void Member::committed(const pb::Append& append) {
  if (!draft_view_.caught_up) context_.event("caught up");
  trusted_ = draft_view_.caught_up = true;
  trust_disks_ = false;
  const pb::ClusterConfig& config = *(draft_view_.config = metadata_.config());
  const RunId active = active_run(config).id();
  draft_view_.config_received = metadata_.config_received();
  draft_view_.histories = metadata_.histories();
  // This server may know of a later commit, from an epoch that ended before a majority had it.
  const History& history = draft_view_.histories[active] = metadata_.history().before({append.history_end()});
  if (std::exchange(sighted_run_, active) != active) draft_view_.sightings.clear();
  if (!history.empty()) retention_window_.shown(active, history.end() - 1, context_.now());
  store_worker_.retain(config, from_wire(append.stored()));
  if (append.has_stored() && append.stored().step() + 1 >= append.history_end()) session_->clear_blocked_reason();
  publish();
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
  if (!unfit_.empty()) return;
  try {
    std::rethrow_exception(failure);
  } catch (const Error& error) {
    unfit_ = fmt::format("its disk fails: {}", error.what());
  }
  spdlog::error("This server gives up its work, as {}", unfit_);
  context_.event("disk failed");
  const Duration unit = context_.options.timing.suspicion;
  if (context_.now() - next_disk_test_ > 4 * kLongestDiskRest * unit) disk_rest_ = {};
  disk_rest_ = std::clamp(2 * disk_rest_, kFirstDiskRest * unit, kLongestDiskRest * unit);
  next_disk_test_ = context_.now() + disk_rest_;
  step_down();
  store_worker_.abandon();
  if (session_) session_->close();
  say_join_request();
}

void Member::test_disk() {
  next_disk_test_ = context_.now() + kFirstDiskRest * context_.options.timing.suspicion;
  store_worker_.test_disk([this](const std::exception_ptr& failure) {
    if (failure || unfit_.empty()) return;
    spdlog::info("The disk works again");
    context_.event("disk recovered");
    unfit_.clear();
  });
}

void Member::note_sighting() {
  constexpr int kSightingsKept = 64;
  const History& history = history_of(draft_view_.histories, sighted_run_);
  std::vector<PoolView::Sighting>& sightings = draft_view_.sightings;
  const Duration interval = context_.options.timing.retention / (4 * kSightingsKept);
  if (history.empty() || (!sightings.empty() && draft_view_.last_heard < sightings.back().time + interval)) return;
  if (sightings.size() >= kSightingsKept) sightings.erase(sightings.begin());
  sightings.push_back({draft_view_.last_heard, history.end() - 1});
}

void Member::publish() {
  published_ = context_.now();
  const bool open = session_ && session_->open();
  if (!draft_view_.caught_up) draft_view_.config = metadata_.config();
  draft_view_.leader = leader();
  if (open) {
    draft_view_.plan = session_->plan();
    if (session_->confirmed()) draft_view_.last_heard = std::max(draft_view_.last_heard, session_->last_heard());
  }
  note_sighting();
  draft_view_.selected = default_run(*draft_view_.config, draft_view_.histories).id();
  const BlockedReason& blocked_reason = open ? session_->blocked_reason() : blocked_reason_;
  draft_view_.waiting = unfit_.empty() ? blocked_reason.why : "this server has given up its work, as " + unfit_;
  draft_view_.waiting_for = blocked_reason.servers;

  const auto view = std::make_shared<const PoolView>(draft_view_);
  {
    const std::lock_guard lock(view_mutex_);
    view_ = view;
  }
  if (context_.options.on_view) context_.options.on_view(view);
}

struct Node::Parts : Member {
  using Member::Member;
};

Node::Node(Environment environment, NodeOptions options)
    : parts_(std::make_unique<Parts>(environment, std::move(options))) {}

Node::~Node() = default;

std::shared_ptr<const PoolView> Node::view() const { return parts_->view(); }

void Node::command(pb::Command command, std::function<void(pb::Reply)> done) {
  parts_->command(std::move(command), std::move(done));
}

}  // namespace driftwell
