#include "cluster/consensus/state_copy.h"

#include <spdlog/spdlog.h>

#include "cluster/common/log_text.h"
#include "store/wire.h"

namespace driftwell {
namespace {

auto order_of(const pb::Head& head) { return std::tuple(head.generation(), head.term(), head.beat()); }

// Protocol Buffers merges two messages when their bytes are joined. A malformed part must not spoil the others.
void merge_standings(const net::TreeTask&, const std::vector<SharedBytes>& parts, const net::Responder& merged) {
  Bytes all;
  for (const SharedBytes& part : parts) {
    if (pb::Standings().ParseFromString(*part)) all += *part;
  }
  merged.respond(share(std::move(all)));
}

}  // namespace

StateCopy::StateCopy(Context& context, MetadataLog& metadata, Handlers handlers)
    : context_(context), metadata_(metadata), handlers_(std::move(handlers)), generation_(metadata.promised()) {
  context_.net.tree.serve(pb::METHOD_ROUND, {std::bind_front(&StateCopy::answer, this), merge_standings});
}

// ---- Who leads ----

bool StateCopy::hear(const pb::Head& head) {
  const ServerId origin = head.leader().server();
  const Generation generation{head.generation()};
  // The fence. A restore that has this server's promise counts on it never to acknowledge an earlier generation again.
  if (generation < metadata_.promised() || !may_lead(origin)) return false;
  if (!can_reach(generation)) return false;
  metadata_.promise(generation);
  notice_fence();
  // A deposed leader may not know it yet. A forged term is forgotten once it is no longer repeated.
  if (order_of(head) < order_of(head_) && leader() != 0) return true;
  if (leader() != origin && origin != context_.self) {
    spdlog::info("This server follows {} in generation {:x}", name_and_lab(*metadata_.config(), origin),
                 generation.value);
  }
  head_ = head;
  heard_at_ = context_.now();
  has_leader_ = true;
  context_.meet(head.leader());
  return true;
}

bool StateCopy::can_reach(Generation generation) {
  const Generation ceiling = metadata_.generation_ceiling();
  if (generation <= ceiling) return true;
  context_.event("generation too far ahead");
  // The ceiling rises only while some of the allowance is spent. The rest is left for restores that do not go so far.
  if (leader() == 0) metadata_.promise({ceiling.value - kHalfGenerationBurst});
  return false;
}

bool StateCopy::may_lead(ServerId server) const {
  const auto distrusted = distrusted_until_.find(server);
  return handlers_.is_known(server) && (distrusted == distrusted_until_.end() || context_.now() >= distrusted->second);
}

ServerId StateCopy::leader() const {
  const bool is_recent = context_.now() - heard_at_ < consensus::kLeaderLostAfter * context_.suspicion_timeout;
  return has_leader_ && is_recent && Generation{head_.generation()} == metadata_.promised() ? head_.leader().server()
                                                                                            : 0;
}

void StateCopy::forget_leader(ServerId server) { has_leader_ &= head_.leader().server() != server; }

void StateCopy::distrust(ServerId leader) {
  context_.event("configuration refused");
  std::erase_if(distrusted_until_, [&](const auto& entry) { return entry.second <= context_.now(); });
  distrusted_until_[leader] = context_.now() + consensus::kDistrustTimeouts * context_.suspicion_timeout;
  forget_leader(leader);
}

void StateCopy::notice_fence() {
  if (std::exchange(generation_, metadata_.promised()) == generation_) return;
  stop_etcd();
  forget_position();
  shown_ = 0;
  past_seats_.clear();
}

// ---- The round ----

void StateCopy::answer(const net::TreeTask& task, const net::Responder& responder) {
  auto round = parse<pb::Round>(*task.question);
  const pb::Head head = round.head();
  if (hear(head)) follow(std::move(round), task.path);

  const auto reply = [this, head, responder, is_sent = std::make_shared<bool>()] {
    if (std::exchange(*is_sent, true)) return;
    pb::Standings standings;
    *standings.add_servers() = standing(head);
    responder.respond(share(standings.SerializeAsString()));
  };
  if (synced_ >= applied() || !handlers_.is_fit()) return reply();
  metadata_.save(lifetime_.guard([this, reply, generation = generation_, index = applied_] {
    if (generation == generation_ && index <= applied_) synced_ = std::max(synced_, index);
    review();
    reply();
  }));
  // A slow disk must not hold up the answers of the others. The next round brings its acknowledgement.
  context_.clock.after(context_.options.timing.tick, lifetime_.guard(reply));
}

// This is the only place that acknowledges an entry, and it names only what is on the disk.
pb::Standing StateCopy::standing(const pb::Head& head) const {
  pb::Standing standing;
  standing.set_server(context_.self);
  standing.set_incarnation(context_.incarnation);
  standing.set_promised(metadata_.promised().value);
  standing.set_informed(metadata_.informed());
  standing.set_caught_up(is_caught_up_);
  standing.set_cpu_share(static_cast<float>(context_.cpu_share));
  standing.set_is_fit(handlers_.is_fit());
  *standing.mutable_disk() = handlers_.disk_report();
  const bool is_promised = Generation{head.generation()} == metadata_.promised() && generation_ == metadata_.promised();
  if (!is_promised || !may_lead(head.leader().server())) return standing;
  DW_CHECK(synced_ <= applied_);
  standing.set_follows(true);
  standing.set_applied(applied_);
  standing.set_synced(synced_);
  standing.set_runs_etcd(runs_etcd());
  if (applied_ < head.index()) *standing.mutable_history_ends() = metadata_.history_ends();
  return standing;
}

void StateCopy::follow(pb::Round round, const net::Path& path) {
  const ServerId origin = round.head().leader().server();
  const bool is_newest = order_of(round.head()) == order_of(head_);
  shown_ = std::max(shown_, round.shown());
  review();
  if (round.has_entry()) take({std::move(*round.mutable_entry()), origin, path});
  if (!is_newest || leader() != origin) return;
  if (origin != context_.self) context_.set_suspicion_timeout_ms(round.suspicion_timeout_ms());
  if (round.has_quorum() && is_caught_up_ && reported_ >= round.shown()) confirmed_at_ = context_.now();
  take_seat(round);
}

// ---- The log ----

void StateCopy::take(Arrival arrival) {
  notice_fence();
  const uint64_t index = arrival.entry.index();
  if (index <= applied_ || index > kMaxIndex) return;
  if (!early_.contains(index) || arrival.entry.has_basis()) early_[index] = std::move(arrival);
  for (auto next = early_.begin(); next != early_.end();) {
    if (!can_apply(next->second.entry)) {
      ++next;
      continue;
    }
    Arrival ready = std::move(next->second);
    early_.erase(early_.begin(), std::next(next));
    apply(std::move(ready));
    next = early_.begin();
  }
  if (early_.size() > consensus::kMaxEarlyEntries) early_.erase(early_.begin());
}

bool StateCopy::can_apply(const pb::Entry& entry) const {
  if (metadata_.can_take_whole(entry)) return true;
  // If a forgery has taken the place of the entry before, this one's commits would leave a gap in the history.
  const auto leaves_gap = [&](const pb::Commit& first) {
    const History& history = metadata_.history(first.run());
    return !history.empty() && Step{first.step()} > history.end();
  };
  return applied_ > 0 && entry.index() == applied_ + 1 && (entry.commits().empty() || !leaves_gap(entry.commits(0)));
}

void StateCopy::apply(Arrival arrival) {
  pb::Entry& entry = arrival.entry;
  try {
    const pb::ClusterConfig& config = entry.has_config() ? entry.config() : *metadata_.config();
    if (Generation{config.epoch()} != generation_ ||
        std::max(config.revision(), entry.update().revision()) > entry.index()) {
      throw DataError("its configuration is not of this entry");
    }
    metadata_.take(entry);
  } catch (const DataError& error) {
    spdlog::warn("Refused an entry from {}, and no longer follows the leader, {}: {}",
                 describe(*metadata_.config(), arrival.path), name_and_lab(*metadata_.config(), arrival.leader),
                 error.what());
    return distrust(arrival.leader);
  }
  if (metadata_.history().end() < Step{entry.history_end()}) return forget_position();

  applied_ = entry.index();
  entry.clear_basis();
  last_ = std::move(entry);
  const auto& names = metadata_.config()->incarnations();
  if (named_in_ == 0 && names.contains(context_.self) && names.at(context_.self) == context_.incarnation) {
    named_in_ = applied_;
  }
  handlers_.applied();
  review();
}

// An entry that names this process was written after the process began. Once a quorum has it, it descends from all that
// was shown before. So a server that has synced it has forgotten nothing, even if it came back with an old disk.
void StateCopy::review() {
  if (applied() == 0 || applied_ > shown_ || (!is_caught_up_ && named_in_ == 0)) return;
  if (!is_caught_up_ && synced_ >= named_in_) {
    is_caught_up_ = true;
    reported_ = 0;
    metadata_.mark_complete();
  }
  if (std::exchange(reported_, applied_) == applied_) return;
  metadata_.mark_committed();
  handlers_.shown(last_);
}

pb::Entry StateCopy::whole_entry(const MetadataLog::HistoryEnds& ends) const {
  DW_CHECK(applied() > 0);
  pb::Entry entry = last_;
  metadata_.fill_whole_entry(ends, entry);
  return entry;
}

void StateCopy::forget_position() {
  applied_ = synced_ = reported_ = named_in_ = 0;
  early_.clear();
}

// ---- etcd ----

void StateCopy::found_etcd() {
  notice_fence();
  seat_ = 0;
  voters_ = {{context_.self, context_.options.self.address()}};
  context_.consensus.found(generation_.value, context_.options.self.address());
  context_.consensus.admit(voters_);
}

void StateCopy::stop_etcd() {
  if (std::exchange(seat_, std::nullopt)) context_.consensus.stop();
}

// A seat names one process and is taken once, so no member of etcd ever comes back without the votes that it has cast.
void StateCopy::take_seat(const pb::Round& round) {
  if (round.voters().empty() ||
      std::max<size_t>(round.voters().size(), round.seat().members().size()) > consensus::kMaxEtcdMembers)
    return;
  const std::map<ServerId, std::string> voters(round.voters().begin(), round.voters().end());
  if (std::exchange(voters_, voters) != voters) context_.consensus.admit(voters_);
  const pb::Seat& seat = round.seat();
  if (seat.server() == context_.self && seat.incarnation() == context_.incarnation &&
      past_seats_.insert(seat.member()).second) {
    std::vector<EtcdMember> members;
    for (const pb::Seat::Member& each : seat.members())
      members.push_back({each.id(), each.address(), each.is_learner()});
    seat_ = seat.member();
    context_.consensus.join(generation_.value, context_.options.self.address(), members);
  }
  if (!voters_.contains(context_.self)) stop_etcd();
}

}  // namespace driftwell
