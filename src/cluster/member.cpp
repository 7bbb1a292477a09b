#include "cluster/member.h"

#include <spdlog/spdlog.h>

#include "store/wire.h"

namespace driftwell {
namespace {

// A disk that failed is tried again after this many times Timing::suspicion, doubling each time that it fails.
constexpr int kFirstDiskRest = 4;
constexpr int kLongestDiskRest = 64;

}  // namespace

Member::Member(Environment environment, NodeConfig config)
    : context_(environment, std::move(config)),
      witness_(context_, [this](const std::exception_ptr& failure) { disk_failed(failure); }),
      keeper_(context_, {[this] {
                           if (session_) session_->stored();
                         },
                         [this](const std::exception_ptr& failure) { keeper_failed(failure); }}),
      workshop_(context_.self, context_.store),
      polls_(context_, [this](const pb::Poll::Question& question, bool vouched,
                              Polls::Reply reply) { answer(question, vouched, std::move(reply)); }),
      petitioner_(context_),
      auditor_(context_, witness_),
      ticked_(context_.now()),
      obstacle_{"this server is looking for the pool's leader"} {
  context_.deliver = [this](ServerId from, Lane lane, const Packet& packet) { receive(from, lane, packet); };
  for (const Lane lane : {Lane::control, Lane::step, Lane::store, Lane::chores}) {
    context_.network.on_packet(lane,
                               [this, lane](ServerId from, const Packet& packet) { receive(from, lane, packet); });
  }
  context_.network.on_hangup([this](ServerId peer) {
    if (session_) session_->hangup(peer);
  });
  context_.patience = context_.least_patience(witness_.charter()->members().size());
  draft_view_.self = context_.self;
  draft_view_.charter = witness_.charter();
  draft_view_.plan = std::make_shared<const Plan>();
  view_ = std::make_shared<const PoolView>(draft_view_);
  context_.clock.after({}, [this] { tick(); });
}

std::shared_ptr<const PoolView> Member::view() const {
  const std::lock_guard lock(view_mutex_);
  return view_;
}

void Member::command(pb::Command command, std::function<void(pb::Reply)> done) {
  if (!command.has_trust_disks()) return petitioner_.submit(std::move(command), leader(), std::move(done));
  pb::Reply reply;
  if (leader() == 0 && awaits_word(obstacle_)) {
    spdlog::warn("The operator vouches for the disks of the servers that are here");
    trust_disks_ = true;
    next_campaign_ = latest_campaign_ = {};
  } else {
    // Given early, the word would also cover servers that start later.
    reply.set_outcome(pb::Reply::REFUSED);
    reply.set_message(leader() != 0 ? "the pool has a leader, and needs nobody's word"
                                    : "that is not what the run waits for: " + obstacle_.why);
  }
  context_.clock.after({}, [reply, done = std::move(done)] { done(reply); });
}

void Member::receive(ServerId from, Lane lane, const Packet& packet) {
  if (dismissed_) return;
  try {
    const auto frame = parse<pb::Frame>(packet.head);
    if (frame.pool() != context_.config.pool) throw DataError("it belongs to another pool");
    if (frame.founding() != 0 && context_.founding != 0 && frame.founding() != context_.founding) return shun_rival();
    context_.last_packets[from] = context_.now();
    if (frame.destination() != 0) {
      pass_on(from, lane, frame, packet.body);
    } else if (frame.kind() == pb::Frame::NOTICE) {
      if (packet.body) receive(frame.origin() != 0 ? frame.origin() : from, parse<pb::Notice>(*packet.body));
    } else if (Routes::takes(frame)) {
      context_.routes.receive(from, frame);
    } else if (session_ && Epoch{frame.epoch()} == session_->epoch()) {
      if (frame.detour() && frame.origin() != 0) session_->follow_detour(frame.origin(), from);
      session_->receive(frame.origin() != 0 ? frame.origin() : from, lane, frame, packet.body);
    } else if (session_ && Epoch{frame.epoch()} < session_->epoch() && frame.kind() == pb::Frame::PING &&
               frame.origin() == 0) {
      if (session_->open()) redirect(from);
    }
  } catch (const DataError& error) {
    spdlog::debug("Ignored a packet from server {:x}: {}", from, error.what());
    context_.event("bad packet");
  }
}

void Member::shun_rival() {
  context_.event("packet from a second founding");
  if (std::exchange(rival_reported_, true)) return;
  spdlog::error(
      "This pool was founded twice with the same keys, and the two ignore each other. Stop the servers of the one "
      "that was founded by mistake, empty their --dir, and start them again");
}

// As a go-between, of which a packet has at most two. It may be for an epoch whose plan has yet to come here.
void Member::pass_on(ServerId from, Lane lane, pb::Frame frame, SharedBytes body) {
  const ServerId to = frame.destination();
  if (to == context_.self) return;
  const bool is_first = frame.origin() == 0;
  const ServerId hop = is_first && !frame.detour() ? context_.routes.next_hop(to, true) : to;
  if (is_first) frame.set_origin(from);
  if (hop == to) frame.clear_destination();
  if (!is_first) context_.event("packet passed on twice");
  if (session_ && body) session_->count_forwarded(hop, body->size());
  context_.network.send(hop, lane, {frame.SerializeAsString(), std::move(body)});
}

void Member::receive(ServerId from, pb::Notice notice) {
  Leader* const leading = stepping_down_ ? nullptr : leader_.get();
  switch (notice.kind_case()) {
    case pb::Notice::kPoll:
      return polls_.receive(from, notice.poll());
    case pb::Notice::kAnswers:
      return polls_.receive(from, std::move(*notice.mutable_answers()));
    case pb::Notice::kHello:
      return take(from, std::move(*notice.mutable_hello()));
    case pb::Notice::kRedirect:
      return take(from, notice.redirect());
    case pb::Notice::kComplaint:
      return leading ? leading->take(from, notice.complaint()) : void();
    case pb::Notice::kClose:
      return session_ && session_->epoch() == Epoch{notice.close()} ? session_->close_if_parent(from) : void();
    case pb::Notice::kSuccession:
      return succeed(from, {notice.succession()});
    case pb::Notice::kDismissal:
      return take(notice.dismissal());
    case pb::Notice::kRequest:
      if (notice.request().from().server() != from) throw DataError("a request under another name");
      context_.meet(notice.request().from());
      return leading ? leading->take(notice.request()) : void();
    case pb::Notice::kResponse:
      return petitioner_.receive(notice.response());
    case pb::Notice::kCopy:
      return unfit_.empty() ? keeper_.take_copy(from_wire(std::move(*notice.mutable_copy()))) : void();
    case pb::Notice::kAudit:
      if (notice.audit().stage() == pb::Audit::FIRST || notice.audit().stage() == pb::Audit::APPEAL) {
        return leader() != 0 ? auditor_.check(std::move(*notice.mutable_audit()), leader()) : void();
      }
      return leading ? leading->take(std::move(*notice.mutable_audit())) : void();
    case pb::Notice::KIND_NOT_SET:
      return;  // From a newer version.
  }
}

void Member::take(const pb::Dismissal& dismissal) {
  if (dismissal.incarnation() != context_.incarnation) return;
  dismissed_ = true;
  step_down();
  if (session_) session_->close();
  if (context_.config.on_dismissed) context_.config.on_dismissed(dismissal.refused(), dismissal.why());
}

void Member::tick() {
  const Timing& timing = context_.config.timing;
  const Instant now = context_.now();
  const Duration interval = now - std::exchange(ticked_, now);
  const bool was_paused = interval > timing.tick + context_.patience / 2;
  context_.clock.after(timing.tick, [this] { tick(); });
  if (was_paused) spdlog::warn("This server stood still for {:.1f} s", seconds(interval));

  petitioner_.tick(dismissed_ ? 0 : leader());
  if (!dismissed_) {
    context_.routes.tick();
    polls_.tick();
    witness_.tick(was_paused);
    keeper_.tick(was_paused);
    if (session_) session_->tick(was_paused);
    if (leader_ && !stepping_down_) leader_->tick(was_paused);
    for (const Council& seat : seats_) {
      if (!session_ || !session_->open() || context_.consensus.sitting(seat.id)) continue;
      pb::Complaint complaint;
      complaint.set_voter_died(seat.id);
      session_->complain(std::move(complaint));
    }
    if (!unfit_.empty() && now >= next_disk_test_) test_disk();
    seek_leader();
  }
  if (now - published_ >= context_.repeat_every()) publish();
}

void Member::start_session(Epoch epoch, ServerId leader) {
  Session::Handlers handlers{[this] { accepted(); }, [this](const pb::Decree& decree) { settled(decree); },
                             [this](pb::Up report) {
                               if (leader_ && !stepping_down_) leader_->take(std::move(report));
                             },
                             [this](const std::exception_ptr& failure) { disk_failed(failure); }};
  witness_.promise(epoch);
  // Most were tried in vain while the last epoch failed, and lead over cold links. Routes avoid broken links anyway.
  if (context_.is_large(witness_.charter()->members().size())) context_.detours.clear();
  session_ = std::make_unique<Session>(Session::Parts{context_, witness_, keeper_, workshop_, auditor_}, epoch, leader,
                                       std::move(handlers));
}

void Member::accepted() {
  trusted_ |= vouched_;
  std::vector<Council> seats = seats_of(*witness_.charter(), context_.self, context_.incarnation);
  if (seats == seats_) return;
  seats_ = std::move(seats);
  context_.consensus.sit(seats_);
}

void Member::settled(const pb::Decree& decree) {
  if (!draft_view_.caught_up) context_.event("caught up");
  trusted_ = draft_view_.caught_up = true;
  trust_disks_ = false;
  const pb::Charter& charter = *(draft_view_.charter = witness_.charter());
  // This server may know of a later commit, from an epoch that ended before a majority had it.
  draft_view_.history = witness_.history().before({decree.history_end()});
  draft_view_.floor = {decree.floor()};
  if (!draft_view_.history.empty()) sunset_.shown(charter.run().id(), draft_view_.history.end() - 1, context_.now());
  if (decree.has_stored()) {
    keeper_.retain(from_wire(charter.run().physics()),
                   {from_wire(decree.stored()), draft_view_.floor, kept_steps(charter), charter.incoming_run()});
    if (decree.stored().step() + 1 >= decree.history_end()) session_->clear_obstacle();
  }
  publish();
}

void Member::keeper_failed(const std::exception_ptr& failure) {
  try {
    std::rethrow_exception(failure);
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
  const Duration unit = context_.config.timing.suspicion;
  if (context_.now() - next_disk_test_ > 4 * kLongestDiskRest * unit) disk_rest_ = {};
  disk_rest_ = std::clamp(2 * disk_rest_, kFirstDiskRest * unit, kLongestDiskRest * unit);
  next_disk_test_ = context_.now() + disk_rest_;
  step_down();
  keeper_.abandon();
  if (session_) session_->close();
  say_hello();
}

void Member::test_disk() {
  next_disk_test_ = context_.now() + kFirstDiskRest * context_.config.timing.suspicion;
  keeper_.test_disk([this](const std::exception_ptr& failure) {
    if (failure || unfit_.empty()) return;
    spdlog::info("The disk works again");
    context_.event("disk recovered");
    unfit_.clear();
  });
}

void Member::publish() {
  published_ = context_.now();
  const bool open = session_ && session_->open();
  if (!draft_view_.caught_up) draft_view_.charter = witness_.charter();
  draft_view_.leader = leader();
  if (open) {
    draft_view_.plan = session_->plan();
    if (session_->confirmed()) draft_view_.last_heard = std::max(draft_view_.last_heard, session_->last_heard());
  }
  const Obstacle& obstacle = open ? session_->obstacle() : obstacle_;
  draft_view_.waiting = unfit_.empty() ? obstacle.why : "this server has given up its work, as " + unfit_;
  draft_view_.waiting_for = obstacle.servers;

  const auto view = std::make_shared<const PoolView>(draft_view_);
  {
    const std::lock_guard lock(view_mutex_);
    view_ = view;
  }
  if (context_.config.on_view) context_.config.on_view(view);
}

struct Node::Parts : Member {
  using Member::Member;
};

Node::Node(Environment environment, NodeConfig config)
    : parts_(std::make_unique<Parts>(environment, std::move(config))) {}

Node::~Node() = default;

std::shared_ptr<const PoolView> Node::view() const { return parts_->view(); }

void Node::command(pb::Command command, std::function<void(pb::Reply)> done) {
  parts_->command(std::move(command), std::move(done));
}

}  // namespace driftwell
