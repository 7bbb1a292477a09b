#include "cluster/consensus/fork_watch.h"

#include "cluster/consensus/cold_starts.h"
#include "cluster/consensus/log_text.h"
#include "cluster/consensus/quorum.h"

namespace driftwell {

bool ForkWatch::is_forgotten(const pb::NodeStatus& status) const {
  const pb::ClusterConfig& config = *metadata_.config();
  const auto& has_reference = context_.options.has_reference;
  return is_forgotten_by(config, status) &&
         (rules_.refusal(context_, config, status).empty() || (has_reference && has_reference(status.server())));
}

void ForkWatch::call_roll(const Plan& plan, const std::function<pb::NodeStatus()>& own_status) {
  if (context_.now() < next_roll_call_) return;
  next_roll_call_ = context_.now() + election::kTimeoutsPerRollCall * context_.suspicion_timeout;
  std::vector<ServerId> absent;
  for (const pb::MemberEntry& member : metadata_.config()->members()) {
    const ServerId id = id_of(member.server());
    if (absent.size() < election::kCalledMembers && has_vote(member) && !plan.parents.contains(id))
      absent.push_back(id);
  }
  if (absent.empty()) return;
  pb::Datagram datagram;
  *datagram.mutable_roll_call() = own_status();
  context_.notify(absent[roll_calls_++ % absent.size()], datagram, Lane::control, {.dial = true});
}

bool ForkWatch::note(const pb::NodeStatus& status) {
  if (is_in_fork()) return false;
  forgotten_ = status;
  return true;
}

void ForkWatch::tell_members(const pb::NodeStatus& status) {
  pb::Datagram datagram;
  *datagram.mutable_roll_call() = status;
  for (const pb::MemberEntry& member : metadata_.config()->members()) {
    if (id_of(member.server()) != context_.self) context_.notify(id_of(member.server()), datagram);
  }
}

void ForkWatch::describe(pb::NodeStatus& status) const {
  if (is_in_fork()) status.set_forgotten_member(forgotten_->server().name());
  if (status.caught_up()) return;
  status.set_seen_config_epoch(context_.options.seen_config.first);
  status.set_seen_config_revision(context_.options.seen_config.second);
  status.set_seen_founding(context_.options.seen_founding);
  for (const pb::Server& seed : context_.options.seeds) {
    if (is_guest(*config_at_start_, id_of(seed))) continue;  // Releases up to 0.6 noted guests as seeds.
    if (!is_listed_or_removed(*metadata_.config(), seed.name())) status.add_unlisted_seeds(seed.name());
  }
}

}  // namespace driftwell
