// The leader's handling of servers that come and go.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/leader/leader.h"
#include "cluster/server/keeper.h"

namespace driftwell {

const pb::Charter& Leader::charter() const {
  return office_ && office_->clerk ? office_->clerk->charter() : *parts_.witness.charter();
}

bool Leader::shunned(ServerId server) const {
  const auto& members = charter().members();
  const auto is_barred = [&](const pb::Enrolment& m) { return !m.barred().empty() && id_of(m.server()) == server; };
  return departing_.contains(server) || std::any_of(members.begin(), members.end(), is_barred);
}

// Voters are the first to stand for election, and every round of a step waits for the leader.
bool Leader::unfit_to_vote(ServerId server) const {
  return shunned(server) || (office_->conductor && office_->conductor->latest().very_slow.contains(server));
}

// Its own account must agree with the balancer's, to which a leader's other duties look like slowness. By now it may
// have no work left to judge itself by, so it gauges its share of a core.
void Leader::review_own_speed() {
  if (!stepping() || context_.now() < next_gauge_ || !office_->conductor->latest().very_slow.contains(context_.self)) {
    return;
  }
  next_gauge_ = context_.now() + kGaugeRest * context_.patience;
  context_.workers.gauge(kGaugeSpan, office_->lifetime.guard([this, began = context_.now()](double share) {
    context_.pacer.gauged(share, context_.now() - began);
    if (ending_ || !context_.pacer.has_slowed()) return;
    spdlog::warn("This server has turned very slow, and lets another lead");
    context_.event("slow leader stepped down");
    resign({}, true);
  }));
}

bool Leader::benched(ServerId server) const { return suspicions_.benched(server) || dark_labs_.contains(server); }

void Leader::review_labs(const Roster& present) {
  DarkLabs::Losses losses{.out_of_touch = std::exchange(out_of_touch_, {})};
  if (!context_.is_large(charter().members().size())) return;
  for (const auto& entry : last_plan_->parents) {
    // The very slow are often late for a roll call.
    if (!present.contains(entry.first) && !very_slow_.contains(entry.first)) losses.missing.insert(entry.first);
  }
  if (const auto lab = dark_labs_.review(charter(), *last_plan_, losses, context_.now())) {
    spdlog::warn("Lab {} seems to be cut off, and is left out until all of it is heard again", *lab);
    context_.event("lab went dark");
    for (const ServerId id : losses.out_of_touch) suspicions_.pardon(id);
  }
}

// Null unless the epoch depends on this server.
const pb::Standing* Leader::participant(ServerId server) const {
  if (const auto found = office_->roster.find(server); found != office_->roster.end()) return &found->second;
  const auto released = office_->released.find(server);
  if (released == office_->released.end()) return nullptr;
  const std::optional<Version>& settled = office_->clerk->settled_version();
  return settled && settled->step > released->second.second ? nullptr : &released->second.first;
}

Crew Leader::crew() const {
  Crew crew{.leader = context_.self, .copies = copies_of(charter().run())};
  std::set<std::string> machines;
  std::set<ServerId> barred;
  for (const pb::Enrolment& member : charter().members()) {
    if (!member.barred().empty()) barred.insert(id_of(member.server()));
  }
  const std::map<ServerId, uint64_t> memory = usable_memory(office_->roster);
  for (const auto& [id, standing] : office_->roster) {
    const pb::Server& server = standing.server();
    crew.servers.push_back({id, server.lab(), server.machine(), std::max(server.threads(), 1U), memory.at(id),
                            server.disk_bytes(), is_voter(charter().council(), id),
                            departing_.contains(id) || barred.contains(id), standing.force_speed()});
    if (!crew.servers.back().draining) machines.insert(server.machine());
  }
  // Otherwise a departing server would be kept for ever, for the sake of a third copy.
  crew.copies = std::clamp<uint32_t>(machines.size(), 2, crew.copies);
  return crew;
}

// Whether the rest are a majority, and on two machines if there is a run.
bool Leader::can_spare(const Roster& roster, ServerId server) const {
  std::set<ServerId> rest;
  std::set<std::string> machines;
  for (const auto& [id, standing] : roster) {
    if (id == server) continue;
    rest.insert(id);
    machines.insert(standing.server().machine());
  }
  return is_majority(charter(), rest) && (machines.size() >= 2 || !charter().has_run());
}

// A departing server leaves the crew once it has held nothing for a step, and has no vote.
Crew Leader::next_crew(const Plan& current) {
  for (const auto& entry : departing_) {
    const ServerId id = entry.first;
    const auto is_held = [&](const SlicePlan& slice) { return holds(slice, id); };
    const bool relieved = std::none_of(current.slices.begin(), current.slices.end(), is_held) &&
                          !is_voter(charter().council(), id) && !is_voter(charter().next_council(), id);
    if (relieved && id != context_.self && office_->roster.contains(id) && can_spare(office_->roster, id) &&
        office_->clerk->has_briefed(id)) {
      office_->released[id] = {std::move(office_->roster.extract(id).mapped()), office_->conductor->planned()};
    }
  }
  return crew();
}

void Leader::take(ServerId from, const pb::Hello& hello) {
  const pb::Standing& standing = hello.standing();
  if (const std::string why = refusal(context_, charter(), standing); !why.empty()) {
    context_.event("server refused");
    return dismiss(from, standing.incarnation(), true, why);
  }
  if (const auto gone = dismissed_.find(from); gone != dismissed_.end()) {
    if (gone->second.incarnation == standing.incarnation()) return dismiss(from, gone->second);  // It has not heard.
    dismissed_.erase(gone);
  }
  highest_promise_ = std::max(highest_promise_, Epoch{standing.promised()});
  suspicions_.sighted(from, standing.incarnation());
  dark_labs_.heard(from, context_.now());

  pb::Notice notice;
  *notice.mutable_redirect()->mutable_leader() = context_.contact();
  notice.mutable_redirect()->set_epoch(epoch_.value);
  const pb::Charter& told = *parts_.witness.charter();
  if (!standing.unfit().empty() && !ending_ && office_->clerk && office_->clerk->idle() && stepping()) {
    if (const auto& version = office_->clerk->settled_version()) {
      *notice.mutable_redirect()->mutable_retention() =
          to_wire(Retention{*version, parts_.witness.floor().value_or(Step{}), kept_steps(told), told.incoming_run()});
    }
  }
  if (hello.sponsor() == 0 || notice.redirect().has_retention()) context_.notify(from, notice);

  if (standing.unfit().empty()) {
    unfit_.erase(from);
  } else if (std::exchange(unfit_[from], standing.unfit()).empty()) {
    spdlog::warn("{} gives up its work: {}", standing.server().name(), standing.unfit());
  }
  const auto departure = departing_.find(from);
  if (departure != departing_.end() && departure->second.incarnation != standing.incarnation()) {
    departure->second.incarnation = standing.incarnation();
    if (!departure->second.for_good) departing_.erase(departure);
  }

  if (!ending_ && participant(from)) {
    const bool restarted = participant(from)->incarnation() != standing.incarnation();
    const Epoch promised{standing.promised()};
    if (restarted || promised > epoch_ || (promised == epoch_ && hello.orphaned() && !office_->broken_links.since())) {
      reopen(fmt::format("{} has dropped out", standing.server().name()));
    }
  } else if (standing.unfit().empty() && !benched(from) && !departing_.contains(from)) {
    knocking_.insert(from);
  }
}

// Takes servers into the running epoch, with a roll call of their own. The next plan gives them a place.
void Leader::welcome() {
  Office& office = *office_;
  std::erase_if(knocking_, [&](ServerId id) { return office.roster.contains(id); });
  if (office.welcoming || knocking_.empty() || !stepping()) return;
  for (const ServerId id : knocking_) office.winding_down |= office.seen.contains(id);  // Its links are used up.
  if (office.winding_down) return;

  office.welcoming = true;
  const pb::Poll::Question question = question_from(context_, parts_.witness, pb::Poll::ROLL_CALL, epoch_);
  const auto done =
      office.lifetime.guard([this, asked = knocking_](const pb::Answers& answers) { take_in(asked, answers); });
  PollTargets targets;
  for (const ServerId id : knocking_) {
    const Sighting& sighting = context_.sightings.at(id);
    targets[id] = {.contact = sighting.contact, .sponsor = sighting.sponsor};
  }
  if (!context_.is_large(charter().members().size() + knocking_.size())) {
    return parts_.polls.ask(question, targets, {}, nullptr, done);
  }
  // These only pass the question on. They have answered it before.
  std::vector<ServerId> helpers = row_with(rows_of(charter()), context_.self);
  for (const auto& entry : targets) helpers.push_back(entry.second.sponsor);
  for (const ServerId id : helpers) {
    if (id != context_.self && office.roster.contains(id)) targets[id].contact = contact_of(office.roster.at(id));
  }
  parts_.polls.ask_along_rows(question, targets, charter(), done);
}

void Leader::take_in(const std::set<ServerId>& asked, const pb::Answers& answers) {
  Office& office = *office_;
  office.welcoming = false;
  for (const ServerId id : asked) knocking_.erase(id);
  for (const pb::Standing& standing : answers.servers()) {
    // It has promised this epoch or a later one before, so only a new epoch can take it.
    if (standing.willing() || Epoch{standing.promised()} < epoch_) continue;
    highest_promise_ = std::max(highest_promise_, Epoch{standing.promised()});
    knocking_.insert(id_of(standing.server()));
    office.winding_down = true;
  }
  for (auto& [id, standing] : willing_servers(context_, charter(), answers)) {
    if (!asked.contains(id) || !office.seen.insert(id).second) continue;
    spdlog::info("{} joins the running epoch", standing.server().name());
    context_.event("server joined without a pause");
    office.roster[id] = std::move(standing);
  }
}

void Leader::dismiss_departed() {
  Office& office = *office_;
  const Plan* plan = office.clerk->settled_plan();
  // Its copies are not needed once a step has been stored without it.
  if (ending_ || !plan || (charter().has_run() && office.conductor && !office.clerk->settled_version())) return;
  if (departing_.contains(context_.self)) return hand_over();

  std::erase_if(departing_, [&](const auto& entry) {
    const ServerId id = entry.first;
    const Departure& departure = entry.second;
    if (participant(id) || plan->parents.contains(id)) return false;
    if (departure.for_good && find_member(*parts_.witness.charter(), id)) {
      office.clerk->strike(id);
      return false;
    }
    if (!office.clerk->idle() && departure.for_good) return false;
    context_.event("server dismissed");
    dismiss(id, dismissed_[id] = departure);
    return true;
  });
  for (const auto& entry : std::map(requests_)) {
    if (entry.second.command().has_drain() || entry.second.command().has_remove()) confirm(entry.second);
  }
}

// A departing leader gives its slices away like any server. Then it lets the steps under way settle, and steps down.
void Leader::hand_over() {
  Office& office = *office_;
  if (Conductor* conductor = office.conductor.get()) {
    const std::vector<SlicePlan>& slices = conductor->latest().plan->slices;
    const auto is_mine = [&](const SlicePlan& slice) { return holds(slice, context_.self); };
    if (stepping() && std::any_of(slices.begin(), slices.end(), is_mine)) return;
    conductor->hold();
    if (!conductor->quiet()) return;
  }
  if (!office.clerk->idle()) return;
  context_.event("leader handed over");
  resign({}, true);
}

void Leader::dismiss(ServerId server, const Departure& departure) {
  dismiss(server, departure.incarnation, false, departure.for_good ? "it was removed" : "its work is handed over");
}

void Leader::dismiss(ServerId server, uint64_t incarnation, bool refused, const std::string& why) {
  pb::Notice notice;
  notice.mutable_dismissal()->set_incarnation(incarnation);
  notice.mutable_dismissal()->set_refused(refused);
  notice.mutable_dismissal()->set_why(why);
  context_.notify(server, notice);
}

void Leader::take(pb::Audit audit) {
  if (ending_ || !office_->conductor) return;
  const Roster& roster = office_->roster;
  if (!roster.contains(audit.subject()) || !roster.contains(audit.auditor())) return;
  if (shunned(audit.subject()) || shunned(audit.auditor())) return;
  const auto server = [&](ServerId id) -> const pb::Server& { return roster.at(id).server(); };

  if (audit.stage() == pb::Audit::DISPUTED) {
    const auto merit = [&](ServerId id) {
      if (id == audit.subject() || id == audit.auditor() || shunned(id)) return 0;
      return 1 + (server(id).lab() != server(audit.subject()).lab()) +
             (server(id).lab() != server(audit.auditor()).lab());
    };
    const auto less_fit = [&](const auto& a, const auto& b) { return merit(a.first) < merit(b.first); };
    const ServerId third = std::max_element(roster.begin(), roster.end(), less_fit)->first;
    if (merit(third) == 0) {
      return office_->clerk->alert(
          fmt::format("{} and {} disagree on forces of step {}, and no third server can decide",
                      server(audit.subject()).name(), server(audit.auditor()).name(), audit.step()));
    }
    pb::Notice notice;
    *notice.mutable_audit() = std::move(audit);
    notice.mutable_audit()->set_stage(pb::Audit::APPEAL);
    return context_.notify(third, notice, Lane::chores);
  }

  const bool subject_wrong = audit.stage() == pb::Audit::REJECTED;
  const ServerId faulty = subject_wrong ? audit.subject() : audit.auditor();
  pb::Enrolment* member = find_member(office_->clerk->amend(), faulty);
  if (!member) return;
  context_.event("server barred");
  member->set_barred(fmt::format("it computed wrong forces for step {}", audit.step()));
  office_->clerk->alert(fmt::format(
      "{} is put out of work: {}, as two other servers agree. Steps {} to {} are in doubt", server(faulty).name(),
      member->barred(), subject_wrong && audit.has_last_sound() ? audit.last_sound() + 1 : 1,
      office_->conductor->planned().value + 1));
}

}  // namespace driftwell
