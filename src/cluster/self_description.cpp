#include "cluster/self_description.h"

#include "base/utf8.h"
#include "cluster/catalog/enrolments.h"
#include "cluster/consensus/cold_starts.h"
#include "cluster/consensus/history_tails.h"
#include "cluster/consensus/member_key.h"
#include "cluster/repair/holdings.h"
#include "cluster/repair/repair_plan.h"
#include "store/wire.h"

namespace driftwell {

pb::NodeStatus SelfDescription::node_status(bool with_log) const {
  pb::NodeStatus status;
  *status.mutable_server() = context.options.self;
  status.set_incarnation(context.incarnation);
  status.set_date(context.options.date());
  status.mutable_known_answers()->insert(known_answers().begin(), known_answers().end());
  status.set_promised(metadata.promised().value);
  if (with_log) backlog.describe(status);
  *status.mutable_disk() = store_worker.disk_report();
  status.set_informed(metadata.informed());
  status.set_caught_up(log_is_current);
  status.set_unfit(as_utf8(disk.why_unfit()));
  status.set_asked_to_leave(membership.has_asked_to_leave());
  status.set_declines_to_leave(membership.has_declined_to_leave());
  for (const ServerId peer : link_watch.stalled_links()) status.add_stalled_links(peer);
  own_speed.describe(status);
  describe_committed(metadata.committed_config(), status);
  forks.describe(status);
  return status;
}

pb::JoinRequest SelfDescription::join_request(bool is_orphaned) const {
  pb::JoinRequest request;
  *request.mutable_node_status() = node_status();
  *request.mutable_node_status()->mutable_enrolment() = membership.enrolment();
  if (disk.is_fit()) list_newest_steps(context.store, *metadata.config(), *request.mutable_node_status());
  request.set_orphaned(is_orphaned);
  request.set_link_was_slow(own_delays.was_lately_congested());
  request.set_member_keys_checksum(checksum_of(keys_of(*metadata.config())));
  return request;
}

pb::NodeStatus SelfDescription::answer(const pb::Poll::Question& question, bool willing, bool knows_origin) const {
  pb::NodeStatus own = node_status(question.kind() != pb::Poll::INVENTORY);
  if (willing) list_slices(context.store, question, own);
  if (willing && question.kind() == pb::Poll::PREPARE) {
    for (const auto& kept : domains.of_active_run().kept_forecasts.distributions)
      *own.add_forecasts() = to_wire(kept.first);
  }
  if (question.kind() == pb::Poll::INVENTORY) {
    own.set_lacks_digests(context.options.lacks_digests());
    own.set_lists_holdings(knows_origin);
    if (own.lists_holdings()) list_holdings(context.store, question.holds(), own);
    list_newest_steps(context.store, *metadata.config(), own);
    return own;
  }
  omit_matching_runs(question, std::bind_front(&CommitBacklog::tail_of, &backlog), own);
  const pb::ClusterConfig& config = *metadata.config();
  const ConfigVersion origins_version(question.config_epoch(), question.config_revision());
  if (config_version(config) != origins_version || !is_enrolled_as(config, context.options.self)) {
    *own.mutable_enrolment() = membership.enrolment();
  }
  return own;
}

Polls::Reply SelfDescription::after_cpu_probe(Polls::Reply reply) {
  return [this, reply = std::move(reply)](pb::Answers answers) {
    own_speed.probe([this, reply, answers]() mutable {
      own_speed.describe(*answers.mutable_servers(0));
      reply(std::move(answers));
    });
  };
}

}  // namespace driftwell
