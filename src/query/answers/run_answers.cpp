#include "query/answers/run_answers.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>

#include "cluster/common/quorum.h"
#include "proto/query.pb.h"
#include "query/answers/parameters.h"
#include "query/answers/snapshots.h"
#include "query/records.h"
#include "store/wire.h"
#include "world/physics.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStatusLasts = 300ms;
constexpr uint64_t kPaceSteps = 20;
constexpr uint64_t kCommitsAPage = 5000;
constexpr double kLongestWaitSeconds = 60;
constexpr uint64_t kLongestPinSeconds = 3600;

std::string lower(const std::string& name) { return boost::algorithm::to_lower_copy(name); }

Json describe(const pb::Run& run) {
  if (run.id() == 0) return nullptr;
  const Units units = units_of(run);
  return {
      {"id", fmt::format("{:016x}", run.id())},
      {"name", run.name()},
      {"model", run.model()},
      {"state", lower(pb::Run::State_Name(run.state()))},
      {"failure", run.failure()},
      {"last_step", run.has_last_step() ? Json(run.last_step()) : Json()},
      {"start_time", run.start_time()},
      {"dt", run.physics().dt()},
      {"G", run.physics().g()},
      {"softening", run.physics().softening()},
      {"kernel", run.physics().kernel() == static_cast<uint32_t>(Kernel::spline) ? "spline" : "plummer"},
      {"accuracy", run.physics().accuracy()},
      {"external", from_wire(run.physics()).external.texts()},
      {"keep_every", run.keep_every()},
      {"units", {{"length_cm", units.length_cm}, {"mass_g", units.mass_g}, {"velocity_cm_s", units.velocity_cm_s}}}};
}

Json describe(const pb::Shortfall& shortfall) {
  return {
      {"steps", shortfall.steps()}, {"bytes", shortfall.bytes()}, {"unreadable_steps", shortfall.unreadable_steps()}};
}

Json describe(const pb::MemberEntry& member, const pb::ServerStatus& status) {
  Json ranges = Json::array();
  for (const auto& range : status.ranges()) ranges.push_back({range.from(), range.to()});
  const pb::Server& server = member.server();
  return {{"name", server.name()},
          {"lab", server.lab()},
          {"url", server.url()},
          {"state", status.name().empty() ? "unknown" : lower(pb::ServerStatus::State_Name(status.state()))},
          {"why", status.why()},
          {"standing", lower(pb::MemberEntry::State_Name(member.state()))},
          {"software", server.software()},
          {"threads", server.threads()},
          {"voter", status.voter()},
          {"relay", status.relay()},
          {"owned", status.owned()},
          {"followed", status.followed()},
          {"particles", status.particles()},
          {"busy_s", status.busy_s()},
          {"speed", status.speed()},
          {"disk_used_bytes", status.disk().used_bytes()},
          {"disk_usable_bytes", status.disk().usable_bytes()},
          {"ranges", ranges}};
}

// What this server's own plan and cluster configuration say of the others, for when there is no leader to ask.
std::map<ServerId, pb::ServerStatus> guess_statuses(const PoolView& view) {
  std::map<ServerId, pb::ServerStatus> statuses;
  for (const auto& voter : view.config->etcd_cluster().voters()) statuses[voter.server()].set_voter(true);
  for (const auto& [server, parent] : view.plan->parents) statuses[parent].set_relay(true);
  for (const SlicePlan& slice : view.plan->slices) {
    statuses[slice.owner].set_owned(statuses[slice.owner].owned() + 1);
    for (const ServerId server : slice.backups) statuses[server].set_followed(statuses[server].followed() + 1);
  }
  return statuses;
}

Json describe_servers(const PoolView& view, const pb::Reply& reply) {
  std::map<ServerId, pb::ServerStatus> statuses;
  if (reply.outcome() != pb::Reply::DONE) statuses = guess_statuses(view);
  for (const pb::ServerStatus& status : reply.servers()) statuses[server_id(status.name())] = status;
  Json servers = Json::array();
  for (const pb::MemberEntry& member : view.config->members()) {
    servers.push_back(describe(member, statuses[server_id(member.server().name())]));
  }
  return servers;
}

Json name_of(const PoolView& view, ServerId server) {
  const pb::MemberEntry* found = find_member(*view.config, server);
  return found == nullptr ? Json() : Json(found->server().name());
}

Json steps_per_hour(const History& history) {
  const uint64_t newest = history.empty() ? 0 : history.newest().step();
  if (newest == 0) return nullptr;
  const auto recent = history.since(Step{newest - std::min(newest, kPaceSteps) + 1});
  double elapsed = 0;
  for (const pb::Commit* commit : recent) elapsed += commit->interval_s();
  return 3600 * static_cast<double>(recent.size()) / elapsed;
}

// Spreads `most` over them all, and keeps both ends.
std::vector<const pb::Commit*> thin_out(const std::vector<const pb::Commit*>& commits, size_t most) {
  if (commits.size() <= most) return commits;
  std::vector<const pb::Commit*> some;
  for (size_t i = 0; i < most; ++i) some.push_back(commits[i * (commits.size() - 1) / (most - 1)]);
  return some;
}

HttpResponse about_step(Json json, const StepReader& reader) {
  json.update(commit_json(reader.run(), reader.commit()));
  HttpResponse response = json_response(json);
  response.headers[kStepHeader] = std::to_string(reader.step().value);
  return response;
}

}  // namespace

