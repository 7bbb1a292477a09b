#include "cluster/epoch/relay.h"

#include <algorithm>

#include "dynamics/diagnostics.h"
#include "store/wire.h"

namespace driftwell {
namespace {

constexpr size_t kMaxOpenRounds = 1024;

void add_costs(pb::Costs& sum, const pb::Costs& part) {
  for (const auto& entry : part.seconds()) (*sum.mutable_seconds())[entry.first] += entry.second;
  for (const auto& entry : part.bytes()) (*sum.mutable_bytes())[entry.first] += entry.second;
  sum.set_slowest_busy_s(std::max(sum.slowest_busy_s(), part.slowest_busy_s()));
  sum.set_busiest_bytes(std::max(sum.busiest_bytes(), part.busiest_bytes()));
  sum.set_most_peers(std::max(sum.most_peers(), part.most_peers()));
  sum.set_most_particles(std::max(sum.most_particles(), part.most_particles()));
  sum.set_migrants(sum.migrants() + part.migrants());
  sum.set_leader_messages(sum.leader_messages() + part.leader_messages());
}

}  // namespace

void merge_report(pb::Up& into, pb::Up from) {
  for (const auto& entry : from.batches()) (*into.mutable_batches())[entry.first] += entry.second;
  for (const auto& entry : from.kept()) (*into.mutable_kept())[entry.first] += entry.second;
  for (const auto& entry : from.arrivals()) (*into.mutable_arrivals())[entry.first] += entry.second;
  for (Bytes& preview : *from.mutable_previews()) into.add_previews(std::move(preview));
  for (Bytes& load : *from.mutable_loads()) into.add_loads(std::move(load));
  if (from.has_tally()) *into.mutable_tally() = to_wire(from_wire(into.tally()) += from_wire(from.tally()));
  if (into.diagnostics().empty()) {
    into.set_diagnostics(from.diagnostics());
  } else if (!from.diagnostics().empty()) {
    into.set_diagnostics((Diagnostics::decode(into.diagnostics()) += Diagnostics::decode(from.diagnostics())).encode());
  }
  if (from.has_costs()) add_costs(*into.mutable_costs(), from.costs());
  into.mutable_disks()->MergeFrom(from.disks());
  into.set_workers(into.workers() + from.workers());
}

Relay::Relay(EpochContext& epoch_context, Handlers handlers)
    : epoch_context_(epoch_context), handlers_(std::move(handlers)) {}

void Relay::receive(ServerId from, pb::Up up) {
  if (gathering_.size() >= kMaxOpenRounds || !pb::Up::Phase_IsValid(up.phase())) throw DataError("a stray report");
  const Round round{Step{up.step()}, up.phase(), up.round()};
  gathering_[round][from] = std::move(up);
  try_to_merge(round);
}

void Relay::plan_arrived(Step step) {
  std::vector<Round> rounds;
  for (const auto& entry : gathering_) {
    if (std::get<Step>(entry.first) == step) rounds.push_back(entry.first);
  }
  for (const Round& round : rounds) try_to_merge(round);
}

void Relay::try_to_merge(const Round& round) {
  const SharedLayout layout = epoch_context_.layout(std::get<Step>(round));
  const auto gathered = gathering_.find(round);
  if (!layout || gathered == gathering_.end()) return;
  const auto phase = std::get<pb::Up::Phase>(round);
  const std::vector<ServerId>& senders = layout->senders(phase);
  if (gathered->second.size() < senders.size()) return;

  Reports reports = std::move(gathering_.extract(gathered).mapped());
  const auto same = [](ServerId sender, const auto& report) { return sender == report.first; };
  if (!std::equal(senders.begin(), senders.end(), reports.begin(), reports.end(), same)) {
    throw DataError("a report came from the wrong server");
  }
  if (phase == pb::Up::FORCE) return merge_forces(round, layout, std::move(reports));

  pb::Up merged = std::move(reports.extract(reports.begin()).mapped());
  for (auto& report : reports) merge_report(merged, std::move(report.second));
  if (layout->parent != 0) return send_up(*layout, std::move(merged));
  handlers_.top(std::move(merged));
}

void Relay::receive(pb::Down down) {
  const Step step{down.step()};
  const SharedLayout layout = epoch_context_.layout(step);
  if (!layout) throw DataError("an answer came for no step");
  if (down.round() == 0) {
    for (const ServerId branch : layout->senders(pb::Up::MIGRATION_COUNTS)) send_down(branch, down);
    return;
  }
  const Round round{step, pb::Up::FORCE, down.round()};
  auto merged = awaiting_parent_.extract(round);
  if (!merged) throw DataError("an answer came for no round");
  if (merged.mapped()) return split_forces(round, layout, merged.mapped(), std::move(*down.mutable_force()));
  send_down(layout->senders(pb::Up::FORCE).front(), std::move(down));
}

void Relay::merge_forces(const Round& round, const SharedLayout& layout, Reports reports) {
  if (reports.size() == 1 && layout->parent != 0) {  // Nothing to merge, as on every leaf.
    awaiting_parent_[round] = nullptr;
    return send_up(*layout, std::move(reports.begin()->second));
  }
  struct Merging {
    std::vector<Bytes> branches;
    std::shared_ptr<const ForceRelay> merged;
    pb::Up up;
  };
  const auto merging = std::make_shared<Merging>();
  for (auto& report : reports) merging->branches.push_back(std::move(*report.second.mutable_force()));
  merging->up = reports.begin()->second;

  work(
      [merging, layout, physics = epoch_context_.physics] {
        merging->merged = std::make_shared<ForceRelay>(physics, std::move(merging->branches));
        if (layout->parent != 0) merging->up.set_force(merging->merged->up());
      },
      [this, merging, layout, round] {
        if (layout->parent == 0) return split_forces(round, layout, merging->merged, std::nullopt);
        awaiting_parent_[round] = merging->merged;
        send_up(*layout, std::move(merging->up));
      });
}

void Relay::split_forces(const Round& round, const SharedLayout& layout, std::shared_ptr<const ForceRelay> merged,
                         std::optional<Bytes> from_parent) {
  const auto answers = std::make_shared<std::vector<Bytes>>();
  work([answers, merged = std::move(merged), bytes = std::move(from_parent)] { *answers = merged->down(bytes); },
       [this, answers, layout, round] {
         const std::vector<ServerId>& branches = layout->senders(pb::Up::FORCE);
         for (size_t i = 0; i < branches.size(); ++i) {
           pb::Down down;
           down.set_step(std::get<Step>(round).value);
           down.set_round(std::get<uint64_t>(round));
           down.set_force(std::move(answers->at(i)));
           send_down(branches[i], std::move(down));
         }
       });
}

void Relay::send_up(const Layout& layout, pb::Up up) {
  // Loads are large and in no hurry, unless the next plan waits for them.
  const Lane lane = up.phase() == pb::Up::LOADS && up.previews().empty() ? Lane::store : Lane::step;
  pb::Message message;
  *message.mutable_up() = std::move(up);
  epoch_context_.links.send(layout.parent, lane, message);
}

void Relay::send_down(ServerId to, pb::Down down) {
  if (to == epoch_context_.context.self) return handlers_.down(std::move(down));
  pb::Message message;
  *message.mutable_down() = std::move(down);
  epoch_context_.links.send(to, Lane::step, message);
}

void Relay::work(Task job, Task done) {
  epoch_context_.context.attempt(Queue::relay, std::move(job),
                                 lifetime_.guard([this, done = std::move(done)](const std::exception_ptr& failure) {
                                   failure ? epoch_context_.fail(failure) : done();
                                 }));
}

}  // namespace driftwell
