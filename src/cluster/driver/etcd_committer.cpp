#include "cluster/driver/etcd_committer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace driftwell {
namespace {

// In units of the suspicion timeout: how long a new etcd cluster gets to form. Each that fails adds as much again for
// the next.
constexpr int kFormingEtcdCluster = 3;
constexpr int kLongestForming = 12;
constexpr int kFoundingsBeforeAlert = 4;

}  // namespace

bool is_voter(const pb::EtcdCluster& etcd_cluster, ServerId server) {
  const auto& voters = etcd_cluster.voters();
  return std::any_of(voters.begin(), voters.end(), [&](const auto& voter) { return voter.server() == server; });
}

std::vector<EtcdCluster> seats_of(const pb::ClusterConfig& config, ServerId server, uint64_t incarnation) {
  std::vector<EtcdCluster> seats;
  for (const pb::EtcdCluster* wire : {&config.etcd_cluster(), &config.next_etcd_cluster()}) {
    EtcdCluster etcd_cluster{wire->id(), wire->slot() % 2};
    bool seated = false;
    for (const pb::EtcdCluster::Voter& voter : wire->voters()) {
      seated |= voter.server() == server && voter.incarnation() == incarnation;
      etcd_cluster.voters.push_back({voter.server(), voter.address()});
    }
    if (seated) seats.push_back(std::move(etcd_cluster));
  }
  return seats;
}

EtcdCommitter::EtcdCommitter(Context& context, LogReplicator& replicator, const Participants& participants, Epoch epoch,
                             std::function<bool(ServerId)> shunned)
    : context_(context),
      replicator_(replicator),
      participants_(participants),
      epoch_(epoch),
      shunned_(std::move(shunned)),
      founded_(context.now()) {
  keep_etcd_cluster();
}

void EtcdCommitter::commit(StoredStep step) {
  queue_.push_back(std::move(step));
  write();
}

void EtcdCommitter::voter_died(ServerId server, uint64_t etcd_cluster) {
  if (!dead_voters_.insert({etcd_cluster, server}).second) return;
  ++failures_[server];
  keep_etcd_cluster();
}

bool EtcdCommitter::has_lost_own_voter() const {
  const pb::ClusterConfig& config = replicator_.config();
  return dead_voters_.contains({config.etcd_cluster().id(), context_.self}) ||
         dead_voters_.contains({config.next_etcd_cluster().id(), context_.self});
}

bool EtcdCommitter::own_etcd_fails() const {
  return failed_foundings_ > 1 && dead_voters_.contains({replicator_.config().next_etcd_cluster().id(), context_.self});
}

void EtcdCommitter::tick() {
  if (context_.now() >= next_review_) keep_etcd_cluster();
  try_next_etcd_cluster();
  write();
}

size_t EtcdCommitter::live_voters(const pb::EtcdCluster& etcd_cluster) const {
  return std::count_if(
      etcd_cluster.voters().begin(), etcd_cluster.voters().end(), [&](const pb::EtcdCluster::Voter& voter) {
        const auto present = participants_.find(voter.server());
        return present != participants_.end() && present->second.incarnation() == voter.incarnation() &&
               !dead_voters_.contains({etcd_cluster.id(), voter.server()});
      });
}

bool EtcdCommitter::usable(const pb::EtcdCluster& etcd_cluster) const {
  const auto is_me = [&](const pb::EtcdCluster::Voter& voter) {
    return voter.server() == context_.self && voter.incarnation() == context_.incarnation;
  };
  return std::any_of(etcd_cluster.voters().begin(), etcd_cluster.voters().end(), is_me) &&
         !dead_voters_.contains({etcd_cluster.id(), context_.self}) &&
         2 * live_voters(etcd_cluster) > static_cast<size_t>(etcd_cluster.voters_size());
}

