#include "query/engine/common.h"

#include "cluster/catalog/bars.h"

namespace driftwell {

ViewPtr empty_view() {
  return std::make_shared<const PoolView>(
      PoolView{.config = std::make_shared<pb::ClusterConfig>(), .plan = std::make_shared<Plan>()});
}

SharedBytes append_all(const std::vector<SharedBytes>& messages) {
  if (messages.size() == 1) return messages.front();
  size_t size = 0;
  for (const SharedBytes& message : messages) size += message->size();
  Bytes all;
  all.reserve(size);
  for (const SharedBytes& message : messages) all += *message;
  return share(std::move(all));
}

net::TreeService appending_service(std::function<void(const net::TreeTask&, net::Responder)> answer) {
  return {std::move(answer), [](const net::TreeTask&, const std::vector<SharedBytes>& answers,
                                const net::Responder& responder) { responder.respond(append_all(answers)); }};
}

bool is_working(const PoolView& view, ServerId server) {
  return view.plan->parents.empty() || view.plan->parents.contains(server);
}

bool is_barred(const PoolView& view) { return barred_servers(*view.config).contains(view.self); }

net::TreeTargets targets_of(const PoolView& view, Audience audience) {
  net::TreeTargets targets;
  for (const pb::MemberEntry& member : view.config->members()) {
    const ServerId server = server_id(member.server().name());
    const bool working = is_working(view, server);
    if (working || audience == Audience::everyone) targets[server].suspected = !working;
  }
  return targets;
}

bool is_held_as(const PoolView& view, pb::Hold::Reason reason, const StepKey& step) {
  return std::ranges::any_of(wanted(*view.config, step.run), [&](const pb::Hold& hold) {
    return hold.reason() == reason && is_requested(hold) == is_lease(hold) && range_of(hold).contains(step.step);
  });
}

bool is_at_rest(const PoolView& view) {
  const pb::Run& run = view.run();
  if (run.id() == 0 || run.state() != pb::Run::RUNNING) return true;
  return run.has_last_step() && !view.history().empty() && view.history().newest().step() >= run.last_step();
}

}  // namespace driftwell
