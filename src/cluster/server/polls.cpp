#include "cluster/server/polls.h"

#include <algorithm>

#include "cluster/server/metadata_log.h"
#include "store/wire.h"

namespace driftwell {
namespace {

constexpr size_t kMaxAskings = 256;
constexpr int kAskingLife =
    6;  // In units of the suspicion timeout: the longest that a poll takes, even if a branch hangs.

void merge(pb::Answers& into, pb::Answers from) {
  for (pb::NodeStatus& server : *from.mutable_servers()) *into.add_servers() = std::move(server);
  if (config_version(from.config()) > config_version(into.config())) into.mutable_config()->Swap(from.mutable_config());
  const auto end = [](const pb::Answers& a) {
    return a.commits().empty() ? std::pair<uint64_t, uint64_t>()
                               : std::pair(a.commits().rbegin()->step() + 1, a.commits().rbegin()->epoch());
  };
  if (end(from) > end(into)) into.mutable_commits()->Swap(from.mutable_commits());
  into.mutable_silent_relays()->MergeFrom(from.silent_relays());
  if (from.has_floor()) into.set_floor(std::max(into.floor(), from.floor()));
}

// Here a bad answer can still be ignored. Whoever weighs the merged answers need not expect one.
void check_slices(const pb::Answers& answers) {
  for (const pb::NodeStatus& server : answers.servers()) {
    for (const pb::SliceInfo& slice : server.slices()) from_wire(slice);
  }
}

}  // namespace

Polls::Polls(Context& context, Responder responder) : context_(context), responder_(std::move(responder)) {}

void Polls::ask(const pb::Poll::Question& question, const PollTargets& targets, const Plan& relays,
                std::function<bool(const pb::Answers&)> enough, Reply done) {
  const uint64_t id = begin(question, targets, std::move(done));
  Asking& asking = askings_.at(id);
  asking.enough = std::move(enough);
  for (const bool suspected : {false, true}) {
    branch_out(id, asking, along_relays(targets, suspected, relays, context_.self), suspected);
  }
}

void Polls::ask_along_groups(pb::Poll::Question question, const PollTargets& targets, const pb::ClusterConfig& config,
                             Reply done) {
  question.set_along_groups(true);
  const uint64_t id = begin(question, targets, std::move(done));
  branch_out(id, askings_.at(id), along_groups(targets, groups_of(config), context_.self), false);
}

uint64_t Polls::begin(const pb::Poll::Question& question, const PollTargets& targets, Reply done) {
  const uint64_t id = context_.random();
  Asking& asking = askings_[id];
  asking.question = question;
  asking.expires = context_.now() + kAskingLife * context_.suspicion_timeout;
  asking.done = std::move(done);
  asking.own_answer_due = targets.contains(context_.self);
  context_.clock.after({}, [this, id] { answer_for_self(id, true); });
  return id;
}

bool Polls::Asking::complete() const {
  const auto is_suspected = [](const auto& entry) { return entry.second.suspected; };
  return !own_answer_due && std::all_of(branches.begin(), branches.end(), is_suspected) &&
         (branches.empty() || !enough || enough(answers));
}

void Polls::answer_for_self(uint64_t id, bool vouched) {
  const auto found = askings_.find(id);
  if (found == askings_.end() || !found->second.own_answer_due) return conclude(id);
  responder_(pb::Poll::Question(found->second.question), vouched, [this, id](pb::Answers own) {
    const auto asking = askings_.find(id);
    if (asking == askings_.end() || !asking->second.own_answer_due) return;
    asking->second.own_answer_due = false;
    merge(asking->second.answers, std::move(own));
    conclude(id);
  });
}

void Polls::branch_out(uint64_t id, Asking& asking, std::span<const pb::Poll::Target> forest, bool suspected) {
  while (!forest.empty()) {
    const size_t size = std::min<size_t>(forest[0].descendants() + size_t{1}, forest.size());
    context_.meet(forest[0].contact());
    Branch& branch = asking.branches[forest[0].contact().server()];
    branch = {.targets = {forest.begin(), forest.begin() + size},
              .suspected = suspected || (asking.question.fast() && forest[0].suspected()),
              .heard = context_.now()};
    repeat(id, asking, branch);
    forest = forest.subspan(size);
  }
}

void Polls::repeat(uint64_t id, const Asking& asking, Branch& branch) {
  pb::Datagram datagram;
  pb::Poll& poll = *datagram.mutable_poll();
  poll.set_id(id);
  if (!branch.has_question) {
    *poll.mutable_question() = asking.question;
    *poll.mutable_asker() = context_.contact();
    poll.mutable_targets()->Add(branch.targets.begin(), branch.targets.end());
  }
  branch.asked = context_.now();
  context_.notify(branch.targets[0].contact().server(), datagram);
}

void Polls::receive(ServerId from, const pb::Poll& poll) {
  if (poll.asker().server() == from) context_.meet(poll.asker());
  const uint64_t id = poll.id();
  if (const auto known = askings_.find(id); known != askings_.end()) {
    Asking& asking = known->second;
    if (asking.asker == 0) return;
    asking.asker = from;  // The first asker may have died.
    return asking.complete() ? answer(from, id, pb::Answers::COMPLETE, asking.answers)
                             : answer(from, id, pb::Answers::WORKING);
  }
  if (!poll.has_question()) return answer(from, id, pb::Answers::UNKNOWN);
  if (poll.targets().empty() || poll.targets(0).contact().server() != context_.self) {
    throw DataError("a poll came to the wrong server");
  }
  if (askings_.size() >= kMaxAskings) return;

  context_.meet(poll.question().origin());
  Asking& asking = askings_[id];
  asking.question = poll.question();
  asking.asker = from;
  asking.own_answer_due = true;
  asking.expires = context_.now() + kAskingLife * suspicion_timeout(asking);
  answer(from, id, pb::Answers::WORKING);
  branch_out(id, asking, Forest(poll.targets().begin() + 1, poll.targets().end()), false);
  answer_for_self(id, poll.targets(0).incarnation() == context_.incarnation);
}

void Polls::receive(ServerId from, pb::Answers answers) {
  const uint64_t id = answers.id();
  note_late_answer(from, id);
  const auto asking = askings_.find(id);
  if (asking == askings_.end()) return;
  const auto branch = asking->second.branches.find(from);
  if (branch == asking->second.branches.end()) return;

  if (answers.state() == pb::Answers::COMPLETE) {
    check_slices(answers);
    asking->second.branches.erase(branch);
    merge(asking->second.answers, std::move(answers));
    conclude(id);
  } else {
    branch->second.has_question = answers.state() == pb::Answers::WORKING;
    branch->second.heard = context_.now();
  }
}

// Going around a relay that is only slow means calling all of its branches, which makes everyone slower still. Only
// more suspicion timeout ends that circle.
void Polls::note_late_answer(ServerId from, uint64_t id) {
  const auto found = given_up_.find(from);
  if (found == given_up_.end() || found->second != id) return;
  given_up_.erase(found);
  if (++late_answers_ < kPollFanOut) return;
  context_.suspicion_timeout =
      std::min(2 * context_.suspicion_timeout, kMaxSuspicionTimeout * context_.options.timing.suspicion);
  late_answers_ = 0;
  given_up_.clear();
}

void Polls::conclude(uint64_t id) {
  const auto found = askings_.find(id);
  if (found == askings_.end() || !found->second.complete()) return;
  const Asking& asking = found->second;
  if (asking.asker != 0) return answer(asking.asker, id, pb::Answers::COMPLETE, asking.answers);
  Asking finished = std::move(askings_.extract(found).mapped());
  finished.done(std::move(finished.answers));
}

void Polls::answer(ServerId to, uint64_t id, pb::Answers::State state, const pb::Answers& answers) {
  pb::Datagram datagram;
  *datagram.mutable_answers() = answers;
  datagram.mutable_answers()->set_id(id);
  datagram.mutable_answers()->set_state(state);
  context_.notify(to, datagram);
}

Duration Polls::suspicion_timeout(const Asking& asking) const {
  const Duration least = context_.options.timing.suspicion;
  return std::clamp<Duration>(std::chrono::milliseconds(asking.question.suspicion_timeout_ms()), least,
                              kMaxSuspicionTimeout * least);
}

bool Polls::chase(uint64_t id, Asking& asking) {
  const Instant now = context_.now();
  std::vector<Branch> silent;
  std::erase_if(asking.branches, [&](const auto& entry) {
    const bool in_haste = asking.question.fast() && context_.routes.is_warm(entry.first);
    const Duration allowed = in_haste ? context_.options.timing.suspicion : suspicion_timeout(asking);
    if (now - entry.second.heard <= allowed * 2 / 3) return false;
    silent.push_back(entry.second);
    if (asking.asker == 0 && !in_haste && asking.question.kind() == pb::Poll::PRE_VOTE) given_up_[entry.first] = id;
    return true;
  });
  for (auto& entry : asking.branches) {
    if (now - entry.second.asked >= context_.repeat_every() / 2) repeat(id, asking, entry.second);
  }
  for (const Branch& branch : silent) {
    if (branch.targets.size() == 1) continue;
    context_.event("poll routed around a silent relay");
    if (asking.question.along_groups()) {
      asking.answers.add_silent_relays(branch.targets[0].contact().server());
      continue;
    }
    branch_out(id, asking, std::span(branch.targets).subspan(1), branch.suspected);
  }
  return !silent.empty();
}

void Polls::tick() {
  std::vector<uint64_t> changed;
  for (auto entry = askings_.begin(); entry != askings_.end();) {
    Asking& asking = entry->second;
    if (context_.now() < asking.expires) {
      if (chase(entry->first, asking)) changed.push_back(entry->first);
    } else if (asking.asker == 0) {
      asking.branches.clear();
      asking.own_answer_due = false;
      changed.push_back(entry->first);
    } else {
      entry = askings_.erase(entry);
      continue;
    }
    ++entry;
  }
  for (const uint64_t id : changed) conclude(id);
}

}  // namespace driftwell
