#include "cluster/leader/leader.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/common/log_text.h"

namespace driftwell {
namespace {

// In units of the suspicion timeout. A new leader waits as long, so that the run advances even if all voters are slow.
constexpr int kCpuProbeRest = 4;
constexpr int kLearnersBeforeAlert = 4;

std::string alert_about_voters(const Voters& voters, const std::string& leader) {
  if (voters.failed_learners() < kLearnersBeforeAlert) return "";
  return fmt::format(
      "Servers fail to join etcd, so the leader's death would cost several seconds more; check etcd and its port, "
      "first on the leader, {}, with `driftwell doctor`",
      leader);
}

}  // namespace

Leader::Leader(Parts parts, Term term, std::shared_ptr<const Plan> last_plan,
               const std::optional<pb::Relief>& inherited)
    : parts_(std::move(parts)),
      context_(parts_.context),
      roster_(context_, parts_.metadata, inherited),
      memory_{std::make_shared<Planner>(context_.random(), context_.options.particle_weight), std::move(last_plan)},
      commands_(context_, parts_.metadata, roster_, [this] { renew("a lab or a server was revoked"); }),
      next_cpu_probe_(context_.now() + kCpuProbeRest * context_.suspicion_timeout) {
  spdlog::info("This server leads the pool now");
  context_.event("leader elected");
  begin_term(std::move(term));
}

void Leader::tick(bool was_paused) {
  if (stage_ == Stage::stopped) return;
  roster_.review_bars(config());
  log_->set_newcomers(ids_of(roster_.admitted()));
  log_->tick(was_paused);
  if (has_sound_log()) review_log();
  if (stage_ != Stage::driving) return;
  driver_->tick(was_paused);
  commands_.tick();
  if (roster_.departures().contains(context_.self)) hand_over();
  review_own_speed();
}

void Leader::stop() {
  stage_ = Stage::stopped;
  restore_.reset();
  opening_.reset();
  if (driver_) driver_->stop();
  log_->stop();
  commands_.stop();
}

// ---- Messages ----

void Leader::take(const net::Path& path, const pb::FailureReport& failure_report) {
  if (driver_) driver_->take(path, failure_report);
}

void Leader::take(const net::Path& path, pb::Delays delays) {
  if (driver_) driver_->take(path, std::move(delays));
}

void Leader::take(pb::Report report) {
  if (driver_) driver_->take(std::move(report));
}

void Leader::take(const pb::Request& request, const net::Responder& responder) { commands_.take(request, responder); }

void Leader::take(const net::Path& path, pb::Audit audit) {
  if (driver_ && driver_->is_running() && driver_->coordinator())
    judge_.take(path, std::move(audit), *driver_, *draft_);
}

void Leader::take(const net::Path& path, const pb::JoinRequest& join_request) {
  const ServerId from = path.origin;
  const pb::NodeStatus& status = join_request.node_status();
  pb::Datagram answer;
  if (const std::string why = refusal(context_, config(), status); !why.empty()) {
    context_.event("server refused");
    answer.mutable_decommission()->set_incarnation(status.incarnation());
    answer.mutable_decommission()->set_refused(true);
    answer.mutable_decommission()->set_why(why);
    return context_.notify(from, answer);
  }
  if (!roster_.departures().take_join_request(from, join_request, config())) return;
  if (parts_.metadata.is_out_of_reach({status.promised()})) return climb_toward(path, status);
  roster_.admit(status);
  roster_.health().take_join_request(status, [this](ServerId id) { return driver_ && driver_->participant(id); });

  const Eligibility::Entry* obstacle = roster_.eligibility().obstacle(from);
  *answer.mutable_redirect()->mutable_leader() = context_.contact();
  answer.mutable_redirect()->set_on_probation(obstacle && obstacle->state == Eligibility::State::probation);
  context_.notify(from, answer);
  if (stage_ == Stage::driving && driver_->participant(from)) return driver_->take(path, join_request);
  if (driver_ ? driver_->may_join(from) : !obstacle && !roster_.departures().contains(from))
    roster_.pending_joins().insert(from);
}

// ---- Terms ----

void Leader::begin_term(Term term) {
  restore_.reset();
  next_opening_.suspected = term.suspected;

  Log::Handlers handlers{[this](uint64_t index) { return draft_->next_entry(index); }, [this] { entry_shown(); },
                         [this] { take_standings(); },
                         [this](ServerId id) { return roster_.eligibility().may_work(id); },
                         [this](ServerId id) { return may_vote(id); }};
  log_ =
      std::make_unique<Log>(context_, parts_.metadata, parts_.copy, parts_.polls, std::move(term), std::move(handlers));
  draft_ = std::make_unique<Draft>(context_, parts_.metadata, *log_, [this] { review_holds(); });
  commands_.begin_term(*log_, *draft_);
  stage_ = Stage::waiting;
  open_next_epoch();
}

void Leader::review_log() {
  constexpr size_t kVotersThatOutliveOne = 3;
  switch (log_->failure()) {
    case Log::Failure::none:
      return void(draft_->set_alert("etcd", alert_about_voters(log_->voters(), context_.options.self.name())));
    case Log::Failure::deposed:
      return resign({}, false);
    case Log::Failure::no_etcd:
      if (log_->shown() > 0 && log_->voters().servers().size() < kVotersThatOutliveOne)
        return renew("its etcd has died");
      parts_.copy.stop_etcd();
      return resign({.blocked_reason = {"etcd does not run on this server; check it with `driftwell doctor`"}}, true);
    case Log::Failure::lost_etcd:
      return renew("etcd has lost its quorum");
    case Log::Failure::lost_quorum:
      return renew("too few servers answer");
    case Log::Failure::fenced:
      return renew("a server has promised a later generation");
  }
}

// Begins a new generation. The old log goes on sending rounds until the fence reaches it, so that no voter takes over.
void Leader::renew(const std::string& why) {
  if (!has_sound_log()) return;
  spdlog::info("Generation {:x} ends: {}", log_->head().generation(), why);
  context_.event("generation renewed");
  stage_ = Stage::restoring;
  opening_.reset();
  if (driver_) driver_->stop();
  context_.clock.after({}, lifetime_.guard([this] {
    if (stage_ != Stage::restoring) return;
    drop_driver();
    Restore::Options options{.above = highest_promise_};
    for (const auto& [id, follower] : log_->followers()) {
      if (follower.is_suspected) options.suspected.insert(id);
    }
    const auto done = [this](Restore::Outcome outcome) {
      if (outcome.won) return begin_term(std::move(*outcome.won));
      parts_.copy.stop_etcd();  // Or else voters without a quorum of servers would take over from each other for ever.
      resign(std::move(outcome), false);
    };
    restore_ =
        std::make_unique<Restore>(context_, parts_.metadata, parts_.copy, parts_.polls, std::move(options), done);
  }));
}

// No generation that this leader may begin now could take the server in. The pool's ceiling rises only while part of
// its allowance is spent (GenerationLimiter), so the leader spends half. If the promise is beyond reach, that costs one
// restore every hour or so.
void Leader::climb_toward(const net::Path& path, const pb::NodeStatus& node_status) {
  context_.event("generation too far ahead");
  if (stage_ != Stage::driving || !find_member(config(), path.origin)) return;
  if (!driver_->participant(path.origin)) {
    pb::NodeStatus waiting = node_status;  // So that the pool's status says why it is left out.
    waiting.set_unfit("it was led to promise a generation that is far ahead of the pool's");
    roster_.health().take_join_request(waiting, [](ServerId) { return false; });
  }
  const uint64_t generation = log_->head().generation();
  if (parts_.metadata.generation_ceiling().value - generation < kHalfGenerationBurst * 3 / 2) return;
  highest_promise_ = std::max(highest_promise_, Generation{generation + kHalfGenerationBurst});
  renew(fmt::format("the far later generation {:x} was promised by {}", node_status.promised(),
                    describe(config(), path)));
}

// Between epochs nobody knows which steps are whole, so only those go whose time is up.
void Leader::review_holds() {
  if (driver_ && driver_->storage()) return driver_->storage()->review_holds();
  const RunId run = active_run(config()).id();
  pb::Retention retention = config().retention();
  expire_recent_steps(retention, run, parts_.retention_window.floor(run, context_.now()));
  draft_->set_retention(std::move(retention));
}

void Leader::take_standings() {
  if (!has_sound_log()) return;
  for (const auto& [id, follower] : log_->followers()) {
    if (follower.standing.disk().server() == id && context_.now() - follower.asked < context_.suspicion_timeout) {
      roster_.disks().take(follower.standing.disk());
    }
  }
  draft_->review_members(roster_.admitted());
}

void Leader::entry_shown() {
  if (!has_sound_log()) return;
  take_standings();  // Those who wait for the entry may want the disks' newest reports.
  draft_->entry_shown();
  if (stage_ == Stage::driving) driver_->entry_shown();
}

// The next leader is one of the voters, and every entry waits for them.
bool Leader::may_vote(ServerId server) const {
  return roster_.may_vote(server) && !(driver_ && driver_->is_very_slow(server));
}

// ---- Epochs ----

// An epoch takes its number from a shown entry. So no two leaders can use the same one, and the numbers rise.
void Leader::open_next_epoch() {
  if (stage_ != Stage::waiting) return;
  const Epoch epoch{log_->head().generation() + log_->shown()};
  const auto open_now = [this] {
    if (stage_ != Stage::waiting) return;
    stage_ = Stage::opening;
    epoch_ = {log_->head().generation() + log_->shown()};
    next_opening_.newcomers.merge(std::exchange(roster_.pending_joins(), {}));
    opening_ = std::make_unique<Opening>(context_, parts_.metadata, parts_.polls, log_->head(), epoch_,
                                         std::exchange(next_opening_, {}), std::bind_front(&Leader::open, this));
  };
  draft_->idle() && log_->shown() > 0 && epoch > epoch_ ? open_now() : draft_->when_committed(open_now);
}

void Leader::open(Opening::Outcome outcome) {
  DW_CHECK(stage_ == Stage::opening && !driver_);
  opening_.reset();
  // A new leader must learn every server's speed again, so a fault in the middle of a run is a bad time for one.
  const std::optional<pb::Relief> relief = roster_.health().own_lab_at_fault(outcome.present);
  if (relief ? transfer_leadership(*relief) : !was_stepping_ && yield_if_slow()) return resign({}, true);
  if (outcome.has_failed) return renew("no epoch could be opened");
  stage_ = Stage::driving;
  roster_.begin_epoch(config(), outcome.present);
  driver_ = std::make_unique<RunDriver>(
      RunDriver::Parts{context_, parts_.metadata, parts_.polls, parts_.retention_window, parts_.step_pace,
                       *parts_.session, *log_, *draft_, roster_, memory_, [this] { commands_.begin_epoch(*driver_); },
                       std::bind_front(&Leader::end_epoch, this)},
      epoch_, std::move(outcome.present));
}

void Leader::end_epoch(RunDriver::Ending ending) {
  DW_CHECK(stage_ == Stage::driving);
  stage_ = Stage::ending;
  next_opening_ = {.cpu_probes = ending.was_held_up, .suspected = std::move(ending.suspected)};
  if (const auto relief = roster_.health().own_lab_at_fault(); relief && transfer_leadership(*relief))
    return resign({}, true);
  context_.clock.after({}, lifetime_.guard([this] {
    if (stage_ != Stage::ending) return;
    drop_driver();
    stage_ = Stage::waiting;
    open_next_epoch();
  }));
}

void Leader::drop_driver() {
  if (!driver_) return;
  commands_.end_epoch();
  draft_->end_epoch();
  const StepCoordinator* coordinator = driver_->coordinator();
  if (coordinator) memory_.last_plan = coordinator->latest().plan;
  was_stepping_ = coordinator && coordinator->wants_more_steps();
  next_opening_.newcomers = ids_of(driver_->participants());
  for (const pb::MemberEntry& member : config().members()) {
    const ServerId id = id_of(member.server());
    if (!driver_->participants().contains(id) && !roster_.pending_joins().contains(id))
      next_opening_.suspected.insert(id);
  }
  driver_.reset();
}

// ---- Giving up the lead ----

// Its own account must agree with the balancer's, to which a leader's other duties look like slowness. By now it may
// have no work left to judge itself by, so it measures its share of a core.
void Leader::review_own_speed() {
  if (stage_ != Stage::driving || !driver_->stepping() || context_.now() < next_cpu_probe_ ||
      !driver_->is_very_slow(context_.self)) {
    return;
  }
  next_cpu_probe_ = context_.now() + kCpuProbeRest * context_.suspicion_timeout;
  context_.probe_cpu(lifetime_.guard([this] {
    if (stage_ != Stage::driving) return;
    if (yield_if_slow()) return resign({}, true);
    pb::Relief relief;
    relief.set_reason(fmt::format("{} has turned very slow", context_.options.self.name()));
    if (!context_.straggler_detector.has_slowed() || !transfer_leadership(relief)) return;
    context_.event("slow leader stepped down");
    resign({}, true);
  }));
}

// Asks a server with a whole core to lead, if this one has less. In a small pool the leader has little to do, and so
// has one without a run, which may still be taking its servers in.
bool Leader::yield_if_slow() {
  constexpr int kMinPoolForAFastLeader = 16;
  if (config().members_size() < kMinPoolForAFastLeader || has_whole_core(context_.cpu_share) ||
      config().runs().empty()) {
    return false;
  }
  pb::Relief relief;
  relief.set_reason(
      fmt::format("{} gets only {:.0f}% of a core", context_.options.self.name(), 100 * context_.cpu_share));
  if (!transfer_leadership(relief, true)) return false;
  context_.event("slow leader stepped down");
  return true;
}

void Leader::hand_over() {
  if (stage_ != Stage::driving || !driver_->prepare_to_leave()) return;
  pb::Relief relief;
  relief.set_reason(fmt::format("{} is leaving", context_.options.self.name()));
  // Without a successor the others begin a restore, which takes some seconds more.
  if (!transfer_leadership(relief) && log_->voters().offer().server() != 0) return;
  context_.event("leader handed over");
  resign({}, true);
}

// Asks a voter in another lab to take over, or returns false if none can.
bool Leader::transfer_leadership(const pb::Relief& relief, bool needs_whole_core) {
  const std::set<ServerId> relieved(relief.servers().begin(), relief.servers().end());
  std::set<ServerId> others;
  for (const pb::MemberEntry& member : config().members()) {
    if (!relieved.contains(id_of(member.server()))) others.insert(id_of(member.server()));
  }
  if (!is_majority(config(), others)) return false;
  ServerId successor = 0;
  const auto is_fast = [&](ServerId id) { return has_whole_core(log_->followers().at(id).standing.cpu_share()); };
  const auto merit = [&](ServerId id) {
    return std::tuple(!log_->followers().at(id).is_suspected, !context_.net.overlay.health().is_suspect(id),
                      is_fast(id));
  };
  for (const auto& [id, address] : log_->voters().servers()) {
    const pb::MemberEntry* member = find_member(config(), id);
    if (id == context_.self || !member || !log_->voters().has_vote(id) || !log_->followers().contains(id)) continue;
    if (member->server().lab() == relief.lab() || !may_vote(id) || (needs_whole_core && !is_fast(id))) continue;
    if (successor == 0 || merit(id) > merit(successor)) successor = id;
  }
  if (successor == 0) return false;
  spdlog::warn("{}, so {} is asked to lead", relief.reason(), find_member(config(), successor)->server().name());
  context_.event("leader named a successor");
  pb::Datagram datagram;
  datagram.mutable_leadership_transfer()->set_term(log_->head().term());
  *datagram.mutable_leadership_transfer()->mutable_relief() = relief;
  // Any one link may be stalled, so the message takes all that are open.
  context_.notify(successor, datagram);
  for (const ServerId hop : context_.net.overlay.topology().links_of(context_.self)) {
    if (context_.net.overlay.is_connected(hop)) context_.notify(successor, datagram, Lane::control, {.first_hop = hop});
  }
  return true;
}

void Leader::resign(Restore::Outcome lost, bool retires) {
  if (stage_ != Stage::stopped) parts_.resign(std::move(lost), retires);
}

}  // namespace driftwell
