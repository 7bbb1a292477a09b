#include "cluster/leader.h"

#include <spdlog/spdlog.h>

#include "cluster/catalog/config_rebuild.h"
#include "cluster/catalog/replays.h"
#include "cluster/catalog/run_list.h"
#include "cluster/consensus/cold_starts.h"
#include "cluster/consensus/log_text.h"
#include "cluster/health/params.h"
#include "store/wire.h"

namespace driftwell {
namespace {

// The last resort against an epoch in which every server is sound, but waits for another. It doubles each time until a
// step is stored, so a step that is merely long ends.
constexpr Duration kFirstStallLimit = std::chrono::minutes(5);

}  // namespace

Leader::Leader(Parts parts, Campaign::Outcome won, std::shared_ptr<const Plan> last_plan,
               const std::optional<pb::Relief>& inherited)
    : parts_(std::move(parts)),
      context_(parts_.context),
      planner_(std::make_shared<Planner>(context_.random(), context_.options.particle_weight)),
      disks_(context_.options.timing.retention),
      health_(context_, inherited),
      next_cpu_probe_(context_.now() + kCpuProbeRest * context_.suspicion_timeout),
      last_plan_(std::move(last_plan)),
      stall_limit_(kFirstStallLimit) {
  spdlog::info("This server leads the pool now");
  context_.event("leader elected");
  open(std::move(won));
}

// Leaves out the relieved, the departing and those far behind, as far as the rest can do as much without them.
Participants Leader::choose_worker_set(Participants present, RecoveryPoint& recovery_point) {
  const Duration waited = context_.now() - lacking_since_.value_or(context_.now());
  const auto recovery_point_for = [&](const Participants& participants) {
    return choose_recovery_point(config(), parts_.metadata.history(), participants, draining_among(participants),
                                 *last_plan_, waited, context_.options.timing.wait_for_holders);
  };
  const auto start_of = [](const RecoveryPoint& o) {
    return o.found ? std::optional(o.found->version.step) : std::nullopt;
  };
  recovery_point = recovery_point_for(present);
  // If not all can be spared, those go first that were told to. The others are only slow or behind.
  const auto is_ready_to_go = [&](ServerId id) { return departures_.is_free(id); };
  std::vector<ServerId> ids;
  for (const auto& entry : present) ids.push_back(entry.first);
  std::stable_partition(ids.begin(), ids.end(), is_ready_to_go);
  for (const ServerId id : ids) {
    const bool unwanted = id != context_.self && (!health_.eligibility().may_work(id) || is_ready_to_go(id) ||
                                                  lacks_commits(present.at(id), kPiecesInAnAppend));
    if (!unwanted || !can_spare(present, id)) continue;
    auto spared = present.extract(id);
    RecoveryPoint without = recovery_point_for(present);
    const bool is_as_good = without.steps == recovery_point.steps && start_of(without) == start_of(recovery_point);
    // Those on whose word a restarted server is taken in must all learn of that, since it may replace a live process.
    const bool must_learn = spared.mapped().caught_up() && !knows_everything(config(), present);
    // The run waits for room anyway if it has none but on a server that is removed by force.
    const bool is_given_up = departures_.is_forced(id) && departures_.is_free(id) && disks_.outlook().full;
    if (!must_learn && (is_as_good || is_given_up || (without.steps && !recovery_point.steps))) {
      recovery_point = std::move(without);
    } else {
      present.insert(std::move(spared));
    }
  }
  return present;
}

void Leader::open(Campaign::Outcome won) {
  DW_CHECK(stage_ == Stage::preparing && !leader_epoch_);
  campaign_.reset();
  if (const bool retires = won.yielded; !won.won) return resign(std::move(won), retires);
  epoch_ = won.epoch;
  stage_ = Stage::planning;
  departures_.read(config(), context_.signatures);
  for (auto& [id, node_status] : won.present) {
    disks_.take(node_status.disk());
    pending_joins_.erase(id);
    departures_.note_process(node_status);
    cancel_unwanted_drain(node_status);
  }

  health_.begin_epoch(config(), won.present);
  review_disks(won.present);
  auto leader_epoch = std::make_unique<LeaderEpoch>();
  leader_epoch->answered = ids_of(won.present);
  leader_epoch->cold_start = won.cold_start;
  leader_epoch->trust = won.trust;
  leader_epoch->participants = choose_worker_set(std::move(won.present), leader_epoch->recovery_point);
  // A fault ends a short turn, or the run would wait for the two one after the other, however long the replay needs.
  leader_epoch->cuts_turn_short = !std::exchange(is_reopening_planned_, false) && leader_epoch->recovery_point.steps &&
                                  is_short_turn(config(), parts_.metadata.histories());
  if (leader_epoch->cuts_turn_short) leader_epoch->recovery_point = {};
  adopt_finished_steps(leader_epoch->recovery_point, active_run(config()), parts_.metadata.history(),
                       parts_.metadata.finished_steps(), leader_epoch->participants);
  for (auto& entry : leader_epoch->participants) entry.second.clear_slices();
  leader_epoch->seen = ids_of(leader_epoch->participants);
  leader_epoch->opened = context_.now();
  leader_epoch_ = std::move(leader_epoch);

  const RecoveryPoint& recovery_point = leader_epoch_->recovery_point;
  const bool lacking = recovery_point.replays || recovery_point.replays_after;
  lacking_since_ = lacking ? std::optional(lacking_since_.value_or(context_.now())) : std::nullopt;
  spdlog::info("Epoch {:x} opens with {} of {} servers{}", epoch_.value, leader_epoch_->participants.size(),
               std::max<size_t>(config().members_size(), leader_epoch_->participants.size()),
               recovery_point.blocked_reason.why.empty() ? "" : ": " + recovery_point.blocked_reason.why);
  context_.event("epoch opened");
  if (!recovery_point.adopted.empty()) {
    spdlog::info("It goes on from step {}, which was finished but not committed", recovery_point.adopted.back().step());
    context_.event("finished step adopted");
  }
  if (!recovery_point.blocked_reason.why.empty())
    context_.event(recovery_point.replays ? "replay begun" : "waited for a slice");

  const auto planned = std::make_shared<Planned>();
  context_.attempt(
      Queue::plan,
      [planned, planner = planner_, recovery_point, run = active_run(config()), worker_set = worker_set(),
       previous = last_plan_] {
        *planned = recovery_point.steps ? planner->open(run, worker_set, recovery_point.found, *previous)
                                        : Planner::idle(worker_set, *previous);
      },
      leader_epoch_->lifetime.guard([this, planned](const std::exception_ptr& failure) {
        if (in_epoch()) failure ? parts_.session->fail(failure) : announce(std::move(*planned));
      }));
}

void Leader::announce(Planned planned) {
  DW_CHECK(stage_ == Stage::planning);
  stage_ = Stage::running;
  LeaderEpoch& leader_epoch = *leader_epoch_;
  Session& session = *parts_.session;
  const RecoveryPoint& recovery_point = leader_epoch.recovery_point;
  const Version start =
      recovery_point.found ? recovery_point.found->version : Version{active_run(config()).id(), {}, epoch_};

  pb::Message message;
  pb::StepPlan& step_plan = *message.mutable_step_plan() = std::move(planned.step_plan);
  step_plan.set_step(start.step.value);
  step_plan.set_suspicion_timeout_ms(context_.suspicion_timeout_ms());
  for (const auto& entry : leader_epoch.participants) *step_plan.add_contacts() = contact_of(entry.second);
  pb::StepPlan::Start& wire = *step_plan.mutable_start();
  if (recovery_point.steps) *wire.mutable_run() = active_run(config());
  if (const pb::Run* replayed = find_run(config(), wire.run().replay().run())) *wire.mutable_replayed_run() = *replayed;
  *wire.mutable_version() = to_wire(start);
  list_forecasters(leader_epoch.participants, *planned.plan, wire);
  wire.set_waiting(recovery_point.blocked_reason.why);
  wire.mutable_waiting_for()->Add(recovery_point.blocked_reason.servers.begin(),
                                  recovery_point.blocked_reason.servers.end());
  session.announce(std::move(message));

  leader_epoch.replicator = std::make_unique<LogReplicator>(
      context_, parts_.metadata, session, leader_epoch.participants, start.step, planned.plan,
      LogReplicator::Handlers{[this] { leader_epoch_->storage->review_holds(); },
                              [this] { return disks_.slow_to_sync(); }, [this] { committed(); },
                              [this] { return parts_.polls.date_reached(); },
                              [this] { return parts_.polls.median_date().value_or(0); },
                              [this](ServerId id) { return departures_.is_removal(id) && may_go(id); }});
  review_succession();
  const bool has_start = recovery_point.found || recovery_point.steps;
  leader_epoch.storage = std::make_unique<StorageManager>(
      StorageManager::Parts{context_, parts_.metadata, parts_.polls, parts_.retention_window, *leader_epoch.replicator,
                            disks_, inventory_ledger_, leader_epoch.participants},
      epoch_, has_start ? std::optional(start.step) : std::nullopt);
  leader_epoch.replicator->set_alert("recomputing", recovery_point.replays ? recovery_point.blocked_reason.why : "",
                                     start.run);
  record_cold_start();
  for (const auto& entry : leader_epoch.participants) note_missing_changes(entry.second);
  note_newcomers();
  if (recovery_point.steps) {
    // A run that keeps the pool for an inventory (`review_runs`) goes on meanwhile, one step at a time.
    const auto is_beyond_its_turn = [this](Step step) {
      const bool keeps_the_pool = !active_run(config()).has_replay() && !leader_epoch_->storage->has_taken_inventory();
      return !(keeps_the_pool && step <= parts_.metadata.history().end()) &&
             is_beyond_the_turn(config(), parts_.metadata.histories(), step, parts_.metadata.clock_ms());
    };
    leader_epoch.coordinator = std::make_unique<StepCoordinator>(
        StepCoordinator::Parts{context_, parts_.metadata, session, *leader_epoch.replicator, leader_epoch.participants,
                               planner_, [this](const Plan& current) { return next_worker_set(current); },
                               is_beyond_its_turn},
        start, std::move(planned), recovery_point.adopted);
  }
  // This may suspend the epoch's run, so it comes after the coordinator has read that run's physics.
  if (needs_rebuilding(config(), context_.signatures)) {
    spdlog::warn("No honest leader can have made this cluster configuration, so it is rebuilt");
    rebuild_config();
  }
  for (const auto& [server, conviction] : std::map(convictions_)) convict(server, conviction);
  for (const auto& entry : std::map(requests_)) carry_out(entry.second);
}

void Leader::record_cold_start() {
  if (!leader_epoch_->cold_start) return;
  context_.event("cold start");
  pb::ClusterConfig& draft = leader_epoch_->replicator->amend();
  add_cold_start(draft, *leader_epoch_->cold_start);
  const pb::TrustOrder& trust = leader_epoch_->trust;
  if (trust.signed_at() > draft.disks_trusted().signed_at()) *draft.mutable_disks_trusted() = trust;
}

void Leader::reopen(const std::string& why, const std::set<ServerId>& suspected) {
  suspected_.insert(suspected.begin(), suspected.end());
  if (!in_epoch()) return;
  stage_ = Stage::ending;
  spdlog::info("Epoch {:x} ends: {}", epoch_.value, why);
  context_.event("epoch reopened");
  // Among many full links, the delays of one lab prove nothing. The prepare round still shows links that fail.
  const bool are_many_slow = slow_links_.are_many_slow(leader_epoch_->participants.size(), context_.now());
  if (const auto relief = health_.own_lab_at_fault();
      relief && !are_many_slow && transfer_leadership(*relief, leader_epoch_->participants, epoch_)) {
    return resign({}, true);
  }
  context_.clock.after({}, lifetime_.guard([this] { prepare_next_epoch(); }));
}

void Leader::prepare_next_epoch() {
  if (stage_ == Stage::stopped) return;
  DW_CHECK(stage_ == Stage::ending);
  stage_ = Stage::preparing;
  if (leader_epoch_->coordinator) last_plan_ = leader_epoch_->coordinator->latest().plan;
  Campaign::Options campaign_options{
      .incumbent = true, .cpu_probes = leader_epoch_->held_up, .above = highest_promise_};
  campaign_options.yields = [this](const Participants& present, Epoch epoch) {
    const std::optional<pb::Relief> relief = health_.own_lab_at_fault(present);
    return relief ? transfer_leadership(*relief, present, epoch) : yield_if_slow(present, epoch);
  };
  campaign_options.suspected = std::exchange(suspected_, {});
  // The epoch may have ended for another reason first. A poll that relays through such a lab runs into its deadline.
  campaign_options.suspected.merge(health_.servers_of_stalling_lab());
  for (const pb::MemberEntry& member : config().members()) {
    const ServerId id = id_of(member.server());
    if (!leader_epoch_->participants.contains(id) && !pending_joins_.contains(id))
      campaign_options.suspected.insert(id);
  }
  campaign_options.newcomers = ids_of(leader_epoch_->participants);
  campaign_options.newcomers.merge(std::exchange(pending_joins_, {}));

  leader_epoch_.reset();
  campaign_ = std::make_unique<Campaign>(context_, parts_.metadata, parts_.polls, std::move(campaign_options),
                                         [this](Campaign::Outcome outcome) { open(std::move(outcome)); });
}

void Leader::stop() {
  stage_ = Stage::stopped;
  campaign_.reset();
  for (const auto& [id, responder] : std::exchange(responders_, {})) responder.refuse("it no longer leads");
  for (const auto& [id, responder] : std::exchange(read_barriers_, {})) responder.refuse("it no longer leads");
}

void Leader::resign(Campaign::Outcome lost, bool retires) {
  if (stage_ != Stage::stopped) parts_.resign(std::move(lost), retires);
}

void Leader::take(const net::Path& path, const pb::FailureReport& failure_report) {
  const ServerId from = path.origin;
  if (!in_epoch() || Epoch{failure_report.epoch()} != epoch_ || !participant(from)) return;
  spdlog::info("The failure report {} came from {}", quote_briefly(failure_report.ShortDebugString()),
               describe(config(), path));
  if (failure_report.has_off_grid()) {
    if (leader_epoch_->coordinator)
      leader_epoch_->coordinator->fail_at({failure_report.step()}, failure_report.off_grid());
  } else if (failure_report.has_no_room_for()) {
    overflow(from, failure_report.no_room_for());
  } else if (failure_report.has_overdue()) {
    leader_epoch_->stragglers.add(from, {failure_report.step()}, context_.now());
  } else if (failure_report.has_stuck()) {
    reopen(fmt::format("{} says that {}", participant(from)->server().name(), quote_briefly(failure_report.stuck())));
  }
}

void Leader::take(const net::Path& path, pb::Delays delays) {
  const ServerId from = path.origin;
  if (!in_epoch() || Epoch{delays.epoch()} != epoch_ || !participant(from)) return;
  if (delays.blocked_ms() > 0) return review_block(from, std::chrono::milliseconds(delays.blocked_ms()));
  if (delays.own_link_is_busy()) return slow_links_.take_busy_report(from, context_.now(), context_.suspicion_timeout);
  if (delays.own_link_is_slow()) {
    if (!slow_links_.take_report(from, leader_epoch_->participants.size(), context_.now(), context_.suspicion_timeout))
      return;
    spdlog::warn("{} has a slow link, so it gets no slices for a while if the others can do without it",
                 participant(from)->server().name());
    return context_.event("server spared for its slow link");
  }
  const auto is_irrelevant = [&](ServerId id) { return id == from || !participant(id); };
  auto& slow = *delays.mutable_slow();
  slow.erase(std::remove_if(slow.begin(), slow.end(), is_irrelevant), slow.end());
  auto& silent = *delays.mutable_silent();
  silent.erase(std::remove_if(silent.begin(), silent.end(), [&](auto& each) { return is_irrelevant(each.server()); }),
               silent.end());
  if (const auto verdict = health_.take_report(from, delays)) {
    reopen(fmt::format("{}, as reported by {}", verdict->why, describe(config(), path)), verdict->suspected);
  }
}

// A server whose work is blocked is waited for as long as a silent one. If many are blocked, or the others cannot do
// without it, leaving it out would not help, and only its own far longer limit applies (health/progress_watch.h).
void Leader::review_block(ServerId server, Duration blocked) {
  const Instant now = context_.now();
  const Duration timeout = context_.suspicion_timeout;
  const Participants& participants = leader_epoch_->participants;
  last_blocked_[server] = now;
  std::erase_if(last_blocked_, [&](const auto& entry) {
    return now - entry.second > health::kEvidenceLasts * timeout || !participant(entry.first);
  });
  const Duration limit = server == context_.self ? health::kLeaderBlockedTimeouts * timeout : timeout;
  if (stage_ != Stage::running || !steps_under_way() || std::min(blocked, parts_.step_pace.overdue(now)) < limit)
    return;
  if (last_blocked_.size() > std::max<size_t>(1, participants.size() / health::kRelievedUpToOneIn)) return;
  // Until a step of this epoch is stored, the server may have the only copy of a slice.
  const std::optional<Version>& committed = leader_epoch_->replicator->committed_version();
  if (!committed || !can_spare(participants, server)) return;
  std::set<ServerId> without = draining_among(participants);
  without.insert(server);
  if (!lack_of_memory(leader_epoch_->recovery_point.particles, participants, without).empty()) return;
  context_.event("blocked server told to give up");
  pb::Datagram datagram;
  datagram.set_give_up(epoch_.value);
  context_.notify(server, datagram);
}

void Leader::review_health() {
  const Instant now = context_.now();
  if (leader_epoch_->replicator->committed_version()) has_relieved_in_vain_ = false;
  // A relief sends whole slices to new holders. If that holds up the pool as well, whole slices are slow on any link,
  // and each further relief would only begin them anew. Their delays are then held against nobody.
  const bool is_filling = stepping() && leader_epoch_->coordinator->is_filling();
  const bool is_excused = is_filling && now < fills_are_slow_until_;
  if (is_excused &&
      parts_.step_pace.overdue(now) > health::times(health::kDelayWorthARecovery, context_.suspicion_timeout))
    fills_are_slow_until_ = now + health::kSlowFillsRemembered;
  const auto can_spare = [&](const std::set<ServerId>& servers) {
    if (has_relieved_in_vain_ || slow_links_.are_many_slow(leader_epoch_->participants.size(), now)) {
      if (is_filling) fills_are_slow_until_ = now + health::kSlowFillsRemembered;
      return false;
    }
    // Those who were relieved before and are here all the same were needed for their slices. Until a step has been
    // committed without that need, a new epoch would only take them again.
    const auto was_needed = [&](ServerId id) { return participant(id) && !health_.eligibility().may_work(id); };
    const std::optional<Version>& committed = leader_epoch_->replicator->committed_version();
    const bool has_advanced = committed && committed->epoch == epoch_;
    return can_spare_all(leader_epoch_->participants, servers) &&
           (has_advanced || std::none_of(servers.begin(), servers.end(), was_needed));
  };
  const bool is_late = parts_.step_pace.is_late(context_.now());
  if (const auto verdict = health_.tick(is_late, stepping() && !is_excused ? can_spare : HealthMonitor::CanSpare())) {
    has_relieved_in_vain_ = true;
    reopen(verdict->why, verdict->suspected);
  }
}

// Asks one of the participants to take over, or returns false if none can. A voter is preferred.
bool Leader::transfer_leadership(const pb::Relief& relief, const Participants& participants, Epoch epoch) {
  const std::set<ServerId> relieved(relief.servers().begin(), relief.servers().end());
  std::set<ServerId> others;
  for (const pb::MemberEntry& member : config().members()) {
    if (!relieved.contains(id_of(member.server()))) others.insert(id_of(member.server()));
  }
  if (!is_majority(config(), others)) return false;
  const pb::NodeStatus* successor = nullptr;
  const auto merit = [&](const pb::NodeStatus& node_status) {
    const ServerId id = id_of(node_status.server());
    return std::tuple(is_voter(config(), id), !context_.net.overlay.health().is_suspect(id),
                      has_whole_core(node_status));
  };
  for (const auto& [id, node_status] : participants) {
    if (node_status.server().lab() == relief.lab() || shunned(id) || !health_.eligibility().may_work(id)) continue;
    if (!find_member(*parts_.metadata.config(), id)) continue;  // A newcomer knows nobody yet, and could not win.
    if (!successor || merit(node_status) > merit(*successor)) successor = &node_status;
  }
  if (!successor) return false;
  spdlog::warn("{}, so {} is asked to lead", relief.reason(), successor->server().name());
  context_.event("leader named a successor");
  pb::Datagram datagram;
  datagram.mutable_leadership_transfer()->set_epoch(epoch.value);
  *datagram.mutable_leadership_transfer()->mutable_relief() = relief;
  // Any one link may be stalled, so the message takes all that are open.
  const ServerId to = id_of(successor->server());
  context_.notify(to, datagram);
  for (const ServerId hop : context_.net.overlay.topology().links_of(context_.self)) {
    if (context_.net.overlay.is_connected(hop)) context_.notify(to, datagram, Lane::control, {.first_hop = hop});
  }
  return true;
}

void Leader::take(pb::Report report) {
  if (stage_ != Stage::running) return;
  if (report.has_acked()) {
    for (const pb::DiskReport& disk : report.acked().disks()) disks_.take(disk);
    leader_epoch_->replicator->acked(report.acked().number());
  } else if (leader_epoch_->coordinator) {
    leader_epoch_->coordinator->take(std::move(report));
  }
}

void Leader::committed() {
  if (leader_epoch_->coordinator) leader_epoch_->coordinator->proceed();
  dismiss_departed();
  review_epoch();
}

bool Leader::stepping() const {
  const StepCoordinator* coordinator = leader_epoch_->coordinator.get();
  return coordinator && coordinator->wants_more_steps() && !coordinator->replaying() && !coordinator->held() &&
         !leader_epoch_->winding_down;
}

bool Leader::steps_under_way() const {
  const StepCoordinator* coordinator = leader_epoch_->coordinator.get();
  return coordinator && !coordinator->failing() && (coordinator->wants_more_steps() || !coordinator->quiet());
}

// Opens a new epoch for changes that no next step will carry.
void Leader::review_epoch() {
  LeaderEpoch& leader_epoch = *leader_epoch_;
  StepCoordinator* coordinator = leader_epoch.coordinator.get();
  if (stage_ != Stage::running || !leader_epoch.replicator->committed_plan()) return;
  if (leader_epoch.replicator->idle() && active_run(config()).id() != leader_epoch.replicator->opening_run()) {
    is_reopening_planned_ = true;
    return reopen("there is a new run");
  }
  review_runs();
  if (!in_epoch()) return;
  const auto has_room_again = [&](const auto& entry) {
    return entry.second.disk().refuses_writes() && !disks_.full_servers().contains(entry.first);
  };
  if (!coordinator && std::ranges::any_of(leader_epoch.participants, has_room_again))
    return reopen("a disk has room again");
  // A server hands its particles over by way of steps. If the rest lack the memory, the next epoch takes none.
  if (leader_epoch.recovery_point.lacks_memory && !lacks_memory()) return reopen("there is enough memory again");
  if (coordinator && coordinator->wants_more_steps() && lacks_memory()) {
    return reopen("the servers that may own particles lack the memory for them");
  }
  if (leader_epoch.recovery_point.replays_after &&
      context_.now() - *lacking_since_ > *leader_epoch.recovery_point.replays_after) {
    return reopen("the holders of lost slices have not returned");
  }
  const auto is_waited_for = [&](const pb::MemberEntry& member) {
    return !member.failed_audit().empty() && leader_epoch.participants.contains(id_of(member.server()));
  };
  leader_epoch.winding_down |= coordinator && std::ranges::any_of(config().members(), is_waited_for);
  if (stepping()) return;

  const Plan& plan = coordinator ? *coordinator->latest().plan : *leader_epoch.replicator->committed_plan();
  const bool settling_in = context_.now() - leader_epoch.opened < context_.repeat_every();  // Lets newcomers gather.
  leader_epoch.winding_down |=
      !settling_in && (!pending_joins_.empty() || plan.parents.size() != leader_epoch.participants.size());
  for (const auto& entry : departures_.all()) {
    const ServerId id = entry.first;
    leader_epoch.winding_down |= !settling_in && entry.second.is_free && id != context_.self &&
                                 plan.parents.contains(id) && can_spare(leader_epoch.participants, id);
  }
  if (!leader_epoch.winding_down) return;
  if (coordinator) coordinator->hold();
  const bool failed = active_run(config()).state() == pb::Run::FAILED;
  if (leader_epoch.replicator->idle() && (!coordinator || coordinator->quiet() || failed)) reopen("servers come or go");
}

// Turns to another run when the active one has ended, has had its turn, or has long been unable to go on.
void Leader::review_runs() {
  LogReplicator& replicator = *leader_epoch_->replicator;
  StepCoordinator* coordinator = leader_epoch_->coordinator.get();
  const pb::Run& active = active_run(config());
  if (active.id() != replicator.opening_run()) return;
  // A turn would throw away what has been recomputed so far. That is worth it only if the run is not to go on.
  const bool is_recomputing = coordinator && coordinator->replaying() && coordinator->wants_more_steps();
  if (is_recomputing && wants_steps(active, parts_.metadata.history())) return;
  const Duration waited = context_.now() - leader_epoch_->opened;
  const bool has_waited =
      !leader_epoch_->recovery_point.replays_after && waited > context_.options.timing.wait_for_holders;
  const bool blocked = !coordinator && (has_waited || is_short_turn(config(), parts_.metadata.histories()));
  const RunId next = choose_run(config(), parts_.metadata.histories(), blocked, parts_.metadata.clock_ms());
  if (next == active.id() && leader_epoch_->cuts_turn_short) {
    is_reopening_planned_ = true;
    return reopen("no run waits for the replay any more");
  }
  if (next == active.id()) return;
  // A change of run gives up the inventory. Repair must go on however short the turns are, and however slow the links.
  const pb::Run* successor = find_run(config(), next);
  const bool is_interrupted = successor && is_restoring(*successor) && !active.hidden() && stepping();
  if (is_interrupted && !leader_epoch_->storage->has_taken_inventory()) return;
  // The steps under way are committed first, unless they never can be.
  leader_epoch_->winding_down |= coordinator && coordinator->wants_more_steps();
  if (!replicator.idle() || (coordinator && !coordinator->quiet() && !coordinator->failing())) return;
  context_.event("another run is activated");
  activate_run(replicator.amend(), parts_.metadata.histories(), next, parts_.metadata.clock_ms());
}

void Leader::review_disks(const Participants& participants) {
  next_disk_review_ = context_.now() + context_.options.timing.suspicion / 8;
  std::map<ServerId, std::string> machines;
  for (const auto& [id, node_status] : participants) {
    // A server that is removed by force must not be kept for its disk, even if the run then has to wait for room.
    if (!departures_.is_forced(id)) machines[id] = node_status.server().machine();
  }
  const bool was_full = disks_.outlook().full;
  disks_.review(machines, config().members_size(), context_.now(), [&](std::set<ServerId> without) {
    // One that is leaving still counts, as it may only restart. Once it is away, the rule for absent servers applies.
    without.merge(faulty_servers());
    const History& history = parts_.metadata.history();
    const uint64_t particles = history.empty() ? 0 : history.newest().tally().count();
    return can_do_without(participants, without, active_run(config()), particles);
  });
  if (disks_.outlook().full && !was_full) context_.event("waited for disk space");
}

void Leader::review_stragglers() {
  const std::set<ServerId> slow = leader_epoch_->stragglers.take(context_.now(), leader_epoch_->coordinator->observed(),
                                                                 leader_epoch_->participants.size());
  const auto adaptive = static_cast<uint32_t>(BalanceMode::adaptive);
  if (slow.empty() || !stepping() || active_run(config()).balance_mode() != adaptive) return;
  context_.event("step taken from a straggler");
  leader_epoch_->held_up = true;
  context_.executor.submit(
      Queue::plan, [planner = planner_, slow] { planner->slowed(slow); }, [] {});
  const auto first = participant(*slow.begin());
  reopen(fmt::format("{} turned very slow", slow.size() == 1 && first ? first->server().name() : "some servers"));
}

void Leader::overflow(ServerId server, uint64_t count) {
  context_.event("step given up for lack of memory");
  is_reopening_planned_ = true;  // The planner learns from this, and would forget it during another run's turn.
  context_.executor.submit(
      Queue::plan, [planner = planner_] { planner->surprised(); }, [] {});
  const pb::NodeStatus* node_status = participant(server);
  reopen(fmt::format("{} would get {} particles, which is more than it has memory for",
                     node_status ? node_status->server().name() : "a server", count));
}

void Leader::tick(bool was_paused) {
  if (stage_ != Stage::running) return;
  review_health();
  if (!in_epoch()) return;
  if (context_.now() >= leader_epoch_->next_succession_review) review_succession();
  leader_epoch_->replicator->tick();
  issue_read_barrier();
  if (context_.now() >= next_disk_review_) review_disks(leader_epoch_->participants);
  if (leader_epoch_->coordinator) leader_epoch_->coordinator->wait_for_room(disks_.outlook().full);
  review_departures();  // First, or each new epoch would seem to change who is leaving, and void all inventories.
  leader_epoch_->storage->tick(steps_under_way());
  welcome();
  dismiss_departed();
  review_epoch();

  StepCoordinator* coordinator = leader_epoch_->coordinator.get();
  if (!coordinator || !in_epoch()) return;
  review_own_speed();
  coordinator->proceed();
  review_stragglers();
  if (!coordinator->replaying()) {
    lacking_since_.reset();
    leader_epoch_->replicator->set_alert("recomputing", "");
  }
  if (was_paused) leader_epoch_->opened = context_.now();
  if (const auto& committed = leader_epoch_->replicator->committed_version(); committed && committed->epoch == epoch_) {
    const std::chrono::duration<double> few_steps(kRunAheadSteps * parts_.metadata.history().typical_step_s());
    if (few_steps < stall_limit_ / 2) stall_limit_ = std::max(kFirstStallLimit, stall_limit_ / 2);
  }
  const Instant progress = std::max(coordinator->last_progress(), leader_epoch_->opened);
  if (!coordinator->quiet() && coordinator->wants_more_steps() &&
      context_.now() - progress > stall_limit_ * coordinator->substeps()) {
    stall_limit_ *= 2;
    context_.event("stall");
    reopen("no step has been stored for a long time");
  }
}

}  // namespace driftwell