HttpResponse answer_status(const PoolAccess& pool, const HttpRequest&) {
  pool.watch.trusted_view();
  const auto reply = pool.commands.status(kStatusLasts);
  const ViewPtr view = pool.watch.trusted_view();
  const pb::ClusterConfig& config = *view->config;
  Json json{{"step", nullptr}, {"time", nullptr}, {"n", nullptr}, {"digest", nullptr}};
  if (!view->history().empty()) json.update(commit_json(view->run(), view->history().newest()));
  json.update({{"leader", name_of(*view, view->leader)},
               {"server", name_of(*view, view->self)},
               {"query_cpu_s", pool.engine.usage().cpu_seconds},
               {"query_cpu_from_run_s", pool.engine.usage().seconds_from_run},
               {"run", describe(view->run())},
               {"steps_per_hour", steps_per_hour(view->history())},
               {"waiting", view->waiting},
               {"waiting_for", view->waiting_for},
               {"oldest", oldest_recent_step(config, view->selected).value},
               {"kept", kept_step_numbers(config, view->run(), view->histories)},
               {"alerts", alert_texts(config)},
               {"short_of_copies", describe(config.retention().shortfall())},
               {"servers", describe_servers(*view, *reply)}});
  HttpResponse response = json_response(json);
  // The header promises that the step will last, which a server that has long been cut off cannot know.
  if (!view->history().empty() && pool.commands.will_stay({view->selected, Step{view->history().newest().step()}})) {
    response.headers[kStepHeader] = std::to_string(view->history().newest().step());
  }
  return response;
}

HttpResponse answer_history(const PoolAccess& pool, const HttpRequest& request) {
  Parameters parameters(request);
  const uint64_t from = parameters.whole("from", 0, UINT64_MAX).value_or(0);
  const std::vector<double> wait = parameters.numbers("wait", "SECONDS");
  const auto points = parameters.whole("points", 2, kCommitsAPage);
  const std::string format = parameters.choice("format", {"json", "protobuf"});
  parameters.finish();

  const ViewPtr before = pool.watch.trusted_view();
  const std::chrono::duration<double> longest(wait.empty() ? 0 : std::clamp(wait[0], 0.0, kLongestWaitSeconds));
  const ViewPtr view = pool.watch.wait(std::chrono::duration_cast<Duration>(longest), [&](const PoolView& now) {
    return has_shown(now, Step{from}) || is_at_rest(now) != is_at_rest(*before) ||
           snapshots_pending(now) != snapshots_pending(*before) || now.run().state() == pb::Run::FAILED;
  });
  std::vector<const pb::Commit*> commits = view->history().since(Step{from});
  if (points) commits = thin_out(commits, *points);
  commits.resize(std::min<size_t>(commits.size(), kCommitsAPage));

  const pb::Run& run = view->run();
  if (format == "json") {
    Json described = Json::array();
    for (const pb::Commit* commit : commits) described.push_back(commit_json(run, *commit));
    return json_response({{"run", describe(run)}, {"waiting", view->waiting}, {"commits", std::move(described)}});
  }
  pb::HistoryPage page;
  *page.mutable_run() = run;
  for (const pb::Commit* commit : commits) *page.add_commits() = *commit;
  page.set_waiting(view->waiting);
  page.set_snapshots_pending(snapshots_pending(*view));
  return {.content_type = "application/x-protobuf", .body = page.SerializeAsString()};
}

HttpResponse answer_step_list(const PoolAccess& pool, const HttpRequest& request) {
  Parameters(request).finish();
  const ViewPtr view = pool.watch.trusted_view();
  const pb::ClusterConfig& config = *view->config;
  Json kept = Json::array();
  for (const pb::Run* run : lineage_of(config, view->run())) {
    const Step end = run == &view->run() ? view->history().end() : Step{view->run().first_step()};
    const std::set<Step> scheduled = steps_held_for(config, run->id(), {pb::Hold::KEPT}, end);
    const std::set<Step> pinned = steps_held_for(config, run->id(), {pb::Hold::PIN}, end);
    for (const Step step : lasting_steps(config, run->id(), end)) {
      if (&run_with_step(config, view->run(), step) != run) continue;
      kept.push_back({{"step", step.value},
                      {"time", time_of(*run, step)},
                      {"scheduled", scheduled.contains(step)},
                      {"pinned", pinned.contains(step)}});
    }
  }
  return json_response({{"oldest", oldest_recent_step(config, view->selected).value},
                        {"newest", view->history().empty() ? Json() : Json(view->history().newest().step())},
                        {"kept", kept}});
}

HttpResponse answer_step(const PoolAccess& pool, const HttpRequest& request) {
  Parameters(request).finish();
  StepReader reader(pool, run_of(pool, request), request.captures.at("step"), asker_of(request));
  reader.map();  // Throws a 503 unless the whole step is within reach.
  return about_step(Json::object(), reader);
}

HttpResponse answer_pin(const PoolAccess& pool, const HttpRequest& request) {
  Parameters parameters(request);
  const std::chrono::seconds duration(parameters.whole("seconds", 1, kLongestPinSeconds).value_or(600));
  parameters.finish();
  const StepReader reader(pool, run_of(pool, request), request.captures.at("step"), asker_of(request));
  pool.commands.pin(reader.key(), duration, request.caller.name);
  return about_step({{"pinned_s", duration.count()}}, reader);
}

}  // namespace driftwell
