#include "cluster/leader/leader.h"

#include <spdlog/spdlog.h>

#include "store/wire.h"

namespace driftwell {
namespace {

// The last resort against a hang that no heartbeat shows. It doubles each time, so a step that is merely long ends.
constexpr Duration kFirstStallLimit = std::chrono::minutes(5);

}  // namespace

Leader::Leader(Parts parts, Campaign::Outcome won, std::shared_ptr<const Plan> last_plan)
    : parts_(std::move(parts)),
      context_(parts_.context),
      planner_(std::make_shared<Planner>(context_.random())),
      archivist_(context_, parts_.witness, parts_.polls, parts_.sunset),
      suspicions_(context_),
      dark_labs_(context_.config.self.lab()),
      next_gauge_(context_.now() + kGaugeRest * context_.patience),
      last_plan_(std::move(last_plan)),
      stall_limit_(kFirstStallLimit) {
  spdlog::info("This server leads the pool now");
  context_.event("leader elected");
  open(std::move(won));
}

// Leaves out the benched and the departing, as far as the rest can do as much without them.
Roster Leader::choose_crew(Roster present, Outset& outset) {
  const Duration waited = context_.now() - lacking_since_.value_or(context_.now());
  const auto outset_for = [&](const Roster& roster) {
    return choose_outset(charter(), parts_.witness.history(), roster, *last_plan_, waited,
                         context_.config.timing.wait_for_holders);
  };
  const auto start_of = [](const Outset& o) { return o.found ? std::optional(o.found->version.step) : std::nullopt; };
  outset = outset_for(present);
  for (const ServerId id : ids_of(present)) {
    const bool unwanted = id != context_.self && (benched(id) || departing_.contains(id));
    if (!unwanted || !can_spare(present, id)) continue;
    auto spared = present.extract(id);
    Outset without = outset_for(present);
    if (without.steps == outset.steps && start_of(without) == start_of(outset)) {
      outset = std::move(without);
    } else {
      present.insert(std::move(spared));
    }
  }
  return present;
}

void Leader::open(Campaign::Outcome won) {
  campaign_.reset();
  if (const bool retires = won.yielded; !won.won) return resign(std::move(won), retires);
  epoch_ = won.epoch;
  ending_ = false;
  for (const auto& [id, standing] : won.present) {
    suspicions_.sighted(id, standing.incarnation());
    knocking_.erase(id);
    unfit_.erase(id);
    const auto departure = departing_.find(id);
    if (departure != departing_.end() && departure->second.incarnation != standing.incarnation() &&
        !departure->second.for_good) {
      departing_.erase(departure);
    }
  }

  review_labs(won.present);
  auto office = std::make_unique<Office>();
  office->roster = choose_crew(std::move(won.present), office->outset);
  for (auto& entry : office->roster) {
    entry.second.clear_slices();
    dark_labs_.keep(entry.first);
  }
  office->seen = ids_of(office->roster);
  office->opened = context_.now();
  office_ = std::move(office);

  const Outset& outset = office_->outset;
  const bool lacking = outset.replays || outset.replays_after;
  lacking_since_ = lacking ? std::optional(lacking_since_.value_or(context_.now())) : std::nullopt;
  spdlog::info("Epoch {:x} opens with {} of {} servers{}", epoch_.value, office_->roster.size(),
               std::max<size_t>(charter().members_size(), office_->roster.size()),
               outset.obstacle.why.empty() ? "" : ": " + outset.obstacle.why);
  context_.event("epoch opened");
  if (!outset.obstacle.why.empty()) context_.event(outset.replays ? "replay begun" : "waited for a slice");

  const auto planned = std::make_shared<Planned>();
  context_.attempt(
      Queue::plan,
      [planned, planner = planner_, outset, run = charter().run(), crew = crew(), previous = last_plan_] {
        *planned = outset.steps ? planner->open(run, crew, outset.found, *previous) : Planner::idle(crew, *previous);
      },
      office_->lifetime.guard([this, planned](const std::exception_ptr& failure) {
        if (!ending_) failure ? parts_.session->fail(failure) : announce(std::move(*planned));
      }));
}

void Leader::announce(Planned planned) {
  Office& office = *office_;
  Session& session = *parts_.session;
  const Outset& outset = office.outset;
  const Version start = outset.found ? outset.found->version : Version{charter().run().id(), {}, epoch_};

  pb::Message message;
  pb::Go& go = *message.mutable_go() = std::move(planned.go);
  go.set_step(start.step.value);
  go.set_patience_ms(context_.patience_ms());
  for (const auto& entry : office.roster) *go.add_contacts() = contact_of(entry.second);
  pb::Go::Start& wire = *go.mutable_start();
  if (outset.steps) *wire.mutable_run() = charter().run();
  *wire.mutable_version() = to_wire(start);
  wire.set_waiting(outset.obstacle.why);
  wire.mutable_waiting_for()->Add(outset.obstacle.servers.begin(), outset.obstacle.servers.end());
  session.announce(std::move(message));

  office.clerk = std::make_unique<Clerk>(
      context_, parts_.witness, session, office.roster, start.step, planned.plan,
      Clerk::Handlers{[this] { return archivist_.floor(*office_->clerk); }, [this] { settled(); }});
  office.registrar = std::make_unique<Registrar>(
      context_, *office.clerk, office.roster, epoch_, [this](ServerId id) { return unfit_to_vote(id); },
      [this] {
        context_.event("leader fenced");
        resign({}, false);
      });
  if (outset.replays) office.clerk->alert(outset.obstacle.why);
  if (outset.steps) {
    archivist_.begin(*office.clerk, epoch_);
    office.conductor = std::make_unique<Conductor>(
        Conductor::Parts{context_, parts_.witness, session, *office.clerk, *office.registrar, office.roster, planner_,
                         [this](const Plan& current) { return next_crew(current); },
                         std::bind_front(&Leader::overflow, this)},
        start, std::move(planned));
  }
  for (const auto& entry : std::map(requests_)) carry_out(entry.second);
}

void Leader::reopen(const std::string& why, ServerId doubtful) {
  if (doubtful != 0) doubtful_.insert(doubtful);
  if (std::exchange(ending_, true)) return;
  spdlog::info("Epoch {:x} ends: {}", epoch_.value, why);
  context_.event("epoch reopened");
  for (const auto& [culprit, links] : office_->broken_links.culprits(context_.self)) {
    if (!participant(culprit)) continue;
    spdlog::warn("{} is out of touch with {} of its peers", participant(culprit)->server().name(), links);
    suspicions_.suspect(culprit, participant(culprit)->incarnation(), links);
    doubtful_.insert(culprit);
  }
  // Parts of the office may be further up the stack.
  context_.clock.after({}, lifetime_.guard([this] {
    if (!office_) return;
    if (office_->conductor) {
      last_plan_ = office_->conductor->latest().plan;
      very_slow_ = office_->conductor->latest().very_slow;
    }
    Campaign::Brief brief{
        .incumbent = true, .gauges = office_->held_up, .above = highest_promise_, .relays = last_plan_};
    brief.doubtful = std::exchange(doubtful_, {});
    for (const pb::Enrolment& member : charter().members()) {
      const ServerId id = id_of(member.server());
      if (!office_->roster.contains(id) && !knocking_.contains(id)) brief.doubtful.insert(id);
    }
    brief.newcomers = ids_of(office_->roster);
    brief.newcomers.merge(std::exchange(knocking_, {}));
    archivist_.end();
    office_.reset();
    campaign_ = std::make_unique<Campaign>(context_, parts_.witness, parts_.polls, std::move(brief),
                                           [this](Campaign::Outcome outcome) { open(std::move(outcome)); });
  }));
}

void Leader::resign(Campaign::Outcome lost, bool retires) {
  ending_ = true;
  parts_.resign(std::move(lost), retires);
}

void Leader::take(ServerId from, const pb::Complaint& complaint) {
  if (ending_ || Epoch{complaint.epoch()} != epoch_ || !participant(from)) return;
  const auto name = [&](ServerId id) { return participant(id)->server().name(); };
  if (complaint.has_voter_died()) {
    if (office_->registrar) office_->registrar->voter_died(from, complaint.voter_died());
  } else if (complaint.has_off_grid()) {
    if (office_->conductor) office_->conductor->doom({complaint.step()}, complaint.off_grid());
  } else if (complaint.has_overdue()) {
    office_->stragglers.add(from, {complaint.step()}, context_.now());
  } else if (complaint.has_stuck()) {
    reopen(fmt::format("{} says that {}", name(from), complaint.stuck()));
  } else if (participant(complaint.silent())) {
    out_of_touch_.insert({from, complaint.silent()});
    if (complaint.long_silence()) return office_->broken_links.add(from, complaint.silent(), context_.now());
    // One of the two must go if the link between them stays broken, and it cannot be the leader.
    const ServerId suspect = complaint.silent() == context_.self ? from : complaint.silent();
    suspicions_.suspect(suspect, participant(suspect)->incarnation(), 0);
    reopen(fmt::format("{} hears nothing from {}", name(from), name(complaint.silent())), suspect);
  }
}

void Leader::take(pb::Up report) {
  if (ending_ || !office_->clerk) return;
  if (report.phase() == pb::Up::WITNESSED) {
    office_->clerk->witnessed(report.round());
  } else if (office_->conductor) {
    office_->conductor->take(std::move(report));
  }
}

void Leader::settled() {
  archivist_.settled();
  if (office_->conductor) office_->conductor->proceed();
  dismiss_departed();
  review_epoch();
}

bool Leader::stepping() const {
  const Conductor* conductor = office_->conductor.get();
  return conductor && conductor->wants_more_steps() && !conductor->replaying() && !conductor->held() &&
         !office_->winding_down;
}

// Opens a new epoch for changes that no next step will carry.
void Leader::review_epoch() {
  Office& office = *office_;
  Conductor* conductor = office.conductor.get();
  if (ending_ || !office.clerk || !office.clerk->settled_plan()) return;
  if (office.clerk->idle() && office.clerk->charter().run().id() != office.clerk->opening_run()) {
    return reopen("there is a new run");
  }
  if (office.outset.replays_after && context_.now() - *lacking_since_ > *office.outset.replays_after) {
    return reopen("the holders of lost slices have not returned");
  }
  if (stepping()) return;

  const Plan& plan = conductor ? *conductor->latest().plan : *office.clerk->settled_plan();
  const bool settling_in = context_.now() - office.opened < context_.repeat_every();  // Lets newcomers gather.
  office.winding_down |= !settling_in && (!knocking_.empty() || plan.parents.size() != office.roster.size());
  for (const auto& entry : departing_) {
    const ServerId id = entry.first;
    office.winding_down |=
        !settling_in && id != context_.self && plan.parents.contains(id) && can_spare(office.roster, id);
  }
  if (!office.winding_down) return;
  if (conductor) conductor->hold();
  const bool failed = office.clerk->charter().run().state() == pb::Run::FAILED;
  if (office.clerk->idle() && (!conductor || conductor->quiet() || failed)) reopen("servers come or go");
}

void Leader::review_stragglers() {
  const std::set<ServerId> slow =
      office_->stragglers.take(context_.now(), office_->conductor->observed(), office_->roster.size());
  const auto adaptive = static_cast<uint32_t>(BalanceMode::adaptive);
  if (slow.empty() || !stepping() || charter().run().balance_mode() != adaptive) return;
  context_.event("step taken from a straggler");
  office_->held_up = true;
  context_.workers.submit(
      Queue::plan, [planner = planner_, slow] { planner->slowed(slow); }, [] {});
  const auto first = participant(*slow.begin());
  reopen(fmt::format("{} turned very slow", slow.size() == 1 && first ? first->server().name() : "some servers"));
}

void Leader::overflow(ServerId server, uint64_t count) {
  context_.event("step given up for lack of memory");
  context_.workers.submit(
      Queue::plan, [planner = planner_] { planner->surprised(); }, [] {});
  const pb::Standing* standing = participant(server);
  reopen(fmt::format("{} would get {} particles, which is more than it has memory for",
                     standing ? standing->server().name() : "a server", count));
}

void Leader::tick(bool was_paused) {
  suspicions_.tick(charter().members().size());
  dark_labs_.tick(context_.now());
  if (ending_ || !office_->clerk) return;
  if (const auto& since = office_->broken_links.since(); since && context_.now() - *since > context_.patience / 2) {
    return reopen("some links are broken");
  }
  office_->registrar->tick();
  archivist_.tick();
  welcome();
  dismiss_departed();
  review_epoch();

  Conductor* conductor = office_->conductor.get();
  if (!conductor || ending_) return;
  review_own_speed();
  conductor->proceed();
  review_stragglers();
  if (!conductor->replaying()) lacking_since_.reset();
  if (was_paused) office_->opened = context_.now();
  const Instant progress = std::max(conductor->last_progress(), office_->opened);
  if (!conductor->quiet() && conductor->wants_more_steps() && context_.now() - progress > stall_limit_) {
    stall_limit_ *= 2;
    context_.event("stall");
    reopen("no step has been stored for a long time");
  }
}

}  // namespace driftwell
