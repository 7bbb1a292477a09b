#include "cluster/leader/campaign.h"

#include <spdlog/spdlog.h>

#include "cluster/leader/dark_labs.h"
#include "cluster/leader/holdings.h"
#include "cluster/leader/registrar.h"
#include "gravity/force_pass.h"
#include "store/wire.h"

namespace driftwell {
namespace {

constexpr const char* kAskForWord = "vouch for the disks with `driftwell trust-disks`";

constexpr int kMostPolls = 8;
// An address that a server gave this recently outranks the one in the charter.
constexpr Duration kFreshSighting = std::chrono::seconds(10);

Epoch epoch_after(Epoch epoch, uint64_t random) {
  return {((epoch.value >> kEpochRandomBits) + 1) << kEpochRandomBits | random >> (64 - kEpochRandomBits)};
}

bool names_a_leader(const pb::Answers& answers) {
  const auto follows_another = [](const pb::Standing& standing) { return standing.has_leader(); };
  return std::any_of(answers.servers().begin(), answers.servers().end(), follows_another);
}

}  // namespace

std::string refusal(const Context& context, const pb::Charter& charter, const pb::Standing& standing) {
  const pb::Server& server = standing.server();
  if (standing.physics() != known_answer()) {
    return fmt::format("its physics gives other bits than the pool's (it runs {}, and the leader {})",
                       server.software(), context.config.self.software());
  }
  const pb::Enrolment* member = find_member(charter, id_of(server));
  if (member && (member->server().name() != server.name() || member->server().lab() != server.lab())) {
    return fmt::format("its name is taken by {} of lab {}", member->server().name(), member->server().lab());
  }
  return context.config.admit ? context.config.admit(server, charter) : "";
}

pb::Poll::Question question_from(const Context& context, const Witness& witness, pb::Poll::Kind kind, Epoch epoch) {
  pb::Poll::Question question;
  question.set_kind(kind);
  *question.mutable_origin() = context.contact();
  question.set_epoch(epoch.value);
  question.set_patience_ms(context.patience_ms());
  question.set_charter_epoch(witness.charter()->epoch());
  question.set_charter_revision(witness.charter()->revision());
  question.set_run(witness.charter()->run().id());
  question.set_history_end(witness.history().end().value);
  return question;
}

Roster willing_servers(const Context& context, const pb::Charter& charter, const pb::Answers& answers) {
  Roster roster;
  for (const pb::Standing& standing : answers.servers()) {
    if (standing.willing() && refusal(context, charter, standing).empty()) roster[id_of(standing.server())] = standing;
  }
  return roster;
}

bool awaits_word(const Obstacle& obstacle) { return obstacle.why.ends_with(kAskForWord); }

Campaign::Campaign(Context& context, Witness& witness, Polls& polls, Brief brief, std::function<void(Outcome)> done)
    : context_(context),
      witness_(witness),
      polls_(polls),
      brief_(std::move(brief)),
      done_(std::move(done)),
      polls_left_(kMostPolls) {
  brief_.above = std::max(brief_.above, witness.promised());
  if (!brief_.incumbent) read_register();
  ask(brief_.incumbent || brief_.successor ? pb::Poll::ROLL_CALL : pb::Poll::SOUNDING);
}

// The last leader may have committed a step that it had no time to announce. Nobody has seen that step, so it is not
// waited for, but if it comes in time it need not be computed again.
void Campaign::read_register() {
  const uint64_t council = witness_.charter()->council().id();
  if (!context_.consensus.sitting(council)) return;
  context_.consensus.read(council, lifetime_.guard([this](Consensus::Outcome outcome, const Bytes& value) {
    if (outcome != Consensus::Outcome::done || !register_.ParseFromString(value)) register_.Clear();
  }));
}

PollTargets Campaign::targets() const {
  PollTargets targets;
  for (const pb::Enrolment& member : witness_.charter()->members()) {
    targets[id_of(member.server())].contact = contact_of(member.server());
  }
  for (const ServerId newcomer : brief_.newcomers) targets[newcomer];
  for (auto& [id, target] : targets) {
    target.doubtful = brief_.doubtful.contains(id);
    const auto sighting = context_.sightings.find(id);
    if (sighting == context_.sightings.end()) continue;
    target.incarnation = sighting->second.incarnation;
    target.sponsor = sighting->second.sponsor;
    if (target.contact.server() == 0 || context_.now() - sighting->second.at < kFreshSighting) {
      target.contact = sighting->second.contact;
    }
  }
  return targets;
}

void Campaign::ask(pb::Poll::Kind kind) {
  if (kind == pb::Poll::ROLL_CALL && (epoch_ == Epoch{} || epoch_ < brief_.above)) {
    epoch_ = epoch_after(brief_.above, context_.random());
  }
  pb::Poll::Question question = question_from(context_, witness_, kind, epoch_);
  question.set_sounded(!brief_.incumbent);
  question.set_gauges(std::exchange(brief_.gauges, false));
  question.set_waiting(brief_.obstacle.why);
  question.mutable_waiting_for()->Add(brief_.obstacle.servers.begin(), brief_.obstacle.servers.end());
  if (kind == pb::Poll::ROLL_CALL && witness_.charter()->has_run()) {
    question.add_steps(witness_.history().empty() ? 0 : witness_.history().newest().step());
    question.set_deep(deep_);
    if (deep_) {
      question.add_steps(0);
      for (const Step step : kept_steps(*witness_.charter())) question.add_steps(step.value);
    }
  }

  const PollTargets targets = this->targets();
  const bool along_rows = context_.is_large(targets.size());
  question.set_hasty(along_rows && std::exchange(hasty_, true));
  question.set_along_rows(along_rows);
  const auto done = lifetime_.guard([this, question](pb::Answers answers) { weigh(question, std::move(answers)); });
  if (along_rows) return polls_.ask_along_rows(question, targets, *witness_.charter(), done);

  const auto enough = [this, alive = lifetime_.token(), kind](const pb::Answers& answers) {
    if (alive.expired()) return true;
    const Roster present = willing_servers(context_, *witness_.charter(), answers);
    return has_quorum(present) && (kind == pb::Poll::SOUNDING || has_newest_step(present));
  };
  polls_.ask(question, targets, *brief_.relays, enough, done);
}

// Returns whether anything was news.
bool Campaign::learn(pb::Answers& answers) {
  const pb::Charter& known = *witness_.charter();
  const bool new_charter = edition(answers.charter()) > edition(known);
  const Step end = witness_.history().end();
  pb::Testimony news;
  if (!new_charter || answers.charter().run().id() == known.run().id()) {
    news.mutable_commits()->Swap(answers.mutable_commits());
    if (answers.has_floor()) news.set_floor(std::max(answers.floor(), witness_.floor().value_or(Step{}).value));
  }
  if (new_charter) news.mutable_charter()->Swap(answers.mutable_charter());
  witness_.learn(std::move(news));

  const auto& registered = register_.commits();
  if (register_.run() == witness_.charter()->run().id() && !registered.empty() &&
      Step{registered.begin()->step()} <= witness_.history().end()) {
    if (Step{registered.rbegin()->step()} >= witness_.history().end()) context_.event("commit found in the register");
    pb::Testimony late;
    *late.mutable_commits() = registered;
    witness_.learn(std::move(late));
  }
  return new_charter || witness_.history().end() != end;
}

bool Campaign::has_quorum(const Roster& present) const {
  const pb::Charter& charter = *witness_.charter();
  return present.contains(context_.self) && is_majority(charter, ids_of(present)) &&
         (brief_.trust_disks || knows_everything(charter, present));
}

bool Campaign::has_newest_step(const Roster& present) const {
  const pb::Run& run = witness_.charter()->run();
  const History& history = witness_.history();
  if (run.id() == 0 || (history.empty() && !run.model().empty())) return true;
  const auto whole = newest_whole_version(run, history, present);
  return whole && whole->version.step + 1 >= history.end();
}

// Those beneath a silent relay were not asked, and are probably well unless most of the pool is silent too.
void Campaign::note_doubts(const pb::Answers& answers, bool has_quorum) {
  if (has_quorum && !answers.silent_relays().empty()) {
    brief_.doubtful.insert(answers.silent_relays().begin(), answers.silent_relays().end());
  } else {
    brief_.doubtful.merge(ids_of(targets()));
  }
  for (const pb::Standing& standing : answers.servers()) brief_.doubtful.erase(id_of(standing.server()));
}

// While the leader's own lab is being cut off, its roll calls succeed for many seconds, each with fewer answers.
bool Campaign::yields_to_successor(const pb::Poll::Question& question, const pb::Answers& answers) {
  if (!brief_.incumbent || !question.hasty() || !answers.silent_relays().empty()) return false;
  const pb::Charter& charter = *witness_.charter();
  const Roster present = willing_servers(context_, charter, answers);
  if (!own_lab_is_fading(charter, context_.config.self.lab(), ids_of(present), brief_.doubtful)) return false;
  const auto merit = [&](const auto& entry) {
    return std::tuple(entry.second.server().lab() != context_.config.self.lab(), entry.second.caught_up(),
                      is_voter(charter.council(), entry.first));
  };
  const auto best =
      std::max_element(present.begin(), present.end(), [&](auto& a, auto& b) { return merit(a) < merit(b); });
  if (best == present.end() || !std::get<0>(merit(*best))) return false;
  spdlog::warn("This lab seems to be cut off, so {} is asked to lead", best->second.server().name());
  context_.event("leader named a successor");
  pb::Notice notice;
  notice.set_succession(epoch_.value);
  // The surest way is the one by which it has just answered: through its door into this row.
  for (const ServerId mate : row_with(rows_of(charter), context_.self))
    context_.notify_through(mate, best->first, notice);
  return true;
}

// Along rows, each server that has answered can ask others in the next poll.
bool Campaign::worth_another_try(const pb::Poll::Question& question, const pb::Answers& answers) {
  const bool grew = answers.servers_size() > most_answers_;
  most_answers_ = std::max(most_answers_, answers.servers_size());
  return question.along_rows() && (grew || question.hasty()) && !names_a_leader(answers);
}

// The others may have been a moment behind in missing the leader. The next sounding need not wait for the silent again.
void Campaign::sound_again_or_lose(const pb::Poll::Question& question, const pb::Answers& answers,
                                   const Roster& willing) {
  const size_t doubted = brief_.doubtful.size();
  note_doubts(answers, true);
  const bool waited = question.hasty() && brief_.doubtful.size() > doubted;
  waited && --polls_left_ > kMostPolls / 2 ? ask(pb::Poll::SOUNDING) : lose(answers, willing);
}

void Campaign::weigh(const pb::Poll::Question& question, pb::Answers answers) {
  const pb::Poll::Kind kind = question.kind();
  bool outbid = false;
  for (const pb::Standing& standing : answers.servers()) {
    context_.sight(standing);
    brief_.above = std::max(brief_.above, Epoch{standing.promised()});
    outbid |= Epoch{standing.promised()} > epoch_ && !standing.has_leader();
  }

  if (yields_to_successor(question, answers)) return finish({.yielded = true});

  // To learn a living leader's charter is to promise its epoch, which this server could then not join without a pause.
  if (kind == pb::Poll::SOUNDING && names_a_leader(answers)) {
    const Roster willing = willing_servers(context_, *witness_.charter(), answers);
    if (!has_quorum(willing)) return sound_again_or_lose(question, answers, willing);
  }

  // The witness may have been told of another run since the question was asked.
  if (question.run() != witness_.charter()->run().id()) {
    answers.clear_commits();
    answers.clear_floor();
  }
  const auto asked_edition = std::pair(question.charter_epoch(), question.charter_revision());
  const bool learned = learn(answers) || asked_edition != edition(*witness_.charter());
  Roster present = willing_servers(context_, *witness_.charter(), answers);

  const bool quorate = has_quorum(present);
  note_doubts(answers, quorate);
  if (--polls_left_ == 0) return lose(answers, present);
  if (!quorate) {
    hasty_ = false;
    const bool again = worth_another_try(question, answers) || learned || (outbid && kind == pb::Poll::ROLL_CALL);
    return again ? ask(kind) : lose(answers, present);
  }
  const bool missed_some = !answers.silent_relays().empty() && polls_left_ > kMostPolls / 2;
  if (kind == pb::Poll::SOUNDING || learned || outbid || missed_some) return ask(pb::Poll::ROLL_CALL);
  if (!has_newest_step(present) && (!std::exchange(deep_, true) || question.hasty())) {
    hasty_ = false;
    return ask(kind);
  }
  finish({.won = true, .epoch = epoch_, .present = std::move(present)});
}

void Campaign::lose(const pb::Answers& answers, const Roster& present) {
  Outcome outcome;
  for (const pb::Standing& standing : answers.servers()) {
    if (!standing.has_leader() || standing.leader().server() == context_.self) continue;
    if (context_.in_touch(outcome.follower)) break;
    outcome.leader = standing.leader();
    outcome.follower = id_of(standing.server());
  }
  const pb::Charter& charter = *witness_.charter();
  for (const pb::Enrolment& member : charter.members()) {
    if (!present.contains(id_of(member.server()))) outcome.obstacle.servers.push_back(member.server().name());
  }
  const size_t here = charter.members().size() - outcome.obstacle.servers.size();
  if (is_majority(charter, ids_of(present))) {
    context_.event("waited for servers after an outage");
    outcome.obstacle.why =
        fmt::format("{} of {} servers are back, too few to rule out that old disks hide a commit; wait for more, or {}",
                    here, charter.members().size(), kAskForWord);
  } else {
    context_.event("no majority");
    outcome.obstacle.why = fmt::format("no majority: {} of {} servers can take part", here, charter.members().size());
  }
  finish(std::move(outcome));
}

void Campaign::finish(Outcome outcome) { std::exchange(done_, {})(std::move(outcome)); }

}  // namespace driftwell
