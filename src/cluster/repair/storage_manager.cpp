#include "cluster/repair/storage_manager.h"

#include <algorithm>

#include "cluster/catalog/alert_text.h"
#include "cluster/catalog/capacity.h"
#include "cluster/catalog/run_list.h"
#include "cluster/consensus/campaign.h"
#include "cluster/consensus/log_text.h"
#include "cluster/repair/dependence.h"
#include "cluster/repair/recheck.h"
#include "cluster/repair/repair_goals.h"
#include "cluster/repair/replay_review.h"
#include "cluster/retention/retention_policy.h"
#include "cluster/retention/room.h"
#include "cluster/retention/storage_params.h"

namespace driftwell {
namespace {

constexpr Duration kRestBetweenListings = std::chrono::seconds(2);
using Hold = pb::Hold;
using Presence = Leaving::Presence;

constexpr std::chrono::milliseconds kReviewRestPerRun(1);    // See journal/decisions/thousands-of-runs.md.
constexpr std::chrono::microseconds kReviewRestPerHold(50);  // A review and its append take about a twentieth of that.

bool stores_any_from(const auto& newest_stored, const std::map<RunId, Step>& first_steps) {
  return std::ranges::any_of(first_steps, [&](const auto& first) {
    const auto newest = newest_stored.find(first.first);
    return newest != newest_stored.end() && Step{newest->second} >= first.second;
  });
}

bool is_room_lent_to_a_replay(const RetentionInputs& inputs) {
  return std::ranges::any_of(inputs.config.runs(), [&](const pb::Run& run) {
    return !run.replay().owed_to().empty() && !run.has_suspended_at() && inputs.of(run).start &&
           PoolRoom(inputs.config.retention(), inputs).must_runs_make_way(run.replay().run());
  });
}

uint64_t reachable_bytes(const StorageManager::Parts& parts, const pb::Run& run, uint64_t particles) {
  const auto can_spare = [&](const std::set<ServerId>& without) {
    return can_do_without(parts.participants, without, run, particles);
  };
  const double needed = (1 + kMinStepsOfRoomToAdvance) * static_cast<double>(bytes_of_a_step(particles, 2));
  return std::min(parts.disks.reachable_bytes(ids_of(parts.participants), can_spare),
                  parts.disks.bytes_to_outlast_a_loss(needed));
}

}  // namespace

StorageManager::StorageManager(Parts parts, Epoch epoch, std::optional<Step> start)
    : parts_(parts),
      epoch_(epoch),
      start_(start),
      unreadable_(std::make_shared<const std::set<RunStep>>(parts.ledger.summary().unreadable)),
      next_inventory_(parts.context.now() + parts.context.options.timing.suspicion) {
  parts_.ledger.begin_sweep();  // A server that finds a damaged copy ends the epoch.
}

RetentionInputs StorageManager::inputs() const {
  const LogReplicator& replicator = parts_.replicator;
  const RunId run = active_run(replicator.config()).id();
  const std::optional<Version> stored = replicator.stored_version(run);
  std::map<RunId, RunProgress> sides;
  for (const pb::Run& side : replicator.config().runs()) {
    if (is_side_run(side) && !side.has_suspended_at())
      sides[side.id()].oldest_owed = parts_.window.floor(side.id(), parts_.context.now());
  }
  for (const auto& [id, start] : stint_starts_) {
    sides[id].start = start;
    sides[id].recovery_step = replicator.stored_version(id).value_or(Version{id, start}).step;
  }
  return {.config = replicator.config(),
          .histories = parts_.metadata.histories(),
          .timing = parts_.context.options.timing,
          .clock_ms = parts_.metadata.clock_ms(),
          .disks = parts_.disks.outlook(),
          .oldest_owed = parts_.window.floor(run, parts_.context.now()),
          .recovery_step = run != replicator.opening_run() ? std::nullopt
                           : stored                        ? stored->step
                                                           : start_,
          .unreadable = unreadable_,
          .reachable_bytes = std::bind_front(&reachable_bytes, parts_),
          .sides = std::move(sides),
          .lacks_memory_for = [&servers = parts_.participants](uint64_t particles) {
            return !lack_of_memory(particles, servers, {}).empty();
          }};
}

// A listing counts only for the review that follows it. After one that finds a lack, the next waits for a while.
void StorageManager::sweep_runs() {
  LogReplicator& replicator = parts_.replicator;
  const Histories& histories = parts_.metadata.histories();
  for (const RunId run : runs_to_list(replicator.config(), histories)) {
    if (listings_.contains(run) || !being_listed_.insert(run).second) continue;
    parts_.context.options.list_snapshots(run, lifetime_.guard([this, run](ListedSnapshots listed) {
      listings_[run] = listed;
      const auto allow_next = [this, run] { being_listed_.erase(run); };
      parts_.context.clock.after(kRestBetweenListings, lifetime_.guard(allow_next));
    }));
  }
  const Listings listings = std::exchange(listings_, {});
  if (!has_runs_to_sweep(replicator.config(), histories, listings)) return;
  const auto is_reversible = [this](const pb::Command::SignedRequest& submission) {
    return parts_.context.signatures.read_order(submission).command.submit().is_reversible();
  };
  driftwell::sweep_runs(replicator.amend(), histories, is_reversible, listings);
}

void StorageManager::review_holds() {
  LogReplicator& replicator = parts_.replicator;
  // A revocation may suspend the epoch's run while its steps are under way. They need its holds until the epoch ends.
  if (replicator.opening_run() != 0 && active_run(replicator.config()).id() == 0) return;
  // Each review reads all holds, and each change sends them to every server. A later review only holds more for longer.
  const Duration rest = kReviewRestPerRun * replicator.config().runs_size() +
                        kReviewRestPerHold * replicator.config().retention().holds_size();
  const bool may_rest =
      rest > parts_.context.options.timing.suspicion / 8 && !replicator.is_amended() && !parts_.disks.outlook().tight;
  if (may_rest && parts_.context.now() < last_review_ + rest) return;
  last_review_ = parts_.context.now();
  for (const pb::Alert& alert : review_rechecks([&]() -> pb::ClusterConfig& { return replicator.amend(); }, inputs())) {
    replicator.set_alert(alert.key(), alert.text(), alert.run());
  }
  if (const RetentionInputs now = inputs(); has_replays_to_review(now)) review_replays(replicator.amend(), now);
  sweep_runs();
  RetentionInputs known = inputs();
  known.disks = parts_.disks.take_outlook();
  pb::Retention retention = replicator.config().retention();
  driftwell::review_holds(retention, known);
  replicator.set_retention(std::move(retention));

  // Clients get this alert from the slots (query/alerts.h). The stored one is for the log and for servers of release
  // 0.6.
  for (const pb::Run& run : replicator.config().runs()) {
    if (run.has_suspended_at() || run.hidden()) continue;
    const std::string text = describe_thinning(replicator.config().retention(), run);
    if (replicator.set_alert(thinning_alert(run.id()), text, run.id())) parts_.context.event("kept steps thinned");
  }
}

void StorageManager::tick(bool stepping) {
  LogReplicator& replicator = parts_.replicator;
  const Instant now = parts_.context.now();
  const Duration unit = parts_.context.options.timing.suspicion;
  if (std::exchange(stepping_, stepping) && !stepping) next_inventory_ = std::min(next_inventory_, now + rest());
  if (!replicator.committed_plan() || now < next_review_) return;
  next_review_ = now + unit / 8;
  if (!std::exchange(has_noted_absent_servers_, true) &&
      std::cmp_less(replicator.committed_plan()->parents.size(), replicator.config().members_size())) {
    pb::Retention retention = replicator.config().retention();
    for (const pb::Run& run : replicator.config().runs()) {
      if (!run.has_suspended_at() && !run.has_replay())
        owe_steps_that_absent_servers_show(retention, inputs(), run.id());
    }
    replicator.set_retention(std::move(retention));
  }
  review_holds();
  runs_make_way_ = is_room_lent_to_a_replay(inputs());
  report_disks();

  // Disks are reported with acknowledgements, so a pool that waits for room sends appends with no news.
  if (!parts_.disks.full_servers().empty() && now >= next_disk_reports_) {
    next_disk_reports_ = now + unit / 2;
    replicator.when_committed([] {});
  }
  if (inventory_) return;
  note_servers();
  // The leader's log has the step of that append already, and an inventory would not ask all of its holders.
  if (replicator.is_tree_growing()) return;
  const auto awaits_copies = [&](const Hold& hold) {
    // Recent steps are not repaired, so one that has just been pinned may be short of copies already.
    if (is_clients_pin(hold)) return awaits_confirmation(hold) && hold.asked_ms() >= inventory_began_ms_;
    if (hold.reason() == Hold::RESTORING) {
      return !has_taken_inventory_ || Step{hold.first()} < parts_.metadata.history(hold.run()).end();
    }
    const bool is_stored = !parts_.metadata.history(hold.run()).empty();
    return hold.reason() == Hold::BRANCH || (is_checkpoint(hold) && !hold.complete() && is_stored);
  };
  const auto is_new = [&](const pb::Slots& slots) {
    return slots.first_step_awaits_copies() && !parts_.metadata.history(slots.run()).empty() &&
           std::ranges::any_of(wanted(replicator.config(), slots.run()), awaits_copies);
  };
  const bool is_urgent = std::ranges::any_of(replicator.config().retention().holds(), awaits_copies) ||
                         std::ranges::any_of(replicator.config().retention().slots(), is_new);
  if (now >= next_inventory_ || (is_urgent && now >= last_inventory_ + rest())) take_inventory();
}

// The status must not go on saying that no copy is missing when a disk may have gone.
void StorageManager::note_servers() {
  std::map<ServerId, InventoryLedger::Circumstances> servers;
  for (const auto& entry : parts_.replicator.committed_plan()->parents) {
    const auto found = parts_.participants.find(entry.first);
    servers[entry.first].incarnation = found == parts_.participants.end() ? 0 : found->second.incarnation();
  }
  for (const auto& [id, leaving] : leaving_) {
    servers[id].is_leaving = true;
    servers[id].leaves_with_work = leaving.state.has_work;
  }
  if (!parts_.ledger.note_servers(std::move(servers), [this] { return wanted_steps(); })) return;
  next_inventory_ = std::min(next_inventory_, parts_.context.now() + parts_.context.options.timing.suspicion);
  pb::Retention retention = parts_.replicator.config().retention();
  retention.mutable_shortfall()->set_unchecked_steps(parts_.ledger.unchecked_steps());
  parts_.replicator.set_retention(std::move(retention));
}

void StorageManager::set_leaving(const std::map<ServerId, Leaving>& leaving) {
  std::erase_if(leaving_, [&](const auto& entry) {
    return !leaving.contains(entry.first) || leaving.at(entry.first) != entry.second.state;
  });
  for (const auto& [server, state] : leaving) {
    const auto [entry, is_new] = leaving_.try_emplace(server, LeavingServer{state});
    if (!is_new) continue;
    for (const pb::Run& run : parts_.replicator.config().runs())
      entry->second.ends[run.id()] = parts_.metadata.history(run.id()).end();
    next_inventory_ = std::min(next_inventory_, parts_.context.now() + rest());
  }
}

// The steps that are not committed yet, and perhaps the recent ones. Each of them either expires or comes to be
// repaired.
StorageManager::Unrepaired StorageManager::unrepaired_steps(bool with_recent) const {
  const pb::ClusterConfig& config = *parts_.metadata.config();
  const RunId active = active_run(config).id();
  Unrepaired unrepaired;
  if (stepping_) unrepaired[active] = parts_.replicator.committed_end(active);
  for (const auto& entry : stint_starts_) unrepaired[entry.first] = parts_.replicator.committed_end(entry.first);
  for (const Hold& hold : wanted(config)) {
    if (!with_recent || hold.reason() != Hold::RECENT) continue;
    // Clients read a replay's steps only through pins, which are repaired. Its range can last as long as any pin.
    const pb::Run* run = find_run(config, hold.run());
    if (run && run->has_replay() && !stint_starts_.contains(hold.run())) continue;
    const Step first{hold.first()};
    const bool is_only_newest = first + 1 >= parts_.metadata.history(hold.run()).end();
    if (is_only_newest && !(hold.run() == active && stepping_) && !stint_starts_.contains(hold.run())) continue;
    Step& known = unrepaired.try_emplace(hold.run(), first).first->second;
    known = std::min(known, first);
  }
  return unrepaired;
}

std::map<RunStep, WantedStep> StorageManager::wanted_steps() const {
  return steps_to_repair(inputs(), {parts_.replicator.opening_run(), start_, stepping_, !leaving_.empty()});
}

Duration StorageManager::rest() const {
  return std::max(parts_.context.options.timing.suspicion / 2, inventory_took_) +
         kInventoryRestPerServer * parts_.replicator.config().members_size() +
         kInventoryRestPerStep * static_cast<int64_t>(parts_.ledger.count_steps());
}

void StorageManager::take_inventory() {
  const Plan& tree = *parts_.replicator.committed_plan();
  last_inventory_ = parts_.context.now();
  inventory_began_ms_ = parts_.metadata.clock_ms();
  std::map<RunStep, WantedStep> wanted = parts_.ledger.choose(wanted_steps());
  pb::Poll::Question question = question_from(parts_.context, parts_.metadata, pb::Poll::INVENTORY, epoch_);
  for (const auto& [step, what] : wanted) *question.add_holds() = hold_on_step(Hold::KEPT, step.first, step.second, 0);
  for (auto& [server, leaving] : leaving_) {
    const bool is_outside = leaving.state.presence == Presence::left_out || leaving.state.presence == Presence::down;
    const bool can_be_judged = tree.parents.contains(server) ? !leaving.state.has_work : is_outside;
    leaving.unrepaired = can_be_judged ? std::optional(unrepaired_steps(leaving.state.for_good)) : std::nullopt;
  }

  PollTargets targets;
  for (const auto& entry : tree.parents) targets[entry.first].contact.set_server(entry.first);
  const auto done = [this, wanted = std::move(wanted), asked = targets.size()](pb::Answers answers) mutable {
    const Duration unit = parts_.context.options.timing.suspicion;
    parts_.ledger.note_duration(parts_.context.now() - last_inventory_, unit);
    inventory_took_ = std::min(parts_.context.now() - last_inventory_, unit);
    const auto is_willing = [](const pb::NodeStatus& status) { return status.willing(); };
    if (std::cmp_equal(std::ranges::count_if(answers.servers(), is_willing), asked)) {
      return plan(std::move(wanted), std::move(answers));
    }
    // A server that did not answer would seem to have lost everything.
    next_inventory_ = parts_.context.now() + rest();
    inventory_.reset();
  };
  parts_.polls.ask(question, targets, inventory_.emplace().guard(done));
}

void StorageManager::plan(std::map<RunStep, WantedStep> wanted, pb::Answers answers) {
  // A server that leaves may have the only digests of old steps, until two that stay have fetched them. That also holds
  // for one that is only drained, since it can no longer be asked if it is removed afterwards.
  size_t staying = 0;
  size_t with_digests = 0;
  for (const pb::NodeStatus& status : answers.servers()) {
    const ServerId id = id_of(status.server());
    if (leaving_.contains(id) || status.server().is_guest() || parts_.disks.full_servers().contains(id)) continue;
    ++staying;
    if (!status.lacks_digests()) ++with_digests;
  }
  const bool are_digests_safe = with_digests >= std::min<size_t>(staying, 2);
  for (auto& [id, leaving] : leaving_) {
    if (!leaving.unrepaired || leaving.state.presence == Presence::down) continue;
    if (!are_digests_safe || stores_any_from(leaving.state.newest_stored, *leaving.unrepaired)) {
      leaving.unrepaired.reset();
    }
  }

  Inventory inventory;
  for (pb::NodeStatus& status : *answers.mutable_servers()) {
    const ServerId id = id_of(status.server());
    parts_.disks.take(status.disk());
    if (const auto leaving = leaving_.find(id); leaving != leaving_.end()) {
      std::optional<Unrepaired>& unrepaired = leaving->second.unrepaired;
      if (unrepaired && stores_any_from(status.newest_stored(), *unrepaired)) unrepaired.reset();
    }
    auto& holdings = *status.mutable_holdings();
    // A server cannot pass for another lab's copy by naming that lab in its answer.
    const pb::MemberEntry* member = find_member(parts_.replicator.config(), id);
    const pb::Server& server = member ? member->server() : status.server();
    inventory[id] = {server.lab(),
                     status.server().machine(),  // Its entry may be from before a reboot.
                     leaving_.contains(id) || server.is_guest(),
                     parts_.disks.used_share(id),
                     !parts_.disks.full_servers().contains(id) && parts_.disks.used_share(id) <= kCrowdedShare,
                     parts_.disks.is_slow(id),
                     {std::make_move_iterator(holdings.begin()), std::make_move_iterator(holdings.end())}};
    inventory[id].is_needed_only_as_last_holder = leaving_.contains(id) && leaving_.at(id).state.is_restart();
    inventory[id].usable_bytes = status.disk().usable_bytes();
  }
  const std::set<ServerId> present = ids_of(inventory);
  if (leaving_.empty() && std::cmp_less(present.size(), parts_.replicator.config().members_size())) {
    parts_.ledger.put_off_visited_steps(wanted, parts_.context.now(),
                                        kWaitsBeforeRestoring * parts_.context.options.timing.wait_for_holders);
  }
  const auto plan = std::make_shared<RepairPlan>();
  const auto asked = std::make_shared<const WantedSteps>(std::move(wanted));
  parts_.context.attempt(
      Queue::plan,
      [plan, asked, inventory = std::move(inventory), waits = awaits_returns(present)] {
        *plan = plan_repairs(*asked, inventory, waits);
      },
      inventory_->guard([this, plan, asked, present](const std::exception_ptr& failure) {
        next_inventory_ = parts_.context.now() + rest();
        if (failure) return inventory_.reset();
        parts_.ledger.record(*asked, *plan);
        carry_out(*plan, parts_.ledger.summary(), present);
        review_replays_after_inventory(std::bind_front(&LogReplicator::amend, &parts_.replicator), inputs(),
                                       plan->copies);
        survey_losses(*asked, present);
      }));
}

// A restart takes seconds, and must not have all that the server stores copied. The wait is counted from the start of
// the shortage, so that one restart after another cannot put off the repair of a true loss.
bool StorageManager::awaits_returns(const std::set<ServerId>& present) const {
  const pb::ClusterConfig& config = parts_.replicator.config();
  const auto may_return = [&](ServerId id) {
    return (!present.contains(id) || leaving_.contains(id)) && !is_guest(config, id);
  };
  return parts_.ledger.short_for(parts_.context.now()) < parts_.context.options.timing.wait_for_holders &&
         std::ranges::all_of(leaving_, [](const auto& entry) { return entry.second.state.is_restart(); }) &&
         !names_of_members(config, may_return).empty();
}

void StorageManager::carry_out(RepairPlan& plan, const RepairPlan& summary, const std::set<ServerId>& present) {
  for (auto& [server, leaving] : leaving_) {
    const bool can_be_judged = std::exchange(leaving.unrepaired, std::nullopt) && parts_.ledger.knows_all();
    leaving.verdict = {};
    if (!can_be_judged) continue;
    const InventoryFindings found{parts_.replicator.config(),
                                  parts_.participants,
                                  present,
                                  ids_of(leaving_),
                                  wanted_steps(),
                                  summary,
                                  leaving.ends};
    leaving.verdict = judge_dependence(server, leaving.state, found);
  }
  pb::Retention retention = parts_.replicator.config().retention();
  if (retention.losses().are_certain() && !std::ranges::includes(*unreadable_, summary.unreadable)) {
    retention.mutable_losses()->set_are_certain(false);  // Until the survey has asked about the new ones.
    parts_.replicator.set_retention(std::move(retention));
  }
  unreadable_ = std::make_shared<const std::set<RunStep>>(summary.unreadable);
  // Orders replace those sent before, so only a server with nothing else to do is told to tidy up.
  std::erase_if(plan.tidying, [&](const auto& entry) { return plan.orders.contains(entry.first); });
  // One that has no more room must not work through an earlier list.
  for (const ServerId id : present) {
    if (parts_.disks.used_share(id) > kCrowdedShare && !plan.orders.contains(id)) plan.tidying.try_emplace(id);
  }
  for (auto* all : {&plan.orders, &plan.tidying}) {
    for (auto& [server, orders] : *all) {
      pb::Datagram datagram;
      *datagram.mutable_repair_orders() = std::move(orders);
      datagram.mutable_repair_orders()->set_epoch(epoch_.value);
      parts_.context.notify(server, datagram);
    }
  }
  note_finished_copies(plan, summary);

  const bool has_copies_to_make = plan.puts_copies_off || !summary.being_copied.empty();
  parts_.ledger.note_shortage(has_copies_to_make, parts_.context.now());
  bool waits = !plan.orders.empty() || has_copies_to_make || parts_.ledger.is_sweeping() ||
               parts_.replicator.config().retention().shortfall().bytes() > 0;
  for (const auto& entry : leaving_)
    waits |= entry.second.verdict.kind == Dependence::Kind::wait || entry.second.verdict.lacks_only_room;
  if (!waits) next_inventory_ = parts_.context.now() + std::max(rest(), parts_.context.options.timing.inventory_every);
}

// Absent members count too, so a pin waits for the copy that only one of them could take.
size_t StorageManager::count_machines_that_stay() const {
  std::set<std::string_view> machines;
  for (const pb::MemberEntry& member : parts_.replicator.config().members()) {
    const ServerId id = id_of(member.server());
    if (!has_vote(member) || (leaving_.contains(id) && leaving_.at(id).state.for_good)) continue;
    const auto present = parts_.participants.find(id);
    machines.insert((present == parts_.participants.end() ? member.server() : present->second.server()).machine());
  }
  return machines.size();
}

void StorageManager::note_finished_copies(const RepairPlan& plan, const RepairPlan& summary) {
  pb::Retention retention = parts_.replicator.config().retention();
  uint64_t lacking_bytes = 0;
  for (const auto& entry : summary.lacking_bytes) lacking_bytes += entry.second;
  retention.mutable_shortfall()->set_steps(summary.lacking_bytes.size());
  retention.mutable_shortfall()->set_bytes(lacking_bytes);
  retention.mutable_shortfall()->set_unchecked_steps(parts_.ledger.unchecked_steps());
  const size_t machines = count_machines_that_stay();
  for (Hold& hold : *retention.mutable_holds()) {
    const RunStep step{hold.run(), {hold.first()}};
    // A checkpoint does not wait for room, or the run would get no later one. Repair adds the copy when there is some.
    if (hold.reason() == Hold::CHECKPOINT && !hold.complete() && plan.settled.contains(step) &&
        !plan.complete.contains(step) && plan.copies.at(step) >= 2) {
      hold.set_complete(true);
      parts_.context.event("checkpoint completed");
    }
    if (!plan.complete.contains(step)) continue;
    if (awaits_confirmation(hold) &&
        plan.copies.at(step) >= std::max<size_t>(std::min<size_t>(hold.copies(), machines), 2))
      hold.set_copies_seen_ms(inventory_began_ms_);
    if (!is_checkpoint(hold) || hold.complete()) continue;
    hold.set_complete(true);
    parts_.context.event("checkpoint completed");
  }
  for (pb::Slots& slots : *retention.mutable_slots()) {
    const pb::Run* run = slots.first_step_awaits_copies() ? find_run(parts_.replicator.config(), slots.run()) : nullptr;
    if (!run || slots.lacks_first_step() || !plan.complete.contains({run->id(), {run->first_step()}})) continue;
    slots.clear_first_step_awaits_copies();
    parts_.context.event("checkpoint completed");
  }
  erase_holds(retention, [&](const Hold& hold) {
    const Step step{hold.first()};
    // A new checkpoint does not wait for absent servers. A later step takes its place.
    if (hold.reason() == Hold::CHECKPOINT) return !hold.complete() && plan.unreadable.contains({hold.run(), step});
    const pb::Run* branch = find_run(parts_.replicator.config(), hold.branch());
    if (hold.reason() != Hold::BRANCH || !branch) return false;
    return plan.on_two_machines.contains({branch->id(), {branch->first_step()}});
  });
  parts_.replicator.set_retention(std::move(retention));
}

// Members that are left out of the epoch still have their copies, so all are asked before a step is called lost.
void StorageManager::survey_losses(std::map<RunStep, WantedStep> wanted, const std::set<ServerId>& present) {
  const std::set<RunStep> unreadable = unreadable_lasting_steps(inputs());
  std::erase_if(wanted, [&](const auto& entry) { return !unreadable.contains(entry.first); });
  PollTargets targets;
  for (const ServerId id : present) targets[id].contact.set_server(id);
  for (const pb::MemberEntry& member : parts_.replicator.config().members()) {
    const ServerId id = id_of(member.server());
    if (present.contains(id)) continue;
    targets[id] = parts_.polls.target_for(id, contact_of(member.server()));
    targets[id].suspected = true;
  }
  if (wanted.empty() || targets.size() == present.size()) {
    parts_.ledger.record(wanted, LossSurvey{.missing = unreadable});
    return act_on_losses();
  }

  pb::Poll::Question question = question_from(parts_.context, parts_.metadata, pb::Poll::INVENTORY, epoch_);
  for (const auto& [step, what] : wanted) *question.add_holds() = hold_on_step(Hold::KEPT, step.first, step.second, 0);
  const auto done = [this, wanted = std::move(wanted)](pb::Answers answers) {
    weigh_survey(wanted, std::move(answers));
  };
  parts_.polls.ask(question, targets, inventory_->guard(done));
}

void StorageManager::weigh_survey(std::map<RunStep, WantedStep> wanted, pb::Answers answers) {
  Inventory inventory;
  std::set<ServerId> trusted;
  for (const pb::NodeStatus& status : answers.servers()) {
    const ServerId id = id_of(status.server());
    inventory[id].holdings.assign(status.holdings().begin(), status.holdings().end());
    if (status.lists_holdings() && status.unfit().empty()) trusted.insert(id);
  }
  const auto asked = std::make_shared<const WantedSteps>(std::move(wanted));
  const auto survey = std::make_shared<LossSurvey>();
  survey->silent = names_of_members(parts_.replicator.config(), [&](ServerId id) { return !trusted.contains(id); });
  parts_.context.attempt(
      Queue::plan,
      [survey, asked, inventory = std::move(inventory)] {
        survey->missing = plan_repairs(*asked, inventory).unreadable;
      },
      inventory_->guard([this, survey, asked](const std::exception_ptr& failure) {
        if (failure) return inventory_.reset();
        if (survey->missing.size() < asked->size()) parts_.context.event("step found on servers that are left out");
        parts_.ledger.record(*asked, *survey);
        act_on_losses();
      }));
}

// This ends the inventory. An unreadable step stays held, and its other slices stay stored, since a disk may return.
void StorageManager::act_on_losses() {
  LogReplicator& replicator = parts_.replicator;
  const pb::ClusterConfig& config = replicator.config();
  LossReport report =
      review_lost_steps(std::bind_front(&LogReplicator::amend, &replicator), inputs(), parts_.ledger.losses());
  pb::Retention retention = config.retention();
  retention.mutable_shortfall()->set_unreadable_steps(report.unreadable_steps);
  *retention.mutable_losses() = report.losses;
  replicator.set_retention(std::move(retention));

  for (const pb::Run& run : config.runs()) {
    const std::string& text = report.alerts[run.id()];
    const bool is_a_loss = !text.empty() && !report.runs_without_a_loss.contains(run.id());
    replicator.set_alert(let_go_alert(run.id()), is_a_loss ? "" : text, run.id());
    if (replicator.set_alert(fmt::format("unreadable {:x}", run.id()), is_a_loss ? text : "", run.id()) && is_a_loss) {
      parts_.context.event("lasting step cannot be read");
    }
  }
  for (const RunId id : report.failed_branches) {
    const pb::Run& branch = *find_run(config, id);
    const std::string sequel = describe_failed_replacement(config, branch);
    parts_.context.event("run failed");
    replicator.set_alert(failure_alert(id), branch.failure() + (sequel.empty() ? "" : ". " + sequel), id);
  }
  constexpr int kRestsWhileRestoring = 4;
  if (report.losses.has_since_ms()) {
    next_inventory_ = std::min(next_inventory_, parts_.context.now() + kRestsWhileRestoring * rest());
  }
  has_taken_inventory_ = true;
  inventory_.reset();
}

void StorageManager::report_disks() {
  LogReplicator& replicator = parts_.replicator;
  const DiskPlanner& disks = parts_.disks;
  std::string text;
  if (!disks.full_servers().empty()) {
    const auto is_full = [&](ServerId id) { return disks.full_servers().contains(id); };
    const pb::Run& run = active_run(replicator.config());
    const char* consequence = "they get no new steps";
    if (disks.outlook().full) {
      consequence = wants_steps(run, parts_.metadata.history(run.id()))
                        ? "the run waits for room; delete a run, release pins or raise --disk"
                        : "no run can advance; delete a run, release pins or raise --disk";
    }
    text = fmt::format("The disks of {} are nearly full, so {}",
                       list_some(names_of_members(replicator.config(), is_full)), consequence);
  }
  replicator.set_alert("full disks", text);
  replicator.set_alert("room lent", runs_make_way_ ? "A step that a reader was promised is being recomputed, and the "
                                                     "run waits for room meanwhile; add servers or raise --disk"
                                                   : "");
}

}  // namespace driftwell
