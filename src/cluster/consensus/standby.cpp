#include "cluster/consensus/standby.h"

#include <algorithm>

namespace driftwell {

void Standby::tick(bool may_lead, bool was_paused) {
  if (std::exchange(heard_at_, copy_.heard_at()) != heard_at_) silent_since_ = heard_at_;
  if (was_paused) silent_since_ = context_.now();
  if (!may_lead || !copy_.is_caught_up() || copy_.applied() == 0 || !copy_.runs_etcd()) {
    claimed_.reset();
    return call_.reset();
  }
  if (call_ || !is_due()) return;
  context_.consensus.read_all(call_.emplace().guard([this](const std::optional<Consensus::Keys>& keys) {
    call_.reset();
    if (keys && is_due()) weigh(*keys);
  }));
}

// The voters try one after another, so that usually only one does.
bool Standby::is_due() const {
  const auto is_ahead = [&](ServerId voter) {
    return voter < context_.self && voter != copy_.head().leader().server();
  };
  const Duration turn =
      std::ranges::count_if(copy_.voters(), is_ahead) * context_.suspicion_timeout / consensus::kQuickTurnsPerTimeout;
  return context_.now() < invited_until_ || context_.now() - silent_since_ >= context_.suspicion_timeout + turn;
}

void Standby::weigh(const Consensus::Keys& keys) {
  const auto found = keys.find(Consensus::kHeadKey);
  pb::Head head;
  if (found == keys.end() || !head.ParseFromString(found->second)) return;
  if (head.generation() != copy_.head().generation() || copy_.applied() == 0) return;
  if (found->second == claimed_) return conclude(head);

  const auto is_later_than = [&](const pb::Head& known) {
    return std::tuple(head.generation(), head.term(), head.beat()) >
           std::tuple(known.generation(), known.term(), known.beat());
  };
  const bool is_invited = context_.now() < invited_until_ && head.term() == copy_.head().term();
  if (!is_invited && is_later_than(copy_.head()) && is_later_than(std::exchange(newest_read_, head))) {
    silent_since_ = context_.now() - context_.suspicion_timeout / 2;  // It is alive if it writes twice more.
    return;
  }

  for (const auto& [key, bytes] : keys) {
    pb::Entry entry;
    if (key == Consensus::kHeadKey || !entry.ParseFromString(bytes) || entry.index() > head.index()) continue;
    copy_.take(std::move(entry), head.leader().server());
  }
  // A leader must have the whole log. If this server lags further than etcd remembers, another takes over.
  if (copy_.applied() != head.index()) return context_.event("standby lacks entries");

  head.set_term(head.term() + 1);
  *head.mutable_leader() = context_.contact();
  claimed_ = head.SerializeAsString();
  context_.consensus.swap(found->second, *claimed_, {},
                          call_.emplace().guard([this, head](const std::optional<Bytes>& now) {
                            call_.reset();
                            if (now == claimed_) conclude(head);
                          }));
}

void Standby::conclude(const pb::Head& head) {
  claimed_.reset();
  invited_until_ = {};
  if (head.generation() != copy_.head().generation() || copy_.applied() != head.index() || !copy_.runs_etcd()) return;
  context_.event("voter took over");
  won_(head);
}

}  // namespace driftwell
