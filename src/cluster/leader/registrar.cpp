#include "cluster/leader/registrar.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace driftwell {
namespace {

// In units of the patience: how long a new council gets to form. Each that fails adds as much again for the next.
constexpr int kFormingCouncil = 3;
constexpr int kLongestForming = 12;
constexpr int kFoundingsBeforeAlert = 4;

}  // namespace

bool is_voter(const pb::Council& council, ServerId server) {
  const auto& voters = council.voters();
  return std::any_of(voters.begin(), voters.end(), [&](const auto& voter) { return voter.server() == server; });
}

std::vector<Council> seats_of(const pb::Charter& charter, ServerId server, uint64_t incarnation) {
  std::vector<Council> seats;
  for (const pb::Council* wire : {&charter.council(), &charter.next_council()}) {
    Council council{wire->id(), wire->slot() % 2};
    bool seated = false;
    for (const pb::Council::Voter& voter : wire->voters()) {
      seated |= voter.server() == server && voter.incarnation() == incarnation;
      council.voters.push_back({voter.server(), voter.address()});
    }
    if (seated) seats.push_back(std::move(council));
  }
  return seats;
}

Registrar::Registrar(Context& context, Clerk& clerk, const Roster& roster, Epoch epoch,
                     std::function<bool(ServerId)> shunned, Task fenced)
    : context_(context),
      clerk_(clerk),
      roster_(roster),
      epoch_(epoch),
      shunned_(std::move(shunned)),
      fenced_(std::move(fenced)),
      founded_(context.now()) {
  last_written_.set_run(clerk.charter().run().id());
  keep_council();
}

void Registrar::commit(StoredStep step) {
  queue_.push_back(std::move(step));
  write();
}

void Registrar::voter_died(ServerId server, uint64_t council) {
  if (dead_voters_.insert({council, server}).second) keep_council();
}

void Registrar::tick() {
  if (context_.now() >= next_review_) keep_council();
  try_next_council();
  write();
}

size_t Registrar::live_voters(const pb::Council& council) const {
  return std::count_if(council.voters().begin(), council.voters().end(), [&](const pb::Council::Voter& voter) {
    const auto present = roster_.find(voter.server());
    return present != roster_.end() && present->second.incarnation() == voter.incarnation() &&
           !dead_voters_.contains({council.id(), voter.server()});
  });
}

bool Registrar::usable(const pb::Council& council) const {
  const auto is_me = [&](const pb::Council::Voter& voter) {
    return voter.server() == context_.self && voter.incarnation() == context_.incarnation;
  };
  return std::any_of(council.voters().begin(), council.voters().end(), is_me) &&
         !dead_voters_.contains({council.id(), context_.self}) &&
         2 * live_voters(council) > static_cast<size_t>(council.voters_size());
}

// The leader, then others from as many labs and machines as can be: five if there are that many labs, else three.
std::vector<ServerId> Registrar::choose_voters() const {
  std::vector<ServerId> candidates{context_.self};
  for (const bool seated : {true, false}) {
    for (const auto& entry : roster_) {
      const ServerId id = entry.first;
      // A voter takes its seat on a decree, and a newcomer gets none until a step with it has been committed.
      if (id != context_.self && !shunned_(id) && clerk_.reaches(id) &&
          is_voter(clerk_.charter().council(), id) == seated) {
        candidates.push_back(id);
      }
    }
  }
  // Nothing tells which voter or which link made a council fail, so all its seats go to others if there are any.
  const auto failures = [&](ServerId id) { return failures_.contains(id) ? failures_.at(id) : 0; };
  std::stable_sort(candidates.begin() + 1, candidates.end(), [&](auto a, auto b) { return failures(a) < failures(b); });
  std::vector<ServerId> voters;
  std::set<std::string> labs;
  std::set<std::string> machines;
  const auto seat = [&](size_t most, auto suits) {
    for (const ServerId id : candidates) {
      const pb::Server& server = roster_.at(id).server();
      if (voters.size() >= most || std::count(voters.begin(), voters.end(), id) > 0 || !suits(server)) continue;
      voters.push_back(id);
      labs.insert(server.lab());
      machines.insert(server.machine());
    }
  };
  seat(5,
       [&](const pb::Server& server) { return !labs.contains(server.lab()) && !machines.contains(server.machine()); });
  if (voters.size() == 4) voters.pop_back();
  seat(3, [&](const pb::Server& server) { return !machines.contains(server.machine()); });
  return voters;
}

