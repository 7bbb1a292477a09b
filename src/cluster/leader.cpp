#include "cluster/leader.h"

#include <spdlog/spdlog.h>

#include "cluster/catalog/member_rules.h"
#include "cluster/catalog/standing.h"
#include "cluster/consensus/cold_starts.h"
#include "cluster/driver/start_search.h"
#include "cluster/repair/config_rebuild.h"
#include "store/wire.h"

namespace driftwell {
namespace {

// In a run that keeps no work, a take would repeat the whole of such a step. A prepare round finds out whether these
// owners' records have arrived, and adopts it.
bool has_finished_unstored_step(const Leadership& lead, const std::set<ServerId>& servers) {
  const StepCoordinator* steps = lead.coordinator();
  const std::optional<Version> stored = lead.replicator().stored_version(lead.epoch()->run);
  const auto is_theirs = [&](const SlicePlan& slice) { return servers.contains(slice.owner); };
  return steps && !steps->keeps_work() && stored && steps->observed() > stored->step &&
         std::ranges::any_of(steps->latest().plan->slices, is_theirs);
}

}  // namespace

Leader::Leader(Parts parts, Campaign::Outcome won, std::shared_ptr<const Plan> last_plan,
               const std::optional<pb::Relief>& inherited)
    : Leadership(parts.metadata),
      parts_(std::move(parts)),
      health_(context_, inherited),
      runs_({context_, metadata_, *this, parts_.polls, disks_, workers_, usage_}, std::move(last_plan)) {
  spdlog::info("This server leads the pool now");
  context_.event("leader elected");
  open(std::move(won));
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
    joins_.pending().erase(id);
    departures_.note_process(node_status);
    dismissals_.cancel_unwanted_drain(node_status);
  }

  health_.begin_epoch(config(), won.present);
  workers_.review_disks(won.present);
  leader_epoch_ = std::make_unique<LeaderEpoch>(*parts_.session);
  leader_epoch_->answered = ids_of(won.present);
  leader_epoch_->cold_start = won.cold_start;
  leader_epoch_->trust = won.trust;
  leader_epoch_->opened = context_.now();
  joins_.announce_backlogs(won.present);
  runs_.open_epoch(std::move(won.present));
  if (const std::optional<Duration> wait = joins_.await_backlogs()) {
    stage_ = Stage::ending;
    return context_.clock.after(*wait, lifetime_.guard([this] { prepare_next_epoch(); }));
  }

  const RecoveryPoint& recovery_point = leader_epoch_->recovery_point;
  spdlog::info("Epoch {:x} opens with {} of {} servers{}", epoch_.value, participants().size(),
               std::max<size_t>(config().members_size(), participants().size()),
               recovery_point.blocked_reason.why.empty() ? "" : ": " + recovery_point.blocked_reason.why);
  context_.event("epoch opened");
  if (!recovery_point.adopted.empty()) {
    spdlog::info("It goes on from step {}, which was finished but not committed", recovery_point.adopted.back().step());
    context_.event("finished step adopted");
  }
  if (!recovery_point.blocked_reason.why.empty())
    context_.event(recovery_point.replays ? "replay begun" : "waited for a slice");
}

void Leader::begin_to_run(const Version& start, std::shared_ptr<const Plan> plan, const Task& coordinate) {
  DW_CHECK(stage_ == Stage::planning);
  stage_ = Stage::running;
  LeaderEpoch& leader_epoch = *leader_epoch_;
  const RecoveryPoint& recovery_point = leader_epoch.recovery_point;
  leader_epoch.replicator =
      std::make_unique<LogReplicator>(context_, metadata_, member_rules(), epoch_, leader_epoch.participants,
                                      start.step, std::move(plan), replicator_handlers());
  transfer_.review_succession();
  const bool has_start = recovery_point.found || recovery_point.steps;
  leader_epoch.storage = std::make_unique<StorageManager>(
      StorageManager::Parts{context_, metadata_, parts_.polls, parts_.retention_window, *leader_epoch.replicator,
                            disks_, inventory_ledger_, leader_epoch.participants},
      epoch_, has_start ? std::optional(start.step) : std::nullopt);
  leader_epoch.replicator->set_alert("recomputing", recovery_point.replays ? recovery_point.blocked_reason.why : "",
                                     start.run);
  record_cold_start();
  for (const auto& entry : leader_epoch.participants) joins_.note_missing_changes(entry.second);
  joins_.note_newcomers();
  coordinate();
  // This may suspend the epoch's run, so it comes after the coordinator has read that run's physics.
  if (needs_rebuilding(config(), context_.signatures)) {
    spdlog::warn("No honest leader can have made this cluster configuration, so it is rebuilt");
    commands_.rebuild_config();
  }
  audits_.begin_epoch();
  commands_.begin_epoch();
}

void Leader::record_cold_start() {
  if (!leader_epoch_->cold_start) return;
  context_.event("cold start");
  pb::ClusterConfig& draft = replicator().amend();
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
  const bool are_many_slow = slow_links_.are_many_slow(participants().size(), context_.now());
  if (const auto relief = health_.own_lab_at_fault();
      relief && !are_many_slow && transfer_.transfer_leadership(*relief, participants(), epoch_)) {
    return retire();
  }
  context_.clock.after({}, lifetime_.guard([this] { prepare_next_epoch(); }));
}

void Leader::do_without(const std::set<ServerId>& servers, const std::string& why) {
  if (!in_epoch()) return reopen(why, servers);
  if (is_running() && has_finished_unstored_step(*this, servers)) {
    context_.event("finished step left to a new epoch");
    return reopen(why, servers);
  }
  const std::string obstacle = takes_.drop(servers, why);
  if (obstacle.empty()) {
    context_.event("failed servers dropped");
    return leader_epoch_->storage->note_lost_servers();
  }
  spdlog::debug("No server is dropped from the epoch, as {}", obstacle);
  reopen(why, servers);
}