// The leader, then others from as many labs and machines as can be: five if there are that many labs, else three.
std::vector<ServerId> EtcdCommitter::choose_voters() const {
  std::vector<ServerId> candidates{context_.self};
  for (const bool seated : {true, false}) {
    for (const auto& entry : participants_) {
      const ServerId id = entry.first;
      // A voter takes its seat on an append, and a newcomer gets none until a step with it has been committed.
      if (id != context_.self && !shunned_(id) && replicator_.reaches(id) &&
          is_voter(replicator_.config().etcd_cluster(), id) == seated) {
        candidates.push_back(id);
      }
    }
  }
  // Nothing tells which voter or which link made an etcd cluster fail, so all its seats go to others if there are any.
  const auto failures = [&](ServerId id) { return failures_.contains(id) ? failures_.at(id) : 0; };
  // Voters are the first to stand for election, so fast servers are preferred.
  const auto drawback = [&](ServerId id) { return std::pair(failures(id), !has_whole_core(participants_.at(id))); };
  std::stable_sort(candidates.begin() + 1, candidates.end(), [&](auto a, auto b) { return drawback(a) < drawback(b); });
  std::vector<ServerId> voters;
  std::set<std::string> labs;
  std::set<std::string> machines;
  const auto seat = [&](size_t most, auto suits) {
    for (const ServerId id : candidates) {
      const pb::Server& server = participants_.at(id).server();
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

void EtcdCommitter::keep_etcd_cluster() {
  const Instant now = context_.now();
  next_review_ = now + context_.options.timing.suspicion / 2;
  const pb::ClusterConfig& config = replicator_.config();
  if (config.runs().empty()) return;
  if (config.has_next_etcd_cluster()) {
    const int rest =
        usable(config.next_etcd_cluster()) ? kFormingEtcdCluster * (failed_foundings_ + 1) : failed_foundings_;
    if (now - founded_ < std::min(rest, kLongestForming) * context_.suspicion_timeout) return;
    distrust(config.next_etcd_cluster());
    if (++failed_foundings_ == kFoundingsBeforeAlert) {
      replicator_.set_alert(
          "etcd",
          fmt::format(
              "{} etcd clusters in a group did not form, so steps may not commit; check etcd and its two ports, "
              "first on the leader, {}, with `driftwell doctor`",
              failed_foundings_, context_.options.self.name()));
    }
  } else {
    const pb::EtcdCluster& etcd_cluster = config.etcd_cluster();
    // That is time for etcd to hold an election. If it ends later, the new etcd cluster has cost no step.
    const bool failing =
        failing_since_ && now - *failing_since_ > context_.suspicion_timeout + context_.options.timing.suspicion / 2;
    const auto is_shunned = [&](const pb::EtcdCluster::Voter& voter) {
      return voter.server() != context_.self && participants_.contains(voter.server()) && shunned_(voter.server());
    };
    const bool has_shunned = std::any_of(etcd_cluster.voters().begin(), etcd_cluster.voters().end(), is_shunned);
    if (usable(etcd_cluster) && !failing && !has_shunned && live_voters(etcd_cluster) >= choose_voters().size()) return;
    if (failing) distrust(etcd_cluster);
  }
  found_etcd_cluster();
}

void EtcdCommitter::distrust(const pb::EtcdCluster& etcd_cluster) {
  for (const pb::EtcdCluster::Voter& voter : etcd_cluster.voters()) ++failures_[voter.server()];
}

void EtcdCommitter::found_etcd_cluster() {
  const pb::ClusterConfig& config = replicator_.config();
  pb::EtcdCluster next;
  next.set_id(context_.random() | 1);
  next.set_slot(config.has_etcd_cluster() ? 1 - config.etcd_cluster().slot() % 2 : 0);
  for (const ServerId id : choose_voters()) {
    pb::EtcdCluster::Voter& voter = *next.add_voters();
    voter.set_server(id);
    voter.set_incarnation(participants_.at(id).incarnation());
    voter.set_address(participants_.at(id).server().address());
  }
  spdlog::info("Founding an etcd cluster of {} voters", next.voters_size());
  context_.event("etcd cluster founded");
  *replicator_.amend().mutable_next_etcd_cluster() = std::move(next);
  founded_ = context_.now();
}

void EtcdCommitter::try_next_etcd_cluster() {
  const uint64_t next = replicator_.config().next_etcd_cluster().id();
  if (trying_next_ || !replicator_.config().has_next_etcd_cluster() || !context_.consensus.sitting(next)) return;
  trying_next_ = true;
  context_.consensus.write(next, epoch_, last_written_.SerializeAsString(),
                           lifetime_.guard([this, next](Consensus::Outcome outcome) {
                             trying_next_ = false;
                             if (outcome != Consensus::Outcome::done) return;
                             if (replicator_.config().next_etcd_cluster().id() != next) return;
                             pb::ClusterConfig& config = replicator_.amend();
                             *config.mutable_etcd_cluster() = config.next_etcd_cluster();
                             config.clear_next_etcd_cluster();
                             failing_since_.reset();
                             failed_foundings_ = 0;
                             replicator_.set_alert("etcd", "");
                             write();
                           }));
}

void EtcdCommitter::write() {
  if (writing_) return;
  for (; !queue_.empty() && queue_.front().commits.empty(); queue_.pop_front())
    replicator_.record(std::move(queue_.front()));
  const uint64_t etcd_cluster = replicator_.config().etcd_cluster().id();
  if (queue_.empty() || !usable(replicator_.config().etcd_cluster())) return;

  last_written_.clear_commits();
  for (const StoredStep& step : queue_) last_written_.mutable_commits()->Add(step.commits.begin(), step.commits.end());
  writing_ = true;
  context_.consensus.write(
      etcd_cluster, epoch_, last_written_.SerializeAsString(),
      lifetime_.guard([this, count = queue_.size(), began = context_.now()](Consensus::Outcome outcome) {
        writing_ = false;
        if (outcome != Consensus::Outcome::done) {
          context_.event(outcome == Consensus::Outcome::fenced ? "leader fenced" : "register unavailable");
          failing_since_ = failing_since_.value_or(began);
          return;  // The next tick tries again.
        }
        failing_since_.reset();
        has_succeeded_ = true;
        for (size_t i = 0; i < count; ++i, queue_.pop_front()) replicator_.record(std::move(queue_.front()));
        write();
      }));
}

}  // namespace driftwell