void Registrar::keep_council() {
  const Instant now = context_.now();
  next_review_ = now + context_.config.timing.suspicion / 2;
  const pb::Charter& charter = clerk_.charter();
  if (!charter.has_run()) return;
  if (charter.has_next_council()) {
    const int rest = usable(charter.next_council()) ? kFormingCouncil * (failed_foundings_ + 1) : failed_foundings_;
    if (now - founded_ < std::min(rest, kLongestForming) * context_.patience) return;
    distrust(charter.next_council());
    if (++failed_foundings_ == kFoundingsBeforeAlert) {
      clerk_.alert(
          fmt::format("{} councils in a row did not form, so steps may not commit; check etcd and its two ports, "
                      "first on the leader, {}, with `driftwell doctor`",
                      failed_foundings_, context_.config.self.name()));
    }
  } else {
    const pb::Council& council = charter.council();
    // That is time for etcd to hold an election. If it ends later, the new council has cost no step.
    const bool failing =
        failing_since_ && now - *failing_since_ > context_.patience + context_.config.timing.suspicion / 2;
    const auto is_shunned = [&](const pb::Council::Voter& voter) {
      return voter.server() != context_.self && roster_.contains(voter.server()) && shunned_(voter.server());
    };
    const bool has_shunned = std::any_of(council.voters().begin(), council.voters().end(), is_shunned);
    if (usable(council) && !failing && !has_shunned && live_voters(council) >= choose_voters().size()) return;
    if (failing) distrust(council);
  }
  found_council();
}

void Registrar::distrust(const pb::Council& council) {
  for (const pb::Council::Voter& voter : council.voters()) ++failures_[voter.server()];
}

void Registrar::found_council() {
  const pb::Charter& charter = clerk_.charter();
  pb::Council next;
  next.set_id(context_.random() | 1);
  next.set_slot(charter.has_council() ? 1 - charter.council().slot() % 2 : 0);
  for (const ServerId id : choose_voters()) {
    pb::Council::Voter& voter = *next.add_voters();
    voter.set_server(id);
    voter.set_incarnation(roster_.at(id).incarnation());
    voter.set_address(roster_.at(id).server().address());
  }
  spdlog::info("Founding a council of {} voters", next.voters_size());
  context_.event("council founded");
  *clerk_.amend().mutable_next_council() = std::move(next);
  founded_ = context_.now();
}

void Registrar::try_next_council() {
  const uint64_t next = clerk_.charter().next_council().id();
  if (trying_next_ || !clerk_.charter().has_next_council() || !context_.consensus.sitting(next)) return;
  trying_next_ = true;
  context_.consensus.write(next, epoch_, last_written_.SerializeAsString(),
                           lifetime_.guard([this, next](Consensus::Outcome outcome) {
                             trying_next_ = false;
                             if (outcome == Consensus::Outcome::fenced) return fenced_();
                             if (outcome != Consensus::Outcome::done) return;
                             if (clerk_.charter().next_council().id() != next) return;
                             pb::Charter& charter = clerk_.amend();
                             *charter.mutable_council() = charter.next_council();
                             charter.clear_next_council();
                             failing_since_.reset();
                             failed_foundings_ = 0;
                             write();
                           }));
}

void Registrar::write() {
  if (writing_) return;
  for (; !queue_.empty() && !queue_.front().commit; queue_.pop_front()) clerk_.record(std::move(queue_.front()));
  const uint64_t council = clerk_.charter().council().id();
  if (queue_.empty() || !usable(clerk_.charter().council())) return;

  last_written_.clear_commits();
  for (const StoredStep& step : queue_) *last_written_.add_commits() = *step.commit;
  writing_ = true;
  context_.consensus.write(council, epoch_, last_written_.SerializeAsString(),
                           lifetime_.guard([this, count = queue_.size()](Consensus::Outcome outcome) {
                             writing_ = false;
                             if (outcome == Consensus::Outcome::fenced) return fenced_();
                             if (outcome == Consensus::Outcome::unavailable) {
                               context_.event("register unavailable");
                               failing_since_ = failing_since_.value_or(context_.now());
                               return;  // The next tick tries again.
                             }
                             failing_since_.reset();
                             for (size_t i = 0; i < count; ++i, queue_.pop_front())
                               clerk_.record(std::move(queue_.front()));
                             write();
                           }));
}

}  // namespace driftwell
