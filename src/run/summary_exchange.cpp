#include "run/summary_exchange.h"

#include <tbb/parallel_for.h>

#include <algorithm>

namespace driftwell {
namespace {

bool contains(const std::vector<ServerId>& sorted, ServerId server) {
  return std::binary_search(sorted.begin(), sorted.end(), server);
}

// The first worker of a group from this place onward, or 0 if the group has none.
ServerId worker_at(const std::vector<ServerId>& group, size_t place, const std::vector<ServerId>& workers) {
  for (size_t i = 0; i < group.size(); ++i) {
    if (const ServerId server = group[(place + i) % group.size()]; contains(workers, server)) return server;
  }
  return 0;
}

template <class Messages>
bool has_all(const Messages& messages, const std::vector<ServerId>& senders) {
  return messages.size() >= senders.size() &&
         std::all_of(senders.begin(), senders.end(), [&](ServerId sender) { return messages.contains(sender); });
}

}  // namespace

SummaryRoutes summary_routes(const std::vector<std::vector<ServerId>>& groups, const std::vector<ServerId>& workers,
                             ServerId self) {
  std::vector<ServerId> grouped;
  const std::vector<ServerId>* own_group = nullptr;
  size_t own_place = 0;
  for (const std::vector<ServerId>& group : groups) {
    for (size_t place = 0; place < group.size(); ++place) {
      if (contains(workers, group[place])) grouped.push_back(group[place]);
      if (group[place] == self) std::tie(own_group, own_place) = std::pair(&group, place);
    }
  }
  std::sort(grouped.begin(), grouped.end());
  if (grouped != workers || own_group == nullptr) throw DataError("the groups of a step do not match its workers");

  SummaryRoutes routes;
  std::copy_if(own_group->begin(), own_group->end(), std::back_inserter(routes.group),
               [&](ServerId server) { return server != self && contains(workers, server); });
  for (const std::vector<ServerId>& group : groups) {
    if (&group == own_group) continue;
    if (const ServerId provider = worker_at(group, own_place, workers)) routes.providers.push_back(provider);
    for (size_t place = 0; place < group.size(); ++place) {
      const bool is_client = contains(workers, group[place]) && worker_at(*own_group, place, workers) == self;
      if (is_client) routes.clients.push_back(group[place]);
    }
  }
  for (auto* servers : {&routes.group, &routes.clients, &routes.providers}) std::sort(servers->begin(), servers->end());
  return routes;
}

SummaryExchange::SummaryExchange(RunContext& context, SharedAssignment assignment, Round round, pb::MemberSummary own)
    : context_(context),
      assignment_(std::move(assignment)),
      round_(round),
      routes_(summary_routes(assignment_->groups, assignment_->layout->workers, context.self)),
      own_(std::move(own)) {
  pb::StepMessage message = round_.message();
  *message.mutable_member_summary() = own_;
  context_.send(routes_.group, std::move(message));
}

bool SummaryExchange::group_has_written() const {
  return has_all(context_.inboxes[round_].member_summaries, routes_.group);
}

Job SummaryExchange::forward(Task done) {
  DW_CHECK(group_has_written());
  pb::GroupSummary states;
  std::vector<ServerId> members;
  std::vector<Bytes> summaries;
  const auto add = [&](ServerId server, const pb::MemberSummary& member) {
    *states.add_states() = member.state();
    members.push_back(server);
    if (member.state().has_tree()) summaries.push_back(member.summaries());
  };
  add(context_.self, own_);
  for (const ServerId server : routes_.group) add(server, context_.inboxes[round_].member_summaries.at(server));
  std::vector<SharedBytes> targets;
  for (const ServerId client : routes_.clients) targets.push_back(context_.peers_targets[client]);

  return make_job(
      "tree",
      [physics = context_.physics, layout = assignment_->layout, members = std::move(members),
       summaries = std::move(summaries), targets = std::move(targets)] {
        std::vector<Bytes> pruned(targets.size());
        if (summaries.size() < members.size()) return pruned;  // The round will be repeated.
        const GroupSummaries group(physics, *layout->decomposition, members, summaries);
        tbb::parallel_for(size_t{0}, targets.size(),
                          [&](size_t i) { pruned[i] = group.pruned_for(targets[i] ? *targets[i] : ByteView()); });
        return pruned;
      },
      [this, states = std::move(states), done = std::move(done)](std::vector<Bytes> pruned) {
        send_to_other_groups(states, std::move(pruned));
        done();
      });
}

void SummaryExchange::send_to_other_groups(const pb::GroupSummary& states, std::vector<Bytes> summaries) {
  for (size_t i = 0; i < routes_.clients.size(); ++i) {
    pb::StepMessage message = round_.message();
    pb::GroupSummary& summary = *message.mutable_group_summary() = states;
    summary.set_summaries(std::move(summaries[i]));
    if (contains(routes_.providers, routes_.clients[i])) summary.mutable_targets()->set_targets(context_.own_targets);
    context_.send(routes_.clients[i], std::move(message));
  }
  std::vector<ServerId> other_providers;
  std::set_difference(routes_.providers.begin(), routes_.providers.end(), routes_.clients.begin(),
                      routes_.clients.end(), std::back_inserter(other_providers));
  pb::StepMessage message = round_.message();
  message.mutable_targets()->set_targets(context_.own_targets);
  context_.send(other_providers, std::move(message));
}

std::optional<SummaryExchange::Result> SummaryExchange::collect() {
  RoundInbox& inbox = context_.inboxes[round_];
  if (!has_all(inbox.group_summaries, routes_.providers) || !group_has_written()) return std::nullopt;
  std::vector<pb::DomainState> states{own_.state()};
  std::vector<Bytes> summaries;
  for (auto& [server, member] : std::exchange(inbox.member_summaries, {})) {
    states.push_back(std::move(*member.mutable_state()));
    summaries.push_back(std::move(*member.mutable_summaries()));
  }
  for (auto& [provider, group] : std::exchange(inbox.group_summaries, {})) {
    std::move(group.mutable_states()->begin(), group.mutable_states()->end(), std::back_inserter(states));
    summaries.push_back(std::move(*group.mutable_summaries()));
  }
  return Result{Distribution(assignment_->layout, states), std::move(summaries)};
}

}  // namespace driftwell
