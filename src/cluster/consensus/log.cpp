#include "cluster/consensus/log.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/common/quorum.h"
#include "cluster/health/params.h"

namespace driftwell {

std::string key_of_entry(uint64_t index) { return fmt::format("entry/{}", index % consensus::kEntriesInEtcd); }

Log::Log(Context& context, MetadataLog& metadata, StateCopy& copy, Polls& polls, Term term, Handlers handlers)
    : context_(context),
      metadata_(metadata),
      copy_(copy),
      polls_(polls),
      handlers_(std::move(handlers)),
      vouched_(std::move(term.vouched)),
      head_(std::move(term.head)) {
  DW_CHECK(Generation{head_.generation()} == metadata_.promised() && head_.index() == copy_.applied());
  for (const ServerId server : term.suspected) followers_[server].is_suspected = true;
  copy_.hear(head_);
  if (head_.index() == 0) {
    context_.event("etcd cluster founded");
    copy_.found_etcd();
  } else {
    written_head_ = head_.SerializeAsString();
  }
  request_entry();
  context_.clock.after({}, lifetime_->guard([this] { send_round(); }));
}

void Log::request_entry() {
  if (!std::exchange(is_entry_due_, true) && lifetime_) context_.clock.after({}, lifetime_->guard([this] { write(); }));
}

void Log::tick(bool was_paused) {
  if (!lifetime_ || Generation{head_.generation()} != metadata_.promised()) return fail(Failure::fenced);
  const Instant now = context_.now();
  const Duration timeout = context_.suspicion_timeout;
  if (was_paused) awake_since_ = now;
  const auto has_waited = [&](Instant since, int timeouts) {
    return now - std::max(since, awake_since_) > timeouts * timeout;
  };
  const bool is_founding = written_head_.empty();
  if (!copy_.runs_etcd() || (is_founding && has_waited(etcd_answered_, consensus::kTimeToFoundEtcd))) {
    fail(Failure::no_etcd);
  }
  if (!is_founding && has_waited(etcd_answered_, consensus::kEtcdLostAfter)) fail(Failure::lost_etcd);
  if (has_waited(last_quorum_, consensus::kQuorumLostAfter)) fail(Failure::lost_quorum);
  if (failure_ == Failure::deposed) return;

  write();
  if (shown_ > 0) voters_.review(*metadata_.config(), followers_, handlers_.may_vote);
  const bool awaits_syncs = stage_ == Stage::showing && rounds_in_flight_ == 0;
  if (voters_.take_news() || awaits_syncs || now - last_round_ >= timeout / consensus::kRoundsPerTimeout) send_round();
  catch_up();
}

void Log::fail(Failure failure) {
  if (failure_ == Failure::none || failure == Failure::deposed) failure_ = failure;
}

// ---- etcd ----

// A write without an entry is a heartbeat. It tells the voters that have had no round that this leader is alive.
void Log::write() {
  if (is_swapping_ || failure_ == Failure::deposed || !copy_.runs_etcd()) return;
  if (swap_)
    return send_swap();  // The last try may have taken effect, so nothing else may be written until that is known.
  const bool writes_entry = is_entry_due_ && stage_ == Stage::idle && failure_ == Failure::none;
  const bool is_beat_due = context_.now() - last_swap_ >= context_.suspicion_timeout / consensus::kRoundsPerTimeout;
  if (!writes_entry && (!is_beat_due || written_head_.empty())) return;
  if (writes_entry && head_.index() >= kMaxIndex) return fail(Failure::fenced);

  swap_ = {head_};
  if (writes_entry) {
    stage_ = Stage::writing;
    swap_->head.set_index(head_.index() + 1);
    swap_->entry = handlers_.next_entry(swap_->head.index());
    is_entry_due_ = false;
  }
  send_swap();
}

void Log::send_swap() {
  is_swapping_ = true;
  last_swap_ = context_.now();
  Consensus::Keys changes;
  if (swap_->entry) changes[key_of_entry(swap_->head.index())] = swap_->entry->SerializeAsString();
  context_.consensus.swap(written_head_, swap_->head.SerializeAsString(), changes,
                          lifetime_->guard([this](const std::optional<Bytes>& head) { swapped(head); }));
}

// Every write is guarded by the head before it, so etcd holds one history, in which each index has one entry.
void Log::swapped(const std::optional<Bytes>& head) {
  is_swapping_ = false;
  if (!head) return context_.event("etcd unavailable");  // The next tick tries again.
  if (Generation{head_.generation()} != metadata_.promised()) return fail(Failure::fenced);
  if (*head != swap_->head.SerializeAsString()) {
    context_.event("leader deposed");
    return fail(Failure::deposed);
  }
  written_head_ = *head;
  etcd_answered_ = context_.now();
  unshown_ = swap_->entry ? std::move(swap_->entry) : std::move(unshown_);
  const uint64_t index = std::exchange(swap_, std::nullopt)->head.index();
  if (index == head_.index()) return write();

  head_.set_index(index);
  copy_.take(*unshown_, context_.self);
  if (copy_.applied() != index) return fail(Failure::deposed);
  stage_ = Stage::showing;
  is_sending_entry_ = false;
  send_round();
}

// ---- Rounds ----

net::TreeTargets Log::targets() {
  net::TreeTargets targets;
  const auto add = [&](ServerId id, const pb::Contact& enrolled) {
    const std::string address = polls_.target_for(id, enrolled).contact.address();
    targets[id] = {.address = address == enrolled.address() ? "" : address,
                   .suspected = id != context_.self && (followers_[id].is_suspected || !handlers_.has_sound_links(id)),
                   .is_slow = !has_whole_core(followers_[id].standing.cpu_share())};
  };
  for (const ServerId id : newcomers_) add(id, {});
  for (const pb::MemberEntry& member : metadata_.config()->members())
    add(id_of(member.server()), contact_of(member.server()));
  std::erase_if(followers_, [&](const auto& entry) { return !targets.contains(entry.first); });

  const auto can_relay = [](const auto& entry) { return !entry.second.is_slow && !entry.second.suspected; };
  if (consensus::kRelaysAtLeastOneIn * static_cast<size_t>(std::ranges::count_if(targets, can_relay)) <
      targets.size()) {
    for (auto& entry : targets) entry.second.is_slow = false;
  }
  return targets;
}

void Log::send_round() {
  if (failure_ == Failure::deposed) return;
  const Instant now = last_round_ = context_.now();
  const net::TreeTargets all = targets();
  pb::Round round;
  Sent sent{now, copy_.shown()};
  if (stage_ == Stage::showing && !std::exchange(is_sending_entry_, true)) {
    *round.mutable_entry() = *unshown_;
    sent = {now, head_.index(), true};
  }
  // Suspects are waited for now and then, so that their return is noticed, and always if they are needed.
  const auto is_sound = [&](const Follower& follower) { return !all.at(follower.standing.server()).suspected; };
  const bool is_patient =
      (!sent.has_entry && stage_ == Stage::idle && now - last_patient_round_ > context_.suspicion_timeout) ||
      now - last_patient_round_ > 2 * context_.suspicion_timeout || !is_quorum_of(is_sound);
  if (is_patient) last_patient_round_ = now;
  send(std::move(round), all, is_patient, sent);
}

void Log::catch_up() {
  if (is_catching_up_ || lagging_.empty() || copy_.applied() == 0 || context_.now() < next_catch_up_) return;
  net::TreeTargets some = targets();
  std::erase_if(some, [&](const auto& entry) { return !lagging_.contains(entry.first); });
  lagging_.clear();
  MetadataLog::HistoryEnds least = metadata_.history_ends();
  for (const auto& [id, target] : some) {
    const MetadataLog::HistoryEnds& ends = followers_.at(id).standing.history_ends();
    for (auto& [run, end] : least) end = std::min(end, ends.contains(run) ? ends.at(run) : 0);
  }
  context_.event("whole state sent");
  is_catching_up_ = true;
  pb::Round round;
  *round.mutable_entry() = copy_.whole_entry(least);
  send(std::move(round), some, true, {context_.now(), copy_.applied(), false, true});
}

void Log::send(pb::Round round, const net::TreeTargets& targets, bool is_patient, Sent sent) {
  const Duration timeout = context_.suspicion_timeout;
  head_.set_beat(head_.beat() + 1);
  *round.mutable_head() = head_;
  round.set_shown(std::max(shown_, copy_.shown()));
  round.set_has_quorum(last_quorum_ != Instant{} && sent.at - last_quorum_ < timeout);
  round.set_suspicion_timeout_ms(context_.suspicion_timeout_ms());
  round.mutable_voters()->insert(voters_.servers().begin(), voters_.servers().end());
  if (voters_.offer().server() != 0) *round.mutable_seat() = voters_.offer();

  const net::TreeOptions options{
      .shape = net::TreeShape::own_group_first,
      .call = {.lane = sent.catches_up ? Lane::step : Lane::control,
               .timeout =
                   health::times(round.has_entry() ? consensus::kLongestPoll : consensus::kLongestFastPoll, timeout),
               .max_silence_unconnected = timeout * 2 / 3},
      .wait_for_suspects = is_patient};
  rounds_in_flight_ += is_patient ? 0 : 1;
  const auto done = [this, sent, targets, is_patient](const net::TreeResult& result) {
    rounds_in_flight_ -= is_patient ? 0 : 1;
    take_answers(sent, targets, result);
  };
  context_.net.tree.run(pb::METHOD_ROUND, round.SerializeAsString(), targets, options, lifetime_->guard(done)).detach();
}

void Log::take_answers(const Sent& sent, const net::TreeTargets& targets, const net::TreeResult& result) {
  if (sent.has_entry && sent.index == head_.index()) is_sending_entry_ = false;
  if (sent.catches_up) {
    is_catching_up_ = false;
    next_catch_up_ = context_.now() + context_.options.timing.tick;
  }
  for (const ServerId server : result.failed) {
    const auto follower = followers_.find(server);
    const bool was_awaited = targets.contains(server) && !targets.at(server).suspected;
    if (was_awaited && follower != followers_.end() && follower->second.asked < sent.at)
      follower->second.is_suspected = true;
  }
  pb::Standings standings;
  if (result.answer && !standings.ParseFromString(*result.answer)) standings.Clear();
  for (pb::Standing& standing : *standings.mutable_servers()) take_standing(sent, std::move(standing));
  // Its copy may have gone on with the entries of a later leader, and their members.
  if (Generation{head_.generation()} != metadata_.promised() || copy_.applied() != head_.index()) return;

  const auto is_fresh = [&](const Follower& follower) { return sent.at - follower.asked < context_.suspicion_timeout; };
  if (is_quorum_of(is_fresh)) last_quorum_ = std::max(last_quorum_, sent.at);
  const auto has_synced = [&](const Follower& follower) { return follower.standing.synced() >= head_.index(); };
  if (stage_ == Stage::showing && is_quorum_of(has_synced)) {
    stage_ = Stage::idle;
    shown_ = head_.index();
    unshown_.reset();
    send_round();
    handlers_.shown();
    if (lifetime_) write();
  }
  if (lifetime_) handlers_.answered();
  if (lifetime_) catch_up();
}

void Log::take_standing(const Sent& sent, pb::Standing standing) {
  const auto found = followers_.find(standing.server());
  if (found == followers_.end()) return;
  Follower& follower = found->second;
  // A server's processes live one after another. So one that answers a round which began after another was heard is
  // the later of the two, and the log never names an earlier process after a later one.
  if (standing.incarnation() != follower.standing.incarnation()) {
    if (sent.at < follower.first_heard) return;
    follower = {.first_heard = context_.now()};
  } else if (standing.follows() && follower.standing.follows() && standing.synced() > follower.standing.synced()) {
    follower.standing.set_synced(standing.synced());
  }
  if (sent.at < follower.asked) return;

  const Generation promised{standing.promised()};
  if (promised > Generation{head_.generation()} && !metadata_.is_out_of_reach(promised)) fail(Failure::fenced);
  if (standing.follows() && standing.applied() < sent.index && !is_catching_up_) {
    lagging_.insert(standing.server());
  } else if (standing.applied() >= sent.index) {
    lagging_.erase(standing.server());
  }
  follower.standing = std::move(standing);
  follower.asked = sent.at;
  follower.is_suspected = false;
}

bool Log::is_quorum_of(const std::function<bool(const Follower&)>& counts) const {
  Witnesses witnesses;
  for (const auto& [id, follower] : followers_) {
    const pb::Standing& standing = follower.standing;
    if (!standing.follows() || !standing.is_fit() || !counts(follower)) continue;
    const bool is_vouched = vouched_.contains(id) && vouched_.at(id) == standing.incarnation();
    witnesses[id] = standing.caught_up() || is_vouched ? Trust::caught_up
                    : standing.informed()              ? Trust::doubted
                                                       : Trust::uninformed;
  }
  return is_quorum(*metadata_.config(), witnesses);
}

}  // namespace driftwell