void Leader::prepare_next_epoch() {
  if (stage_ == Stage::stopped) return;
  DW_CHECK(stage_ == Stage::ending);
  stage_ = Stage::preparing;
  Campaign::Options campaign_options{
      .incumbent = true, .cpu_probes = leader_epoch_->held_up, .above = joins_.highest_promise()};
  campaign_options.yields = [this](const Participants& present, Epoch epoch) {
    const std::optional<pb::Relief> relief = health_.own_lab_at_fault(present);
    return relief ? transfer_.transfer_leadership(*relief, present, epoch) : transfer_.yield_if_slow(present, epoch);
  };
  campaign_options.blocked_reason = joins_.awaited_backlogs();
  campaign_options.suspected = std::exchange(suspected_, {});
  // The epoch may have ended for another reason first. A poll that relays through such a lab runs into its deadline.
  campaign_options.suspected.merge(health_.servers_of_stalling_lab());
  for (const pb::MemberEntry& member : config().members()) {
    const ServerId id = id_of(member.server());
    if (!participants().contains(id) && !joins_.pending().contains(id)) campaign_options.suspected.insert(id);
  }
  campaign_options.newcomers = ids_of(participants());
  campaign_options.newcomers.merge(std::exchange(joins_.pending(), {}));

  std::erase_if(campaign_options.newcomers, [&](ServerId id) { return joins_.must_wait_for_votes(id); });
  leader_epoch_.reset();
  campaign_ = begin_campaign(context_, metadata_, parts_.polls, std::move(campaign_options),
                             [this](Campaign::Outcome outcome) { open(std::move(outcome)); });
}

void Leader::stop() {
  stage_ = Stage::stopped;
  campaign_.reset();
  pending_.refuse_all();
  read_barriers_.refuse_all();
}

void Leader::resign(Campaign::Outcome lost, bool retires) {
  if (stage_ != Stage::stopped) parts_.resign(std::move(lost), retires);
}

void Leader::take(uint32_t stint, pb::Report report) {
  if (!is_running()) return;
  if (stint == 0 && report.has_acked()) {
    if (report.take() != leader_epoch_->take) return;
    for (const pb::DiskReport& disk : report.acked().disks()) {
      disks_.take(disk);
      usage_.take(disk);
    }
    replicator().acked(report.acked().number());
  } else if (const Stint* found = find_stint(stint)) {
    found->coordinator->take(std::move(report));
  }
}

void Leader::take(const pb::Request& request, const net::Responder& responder, net::Cancellation& cancellation) {
  if (request.command().has_status()) return status_.answer(request.command().run(), responder);
  if (!request.command().has_read_barrier()) return commands_.take(request, responder, cancellation);
  if (read_barriers_.add(request.id(), responder) && is_running()) read_barriers_.issue(replicator(), epoch_);
}

LogReplicator::Handlers Leader::replicator_handlers() {
  return {.announce =
              [this](pb::Message message) {
                message.set_take(leader_epoch_->take);
                leader_epoch_->session.announce(std::move(message));
              },
          .fail = std::bind_front(&Session::fail, parts_.session.get()),
          .before_append =
              [this] {
                leader_epoch_->storage->review_holds();
                usage_.save_if_due(replicator());
              },
          .slow_to_sync = [this] { return disks_.slow_to_sync(); },
          .committed = [this] { committed(); },
          .date = [this] { return parts_.polls.date_reached(); },
          .median_date = [this] { return parts_.polls.median_date().value_or(0); },
          .is_removal_done = [this](ServerId id) { return departures_.is_removal(id) && dismissals_.may_go(id); }};
}

AuditJudge::Handlers Leader::audit_handlers() {
  return {.config = [this] { return &config(); },
          .replicator = [this] { return is_running() ? &replicator() : nullptr; },
          .participants = [this]() -> const Participants& { return participants(); },
          .last_step_begun = [this] { return last_step_begun(); },
          .hold_steps =
              [this] {
                if (coordinator()) coordinator()->hold();
              },
          .reopen = [this](const std::string& why) { reopen(why); }};
}

void Leader::committed() {
  runs_.review();
  dismissals_.dismiss_departed();
  review_.review_epoch();
  if (!is_running()) return;
  commands_.resume();
  read_barriers_.issue(replicator(), epoch_);
}

void Leader::tick(bool was_paused) {
  if (!is_running()) return;
  faults_.review_health();
  if (!in_epoch()) return;
  if (context_.now() >= leader_epoch_->next_succession_review) transfer_.review_succession();
  replicator().tick();
  read_barriers_.issue(replicator(), epoch_);
  if (workers_.is_disk_review_due()) workers_.review_disks(participants());
  // This comes first, or each new epoch would seem to change who is leaving, and void all inventories.
  dismissals_.review_departures();
  leader_epoch_->storage->tick(steps_under_way());
  if (was_paused && coordinator()) leader_epoch_->opened = context_.now();  // No run has stalled meanwhile.
  runs_.review();
  takes_.review_departures();
  joins_.review_votes();
  joins_.welcome();
  dismissals_.dismiss_departed();
  review_.review_epoch();
  audits_.tick();
  transfer_.review_own_bar();

  if (!in_epoch()) return;
  transfer_.review_own_speed();
  faults_.review_stragglers();
  if (coordinator() && !coordinator()->replaying()) replicator().set_alert("recomputing", "");
}

}  // namespace driftwell
