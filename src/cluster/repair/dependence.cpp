#include "cluster/repair/dependence.h"

#include <fmt/format.h>

#include "cluster/catalog/runs.h"
#include "cluster/consensus/context.h"
#include "cluster/consensus/log_text.h"

namespace driftwell {
namespace {

// For example "steps 10, 20 of run a, and step 0 of run b".
std::string name_steps(const pb::ClusterConfig& config, const std::set<RunStep>& steps) {
  std::vector<std::string> parts;
  for (const pb::Run& run : config.runs()) {
    std::vector<uint64_t> numbers;
    for (const auto& [id, step] : steps) {
      if (id == run.id()) numbers.push_back(step.value);
    }
    if (numbers.empty()) continue;
    parts.push_back(
        fmt::format("{} {} of run {}", numbers.size() == 1 ? "step" : "steps", list_some(numbers), run.name()));
  }
  return fmt::to_string(fmt::join(parts, ", and "));
}

// A run's first step may have been stored long before its commit.
bool is_from_later(const RunStep& step, const InventoryFindings& found) {
  const pb::Run* run = find_run(found.config, step.first);
  const auto end = found.ends.find(step.first);
  return run && step.second.value > run->first_step() && (end == found.ends.end() || step.second >= end->second);
}

}  // namespace

// A server that is present says what it stores. One that is absent may have any copy that is lacking, of the steps from
// before it went. A step that the pool had let go is on no server until it has been seen again.
Dependence judge_dependence(ServerId server, const Leaving& state, const InventoryFindings& found) {
  const pb::ClusterConfig& config = found.config;
  const RepairPlan& plan = found.plan;
  const std::set<ServerId>& present = found.present;
  const bool is_present = present.contains(server);
  const bool is_left_out = state.presence == Leaving::Presence::left_out;
  const bool is_anyone_absent = !names_of_members(config, [&](ServerId id) { return !present.contains(id); }).empty();
  std::set<RunStep> unreadable;
  std::set<RunStep> without_room;
  bool is_any_promised = false;
  for (const auto& [step, wanted] : found.wanted) {
    is_any_promised |= wanted.is_promised;
    const bool depends_on_it = is_present ? plan.still_needed.contains({server, step})
                                          : (wanted.is_promised || is_left_out) &&
                                                plan.short_of_copies.contains(step) && !is_from_later(step, found);
    if (!depends_on_it) continue;
    const bool was_let_go =
        plan.unreadable.contains(step) && is_kept_again(config.retention(), step.first, step.second);
    if (was_let_go && !is_present) continue;
    if (plan.being_copied.contains(step)) return {.is_being_copied = true};
    if (!wanted.is_promised) continue;
    if (!plan.unreadable.contains(step)) {
      if (is_present || !state.is_restart()) without_room.insert(step);  // One copy is enough for a restart.
    } else if ((is_anyone_absent && !was_let_go) || plan.disputed.contains(step)) {
      // Or else it is lost with this server too.
      unreadable.insert(step);
    }
  }
  // Repair asks for no more copies than there are machines here, so on one machine it finds nothing lacking.
  std::set<std::string_view> machines_here;
  std::set<std::string_view> machines;
  for (const pb::MemberEntry& member : config.members()) {
    const ServerId id = id_of(member.server());
    const auto working = found.participants.find(id);
    const bool is_here = present.contains(id) && working != found.participants.end();
    // Another absent server counts even if it is being removed too, or each of two removals would excuse the other.
    if (id == server || !has_vote(member) || (is_here && found.leaving.contains(id))) continue;
    const std::string& machine = (is_here ? working->second.server() : member.server()).machine();
    machines.insert(machine);
    if (is_here) machines_here.insert(machine);
  }
  const bool awaits_second_machine =
      is_any_promised && !state.is_restart() && machines_here.size() == 1 && machines.size() > 1;

  std::vector<std::string> reasons;
  if (awaits_second_machine) reasons.emplace_back("only one machine is here, so no second copies can be made");
  if (!unreadable.empty()) {
    reasons.push_back(fmt::format("the servers that are here lack some slices of {}", name_steps(config, unreadable)));
  }
  if (!without_room.empty()) {
    reasons.push_back(fmt::format("there is no room for more copies of {}", name_steps(config, without_room)));
  }
  return {reasons.empty() ? Dependence::Kind::free : Dependence::Kind::needed, fmt::to_string(fmt::join(reasons, "; ")),
          false, unreadable.empty() && !without_room.empty() && !awaits_second_machine};
}

}  // namespace driftwell
