#include "query/records.h"

#include <boost/algorithm/string/case_conv.hpp>

#include "cluster/catalog/accuracy_marks.h"
#include "cluster/catalog/holds.h"
#include "cluster/catalog/run_order.h"
#include "cluster/catalog/runs.h"
#include "cluster/catalog/submitters.h"
#include "formats/box_size.h"
#include "formats/galaxy_numbers.h"
#include "query/alerts.h"
#include "store/wire.h"

namespace driftwell {
namespace {

template <class Map>
Json sorted(const Map& map) {
  return std::map(map.begin(), map.end());
}

Json costs_json(const pb::Costs& costs) {
  return {{"seconds", sorted(costs.seconds())},
          {"bytes", sorted(costs.bytes())},
          {"slowest_busy_s", costs.slowest_busy_s()},
          {"busiest_bytes", costs.busiest_bytes()},
          {"hedges_asked", costs.hedges_asked()},
          {"hedges_used", costs.hedges_used()},
          {"most_peers", costs.most_peers()},
          {"migrants", costs.migrants()},
          {"most_particles", costs.most_particles()},
          {"leader_messages", costs.leader_messages()},
          {"mean_busy_s", costs.mean_busy_s()},
          {"mean_cpu_s", costs.mean_cpu_s()},
          {"slowest_server", fmt::format("{:08x}", costs.slowest_server())},
          {"slowest_cpu_s", costs.slowest_cpu_s()}};
}

std::string state_text(const pb::Run& run) { return boost::algorithm::to_lower_copy(pb::Run::State_Name(run.state())); }

// The state says what the operator asked for. The stage also says what has become of a running run.
std::string stage_text(const pb::ClusterConfig& config, const pb::Run& run, const History& history) {
  if (run.state() != pb::Run::RUNNING) return state_text(run);
  if (!wants_steps(run, history)) return "finished";
  if (is_blocked(config, run.id())) return "blocked";
  return run.has_suspended_at() ? "queued" : "advancing";
}

Json parent_json(const pb::ClusterConfig& config, const pb::Run& run) {
  if (run.parent_name().empty()) return nullptr;
  const pb::Run* parent = find_run(config, run.parent());
  return {{"name", run.parent_name()},
          {"id", parent && !parent->hidden() ? Json(run_id_text(parent->id())) : Json()},
          {"step", run.first_step()},
          {"digest", from_wire(run.has_parent_tally() ? run.parent_tally() : run.initial()).state.hex()}};
}

std::vector<uint64_t> branch_steps(const pb::ClusterConfig& config, const pb::Run& run) {
  std::vector<uint64_t> steps;
  for (const pb::Run* one : lineage_of(config, run)) {
    if (!one->parent_name().empty()) steps.push_back(one->first_step());
  }
  return steps;
}

// `alone` has no other doubt than that about these steps.
Json doubt_json(StepSpan steps, const Doubts& alone) {
  if (steps.empty()) return nullptr;
  return {{"first_step", steps.first},
          {"last_step", steps.last},
          {"why", standing_of(alone, {steps.first}, {steps.last}).why()}};
}

Json wrong_json(std::optional<uint64_t> first) {
  if (!first) return nullptr;
  return {{"first_step", *first}, {"why", standing_of({.first_wrong = first}, {*first}, {*first}).why()}};
}

}  // namespace

double time_of(const pb::Run& run, Step step) {
  const auto steps = static_cast<double>(step.value - run.start_time_step());
  return run.start_time() + steps * std::max(run.physics().substeps(), 1U) * run.physics().dt();
}

Units units_of(const pb::Run& run) {
  const auto label = run.labels().find(Units::kLabel);
  const Units stored = Units::decode(label == run.labels().end() ? "" : label->second);
  // Earlier versions stored labels that could disagree with G. A view with no run has no G.
  return run.physics().g() > 0 ? *stored.fitted_to(run.physics().g(), {}) : stored;
}

double box_size_of(const pb::Run& run) {
  const auto label = run.labels().find(kBoxSizeLabel);
  const double size = label == run.labels().end() ? 0 : std::strtod(label->second.c_str(), nullptr);
  return size > 0 && std::isfinite(size) ? size : 0;
}

std::optional<uint64_t> last_galaxy_of(const pb::Run& run) {
  const auto label = run.labels().find(kLastGalaxyLabel);
  if (label == run.labels().end()) return std::nullopt;
  return std::min<uint64_t>(std::strtoull(label->second.c_str(), nullptr, 10), kHighestGalaxyNumber);
}

Json units_json(const Units& units) {
  return {{"length_cm", units.length_cm}, {"mass_g", units.mass_g}, {"velocity_cm_s", units.velocity_cm_s}};
}

UnitChange::UnitChange(const pb::Run& from, const Units& to) {
  const Units own = units_of(from);
  length = own.length_cm / to.length_cm;
  mass = own.mass_g / to.mass_g;
  velocity = own.velocity_cm_s / to.velocity_cm_s;
}

bool has_diagnostics(const pb::Commit& commit) { return commit.step() > 0 && commit.momentum_size() == 3; }

Json commit_json(const pb::Commit& commit, double time) {
  Json json{{"step", commit.step()},
            {"time", time},
            {"n", commit.tally().count()},
            {"digest", from_wire(commit.tally()).state.hex()},
            {"identity", fmt::format("{:016x}", commit.tally().identity())}};
  if (has_diagnostics(commit)) {
    json.update({{"energy", commit.kinetic() + commit.potential()},
                 {"kinetic", commit.kinetic()},
                 {"potential", commit.potential()},
                 {"energy_scale", energy_scale_of(commit)},
                 {"momentum", commit.momentum()},
                 {"angular_momentum", commit.angular_momentum()},
                 {"advised_dt", commit.advised_dt()},
                 {"interval_s", commit.interval_s()}});
  }
  if (commit.coarse_kicks() > 0) json["coarse_kicks"] = commit.coarse_kicks();
  if (commit.epoch() > 0) json["epoch"] = commit.epoch();
  if (commit.step() > 0 && commit.has_costs()) json["costs"] = costs_json(commit.costs());
  return json;
}

Json commit_json(const pb::Run& run, const pb::Commit& commit) {
  return commit_json(commit, time_of(run, Step{commit.step()}));
}

Json commit_json(const pb::Run& run, const pb::Commit& commit, const UnitChange& change) {
  pb::Commit changed = commit;
  const double momentum = change.mass * change.velocity;
  changed.set_kinetic(commit.kinetic() * momentum * change.velocity);
  changed.set_potential(commit.potential() * momentum * change.velocity);
  changed.set_energy_scale(commit.energy_scale() * momentum * change.velocity);
  for (double& value : *changed.mutable_momentum()) value *= momentum;
  for (double& value : *changed.mutable_angular_momentum()) value *= momentum * change.length;
  changed.set_advised_dt(commit.advised_dt() * change.time());
  return commit_json(changed, time_of(run, Step{commit.step()}) * change.time());
}

Json marked(Json json, const pb::Standing& standing) {
  if (!is_sound(standing)) json["standing"] = standing_name(standing);
  return json;
}

std::string snapshot_mark(const pb::Standing& standing) {
  return is_sound(standing) ? "" : standing_name(standing) + ": " + standing.why();
}

Json run_json(const pb::ClusterConfig& config, const Histories& histories, const pb::Run& run) {
  if (run.id() == 0) return nullptr;
  const pb::Run* replaced = find_run(config, run.replaces());
  const History& history = history_of(histories, run.id());
  const Doubts doubts = doubts_of(config, run);
  const double largest_share = run.submitter().empty() ? 1 : kShareOfSubmitters;
  Json json = {{"id", run_id_text(run.id())},
               {"name", run.name()},
               {"model", run.model()},
               {"state", state_text(run)},
               {"stage", stage_text(config, run, history)},
               {"failure", run.failure()},
               {"in_doubt", doubt_json(doubts.in_doubt, {.in_doubt = doubts.in_doubt})},
               {"unconfirmed", doubt_json(doubts.unconfirmed, {.unconfirmed = doubts.unconfirmed})},
               {"false_energies", doubt_json(doubts.false_energies, {.false_energies = doubts.false_energies})},
               {"wrong", wrong_json(doubts.first_wrong)},
               {"parent", parent_json(config, run)},
               {"branch_steps", branch_steps(config, run)},
               {"replaces", replaced && !replaced->hidden() ? Json(run_id_text(replaced->id())) : Json()},
               {"first_step", run.first_step()},
               {"last_step", run.has_last_step() ? Json(run.last_step()) : Json()},
               {"start_time", run.start_time() - from_wire(run.physics()).time_since_start(run.start_time_step())},
               {"dt", run.physics().dt()},
               {"substeps", std::max(run.physics().substeps(), 1U)},
               {"hole_substeps", std::max(run.physics().hole_substeps(), 1U)},
               {"hole_recoil", from_wire(run.physics()).hole_recoil == HoleRecoil::always ? "always" : "once"},
               {"G", run.physics().g()},
               {"softening", run.physics().softening()},
               {"kernel", run.physics().kernel() == static_cast<uint32_t>(Kernel::spline) ? "spline" : "plummer"},
               {"accuracy", run.physics().accuracy()},
               {"accuracy_warnings", accuracy_warnings(config, run, history, newest_or_first(run, history))},
               {"physics_version", run.physics().version()},
               {"external", from_wire(run.physics()).external.texts()},
               {"copies", copies_of(run)},
               {"keep_every", run.keep_every()},
               {"keep_bytes", run.keep_bytes()},
               {"snapshot_every", snapshot_period(run)},
               {"share", is_side_run(run) ? Json(std::min(run.share(), largest_share)) : Json()},
               {"suite", run.suite().empty() ? Json() : Json(run.suite())},
               {"submitter", run.submitter().empty() ? Json() : Json(run.submitter())},
               {"audit_share", run.audit_share()},
               {"units", units_json(units_of(run))}};
  if (!is_sound(doubts.of_input)) {
    Json& field = json[standing_name(doubts.of_input)];
    field = {{"first_step", 0}, {"why", doubts.of_input.why()}};
    if (doubts.of_input.kind() != pb::Standing::WRONG) field["last_step"] = newest_or_first(run, history).value;
  }
  return json;
}

Json run_list_json(const pb::ClusterConfig& config, const Histories& histories) {
  Json runs = Json::array();
  const RunId default_id = default_run(config, histories).id();
  for (const pb::Run* listed : runs_in_order(config)) {
    const pb::Run& run = *listed;
    if (run.hidden()) continue;
    const History& history = history_of(histories, run.id());
    Json json = run_json(config, histories, run);
    json.update({{"default", run.id() == default_id},
                 {"step", nullptr},
                 {"time", nullptr},
                 {"n", nullptr},
                 {"digest", nullptr},
                 {"kept_steps", count_kept_steps(kept_ranges(config.retention(), run), history.end())}});
    if (!history.empty()) {
      const Json newest = commit_json(run, history.newest());
      for (const char* field : {"step", "time", "n", "digest"}) json[field] = newest[field];
    }
    runs.push_back(std::move(json));
  }
  Json list{{"runs", std::move(runs)}};
  for (const pb::Run& run : config.runs()) {
    if (is_recoverable(run)) list["recoverable"].push_back({{"id", run_id_text(run.id())}, {"name", run.name()}});
  }
  return list;
}

Json usage_json(const pb::ClusterConfig& config, const Histories& histories, const pb::Reply& leaders) {
  pb::Usage usage = leaders.has_usage() ? leaders.usage() : config.usage();
  struct Given {
    uint64_t servers = 0, cores = 0, disk_bytes = 0;
  };
  std::map<std::string, Given> given;
  std::map<std::string_view, uint64_t> stored;
  for (const pb::ServerStatus& server : leaders.servers()) stored[server.name()] = server.disk().used_bytes();
  for (const auto& lab : usage.given_by_labs()) given.try_emplace(lab.first);
  for (const pb::MemberEntry& member : config.members()) {
    Given& lab = given[member.server().lab()];
    lab = {lab.servers + 1, lab.cores + member.server().threads(), lab.disk_bytes + stored[member.server().name()]};
  }
  Json json{{"labs", Json::array()}, {"submitters", Json::array()}};
  for (const auto& [name, lab] : given) {
    json["labs"].push_back({{"name", name},
                            {"servers", lab.servers},
                            {"cores", lab.cores},
                            {"core_s", (*usage.mutable_given_by_labs())[name]},
                            {"disk_bytes", lab.disk_bytes}});
  }
  std::map<std::string, SubmittedRuns> submitted = runs_by_submitter(config, histories);
  for (const auto& former : usage.used_by_submitters()) submitted.try_emplace(former.first);
  for (const auto& [name, runs] : submitted) {
    const pb::Submitter limits = limits_of(config, name).value_or(pb::Submitter());
    json["submitters"].push_back({{"name", name},
                                  {"runs", runs.count},
                                  {"unfinished_runs", runs.unfinished},
                                  {"core_s", (*usage.mutable_used_by_submitters())[name]},
                                  {"disk_bytes", runs.disk_bytes},
                                  {"cores_limit", limits.cores() > 0 ? Json(limits.cores()) : Json()},
                                  {"disk_limit_bytes", limits.disk_bytes()}});
  }
  return json;
}

}  // namespace driftwell
