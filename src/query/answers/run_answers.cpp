#include "query/answers/run_answers.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>

#include "cluster/catalog/replays.h"
#include "cluster/catalog/run_queue.h"
#include "cluster/consensus/quorum.h"
#include "proto/query.pb.h"
#include "query/alerts.h"
#include "query/answers/parameters.h"
#include "query/answers/snapshots.h"
#include "query/client_wait.h"
#include "query/records.h"
#include "query/shortage.h"
#include "store/wire.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStatusLasts = 300ms;
constexpr uint64_t kPaceSteps = 20;
constexpr uint64_t kCommitsAPage = 5000;
constexpr uint64_t kBytesPerCommit = 1000;                          // About what one takes in JSON.
constexpr uint64_t kBytesPerKeptStep = 600, kBytesPerRun = 10'000;  // As a tree of JSON, and then as text.
constexpr double kLongestWaitSeconds = 60;

std::string lower(const std::string& name) { return boost::algorithm::to_lower_copy(name); }

Json describe_run(const PoolView& view) { return run_json(*view.config, view.histories, view.run()); }

// `view.waiting` is about the active run, or about the whole pool if that has no leader.
std::string why_waiting(const PoolView& view) {
  const pb::Run& active = active_run(*view.config);
  if (view.leader == 0 || view.selected == 0 || active.id() == view.selected) return view.waiting;
  if (active.replaces() == view.selected && !view.waiting.empty()) {
    return fmt::format("run {}, which is to replace it, cannot start: {}", active.name(), view.waiting);
  }
  if (!wants_steps(view.run(), view.history())) return "";
  const Step newest = newest_or_first(view.run(), view.history());
  if (is_blocked(*view.config, view.selected)) return fmt::format("step {} cannot be read or recomputed", newest.value);
  if (is_being_restored(*view.config, view.selected, newest))
    return fmt::format("step {} is being recomputed", newest.value);
  if (is_being_branched(*view.config, view.selected))
    return fmt::format("it waits for its copy of step {}", newest.value);
  if (is_side_run(view.run())) {
    const auto alert = std::ranges::find(view.config->alerts(), waiting_alert(view.selected), &pb::Alert::key);
    if (alert != view.config->alerts().end()) return alert->text();
    return view.run().has_suspended_at() ? why_queued(*view.config, view.histories, view.run()) : "";
  }
  if (!wants_steps(active, history_of(view.histories, active.id()))) return "it is about to start";
  return fmt::format("it waits for its turn while the pool works on run {}", active.name());
}

// Whether a client that follows the run has news other than a commit. Only the page in protobuf tells of the pool's
// snapshots, and only a client that gets those or names no run cares which is the default.
bool has_changed(const PoolView& before, const PoolView& now, bool is_protobuf, bool names_run) {
  const auto default_id = [](const PoolView& view) { return default_run(*view.config, view.histories).id(); };
  return is_at_rest(now) != is_at_rest(before) || now.run().state() == pb::Run::FAILED ||
         (is_protobuf && snapshots_pending(now) != snapshots_pending(before)) ||
         ((is_protobuf || !names_run) && default_id(now) != default_id(before));
}

// Whether any run has steps to compute or snapshots to write.
bool pool_has_work(const PoolView& view) {
  return any_snapshots_pending(view) || std::ranges::any_of(view.config->runs(), [&](const pb::Run& run) {
           return wants_steps(run, history_of(view.histories, run.id()));
         });
}

// Those that take the pool's time, of any run.
Json describe_replays(const PoolView& view) {
  Json replays = Json::array();
  for (const pb::Run& replay : view.config->runs()) {
    const pb::Run* run = find_run(*view.config, replay.replay().run());
    if (!run || replay.replay().stage() != pb::Replay::COMPUTING) continue;
    std::set<std::string> tokens;
    const std::string for_pool = replay.replay().owed_to().empty() ? "scheduled snapshots" : replay.replay().owed_to();
    for (const auto& pin : replay.replay().awaited_pins()) tokens.insert(pin.owner().empty() ? for_pool : pin.owner());
    if (is_for_recheck(replay)) tokens.insert("a recheck");
    const auto& lost = replay.replay().lost_steps();
    replays.push_back({{"run", run->name()},
                       {"step", lost.empty() ? replay.last_step() : *lost.rbegin()},
                       {"restores", lost},
                       {"steps_left", steps_left(replay, view.histories)},
                       {"tokens", tokens}});
  }
  return replays;
}

Json describe(const Shortage& shortage) {
  return {{"steps", shortage.steps},
          {"snapshots", shortage.snapshots},
          {"series", shortage.series},
          {"bytes", shortage.bytes},
          {"unreadable_steps", shortage.unreadable_steps},
          {"unreadable_snapshots", shortage.unreadable_snapshots},
          {"unchecked_steps", shortage.unchecked_steps},
          {"unchecked_servers", shortage.unchecked_servers}};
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
          {"process", status.process() == 0 ? Json() : Json(fmt::format("{:016x}", status.process()))},
          {"threads", server.threads()},
          {"guest", server.is_guest()},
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
  for (const auto& voter : view.config->succession().voters()) statuses[voter.server()].set_voter(true);
  for (const auto& [server, parent] : view.plan->parents) statuses[parent].set_relay(true);
  if (view.run().id() != active_run(*view.config).id()) return statuses;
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

std::vector<std::string> alerts_of(const PoolView& view, std::vector<std::string> signed_alerts) {
  std::vector<std::string> alerts = std::move(signed_alerts);
  std::ranges::move(pool_alerts(view), std::back_inserter(alerts));
  return alerts;
}

Json steps_per_hour(const History& history) {
  const uint64_t newest = history.empty() ? 0 : history.newest().step();
  if (newest == 0) return nullptr;
  const auto recent = history.since(Step{newest - std::min(newest, kPaceSteps) + 1});
  double elapsed = 0;
  for (const pb::Commit* commit : recent) elapsed += commit->interval_s();
  return 3600 * static_cast<double>(recent.size()) / elapsed;
}

// At the pace of the last steps: how far the run gets in a day, and what all of its servers write meanwhile.
Json per_day(const pb::Run& run, const History& history) {
  const uint64_t newest = history.empty() ? 0 : history.newest().step();
  if (newest == 0) return nullptr;
  const auto recent = history.since(Step{newest - std::min(newest, kPaceSteps) + 1});
  double days = 0, written = 0;
  for (const pb::Commit* commit : recent) {
    days += commit->interval_s() / (24 * 3600);
    if (commit->costs().bytes().contains("written"))
      written += static_cast<double>(commit->costs().bytes().at("written"));
  }
  return {{"time", from_wire(run.physics()).time_since_start(recent.size()) / days}, {"bytes_written", written / days}};
}

// Spreads `most` over them all, and keeps both ends.
std::vector<const pb::Commit*> thin_out(const std::vector<const pb::Commit*>& commits, size_t most) {
  if (commits.size() <= most) return commits;
  // A branch may have other physics, so its changes are measured from its own first energies.
  std::set<size_t> places;
  for (size_t i = 1; i + 1 < commits.size(); ++i) {
    if (commits[i]->run() != commits[i - 1]->run()) places.insert({i - 1, i, i + 1});
  }
  if (2 * places.size() > most) places.clear();
  const size_t spread = most - places.size();
  for (size_t i = 0; i < spread; ++i) places.insert(i * (commits.size() - 1) / (spread - 1));
  std::vector<const pb::Commit*> some;
  some.reserve(places.size());
  for (const size_t place : places) some.push_back(commits[place]);
  return some;
}

// Those of the selected run that the pool stores for good, with the ones that it shares with its ancestors.
std::set<uint64_t> kept_and_first_steps(const PoolView& view) {
  const std::vector<uint64_t> kept = kept_step_numbers(*view.config, view.run(), view.histories);
  std::set<uint64_t> steps(kept.begin(), kept.end());
  for (const pb::Run* run : lineage_of(*view.config, view.run())) {
    if (&run_with_step(*view.config, view.run(), {run->first_step()}) == run) steps.insert(run->first_step());
  }
  return steps;
}

// The step with which a history ends can be asked for, so a full page goes on to the next that the pool stores for
// good, or to the newest. A run has only about a page of commits besides those of its kept steps.
size_t length_of_page(const PoolView& view, const std::vector<const pb::Commit*>& commits) {
  if (commits.size() <= kCommitsAPage) return commits.size();
  const std::set<uint64_t> lasting = kept_and_first_steps(view);
  size_t length = kCommitsAPage;
  while (length < commits.size() && !lasting.contains(commits[length - 1]->step())) ++length;
  return length;
}

// Encodes one commit at a time, since a whole page takes several times as much memory as a tree of values as it does as
// text.
// The run whose units a commit's energies have. At the step where a branch parts, that is an ancestor of `origin`.
const pb::Run& measurer_of(const PoolView& view, const pb::Run& origin, const pb::Commit& commit) {
  if (commit.step() != origin.first_step()) return origin;
  for (const pb::Run* run : lineage_of(*view.config, view.run())) {
    if (history_of(view.histories, run->id()).find({commit.step()}) == &commit) return *run;
  }
  return origin;
}

HttpResponse history_as_json(const PoolView& view, const std::vector<const pb::Commit*>& commits) {
  Bytes body = fmt::format(R"({{"run":{},"waiting":{},"commits":[)", json_text(describe_run(view)),
                           json_text(why_waiting(view)));
  const Units units = units_of(view.run());
  const Doubts doubts = doubts_of(*view.config, view.run());
  for (const pb::Commit* commit : commits) {
    if (commit != commits.front()) body += ',';
    const Step step{commit->step()};
    const pb::Run& origin = run_with_step(*view.config, view.run(), step);
    Json json = commit_json(origin, *commit, {measurer_of(view, origin, *commit), units});
    json["time"] = time_of(origin, step) * UnitChange(origin, units).time();
    body += json_text(marked(std::move(json), standing_of(doubts, step, step)));
  }
  body += "]}\n";
  HttpResponse response{.body = std::move(body)};
  if (!commits.empty()) mark(response, standing_of(doubts, {commits.front()->step()}, {commits.back()->step()}));
  return response;
}

// Whether a time of the pool's clock came before an instant of this server's. A view's reading of the pool's clock was
// taken before the view was received, so this errs toward no.
bool is_surely_before(uint64_t pool_ms, Instant instant, const PoolView& view) {
  const auto after_reading_ms = static_cast<int64_t>(pool_ms - view.config->retention().clock_ms());
  const int64_t elapsed_ms = std::chrono::floor<std::chrono::milliseconds>(instant - view.config_received).count();
  return after_reading_ms <= elapsed_ms;
}

HttpResponse about_step(Json json, const StepReader& reader) {
  const Units units = units_of(reader.pool().view().run());
  json.update(commit_json(reader.run(), reader.commit(), {reader.run(), units}));
  if (reader.units() != units) json["array_units"] = units_json(reader.units());
  HttpResponse response = json_response(marked(std::move(json), reader.standing()));
  response.headers[kStepHeader] = std::to_string(reader.step().value);
  mark(response, reader.standing());
  return response;
}

// The owner's pins on the step that were taken through that run, or any if 0. But a number also finds a pin that was
// taken through another run, since the default run may have changed in between. For the same reason, a release that
// names nothing (`is_bare`) also finds a pin that was taken without naming a run.
std::vector<AskedPin> pins_to_release(const PoolView& view, RunId through, Step step, const std::string& owner,
                                      std::optional<uint64_t> number, bool is_bare) {
  const pb::ClusterConfig& config = *view.config;
  const RunId origin = view.for_step(step).selected;
  std::vector<AskedPin> pins = asked_pins(config, origin, step, owner);
  if (const pb::Run* replay = find_replay(config, origin, step)) {
    std::ranges::copy(asked_pins(config, replay->id(), step, owner), std::back_inserter(pins));
  }
  const auto is_meant = [&](const AskedPin& pin) {
    return is_same_pin(config, pin.through, through) || (is_bare && pin.follows_default);
  };
  std::stable_partition(pins.begin(), pins.end(), is_meant);
  const auto named = std::ranges::find_if(pins, [&](const AskedPin& pin) { return pin.asked_ms == number; });
  if (named != pins.end() && !is_meant(*named)) through = named->through;
  std::erase_if(pins, std::not_fn(is_meant));
  return pins;
}

}  // namespace

std::optional<Step> end_of_waiting_branch(const PoolView& view) {
  if (!view.history().empty() || view.run().parent() == 0) return std::nullopt;
  const std::set<uint64_t> lasting = kept_and_first_steps(view);
  const auto own = lasting.lower_bound(view.run().first_step());
  return own == lasting.begin() ? std::nullopt : std::optional(Step{*std::prev(own)});
}

HttpResponse answer_status(const PoolAccess& pool, std::vector<std::string> signed_alerts) {
  pool.watch.trusted_view();
  const auto reply = pool.commands.status(pool.view().run().id(), kStatusLasts);
  const PoolView view = pool.view();
  const pb::ClusterConfig& config = *view.config;
  Json json{{"step", nullptr}, {"time", nullptr}, {"n", nullptr}, {"digest", nullptr}};
  if (!view.history().empty()) {
    const pb::Commit& newest = view.history().newest();
    json.update(marked(commit_json(view.run(), newest), standing_of(config, view.run(), {newest.step()})));
  }
  std::string waiting = why_waiting(view);
  if (waiting.empty() && view.history().empty() && reply->outcome() == pb::Reply::DONE &&
      reply->described_run() == view.selected) {
    waiting = reply->message();
  }
  json.update({{"leader", name_of(view, view.leader)},
               {"server", name_of(view, view.self)},
               {"query_cpu_s", pool.engine.usage().cpu_seconds},
               {"query_cpu_from_run_s", pool.engine.usage().seconds_from_run},
               {"run", describe_run(view)},
               {"steps_per_hour", steps_per_hour(view.history())},
               {"per_day", per_day(view.run(), view.history())},
               {"waiting", waiting},
               {"waiting_for", view.waiting_for},
               {"oldest", oldest_recent_step(config, view.selected).value},
               {"kept", kept_step_numbers(config, view.run(), view.histories)},
               {"replays", describe_replays(view)},
               {"alerts", alerts_of(view, std::move(signed_alerts))},
               {"short_of_copies", describe(shortage_of(view))},
               {"servers", describe_servers(view, *reply)}});
  json.update(usage_json(config, view.histories, *reply));
  HttpResponse response = json_response(json);
  // The header promises that the step will last, which a server that has long been cut off cannot know.
  if (!view.history().empty() && pool.commands.will_stay({view.selected, Step{view.history().newest().step()}})) {
    response.headers[kStepHeader] = std::to_string(view.history().newest().step());
  }
  return response;
}

HttpResponse answer_history(const PoolAccess& pool, const HttpRequest& request,
                            std::vector<std::string> signed_alerts) {
  Parameters parameters(request);
  const uint64_t from = parameters.whole("from", 0, UINT64_MAX).value_or(0);
  const std::vector<double> wait = parameters.numbers("wait", "SECONDS");
  const auto points = parameters.whole("points", 2, kCommitsAPage);
  const std::string format = parameters.choice("format", {"json", "protobuf"});
  parameters.finish();

  const PoolView before = pool.view();
  const std::chrono::duration<double> longest(wait.empty() ? 0 : std::clamp(wait[0], 0.0, kLongestWaitSeconds));
  const auto has_news = [&](const PoolView& newest) {
    const PoolView now = newest.for_run(pool.run);
    if (has_changed(before, now, format == "protobuf", request.captures.contains("run"))) return true;
    return has_shown(now.for_step(Step{from}), Step{from}) &&
           Step{from} <= end_of_waiting_branch(now).value_or(Step{from});
  };
  if (longest > 0s && !has_news(*pool.watch.view())) request.budget->end_turn();
  wait_for_client(pool.watch, *request.cancellation, std::chrono::duration_cast<Duration>(longest), has_news);
  if (request.cancellation->cancelled()) throw ClientGone();
  const PoolView view = pool.view();
  std::vector<const pb::Commit*> commits = commits_since(*view.config, view.run(), view.histories, Step{from});
  if (const std::optional<Step> end = end_of_waiting_branch(view)) {
    std::erase_if(commits, [&](const pb::Commit* commit) { return Step{commit->step()} > *end; });
  }
  if (points) commits = thin_out(commits, *points);
  commits.resize(length_of_page(view, commits));

  const pb::Run& run = view.run();
  request.budget->reserve_answer(commits.size() * kBytesPerCommit, *request.cancellation);
  if (format == "json") return history_as_json(view, commits);
  pb::HistoryPage page;
  *page.mutable_run() = run;
  const Doubts doubts = doubts_of(*view.config, run);
  for (const pb::Commit* commit : commits) {
    *page.add_commits() = *commit;
    pb::Standing standing = standing_of(doubts, {commit->step()}, {commit->step()});
    if (!is_sound(standing)) (*page.mutable_standings())[commit->step()] = std::move(standing);
  }
  *page.mutable_run_standings() = standings_of(*view.config, run);
  page.set_waiting(why_waiting(view));
  page.set_pool_has_work(pool_has_work(view));
  page.set_snapshots_pending(snapshots_pending(view));
  for (std::string& alert : alerts_of(view, std::move(signed_alerts))) page.add_alerts(std::move(alert));
  for (std::string& alert : skipped_snapshot_alerts(*view.config)) page.add_skipped_snapshots(std::move(alert));
  return {.content_type = "application/x-protobuf", .body = page.SerializeAsString()};
}

HttpResponse answer_step_list(const PoolAccess& pool, const HttpRequest& request) {
  Parameters(request).finish();
  const PoolView view = pool.view();
  const pb::ClusterConfig& config = *view.config;
  const Doubts doubts = doubts_of(config, view.run());
  Json kept = Json::array();
  for (const pb::Run* run : lineage_of(config, view.run())) {
    const Step end = run == &view.run() ? view.history().end() : Step{view.run().first_step()};
    const std::set<Step> scheduled = steps_held_for(config, run->id(), {pb::Hold::KEPT}, end);
    std::set<Step> pinned;  // By a client. The pool pins many steps briefly for its own promises.
    for (const pb::Hold& hold : config.retention().holds()) {
      if (hold.run() == run->id() && !hold.owner().empty()) pinned.insert({hold.first()});
    }
    std::set<Step> lasting = lasting_steps(config, run->id(), end);
    for (const Step step : replayed_steps(config, run->id())) {
      lasting.insert(step);
      const RunId replay = run_storing(config, *run, step).id();
      const auto pins_it = [&](const pb::Hold& hold) { return hold.run() == replay && is_clients_pin(hold); };
      if (std::ranges::any_of(config.retention().holds(), pins_it)) pinned.insert(step);
    }
    request.budget->reserve_answer((kept.size() + lasting.size()) * kBytesPerKeptStep, *request.cancellation);
    const UnitChange change(*run, units_of(view.run()));
    for (const Step step : lasting) {
      if (&run_with_step(config, view.run(), step) != run) continue;
      kept.push_back(marked({{"step", step.value},
                             {"time", time_of(*run, step) * change.time()},
                             {"scheduled", scheduled.contains(step)},
                             {"pinned", pinned.contains(step)}},
                            standing_of(doubts, step, step)));
    }
  }
  return json_response({{"oldest", oldest_recent_step(config, view.selected).value},
                        {"newest", view.history().empty() ? Json() : Json(view.history().newest().step())},
                        {"kept", std::move(kept)}});
}

HttpResponse answer_step(const PoolAccess& pool, const HttpRequest& request) {
  Parameters(request).finish();
  StepReader reader(pool, pool.run, request.captures.at("step"), asker_of(request));
  reader.map();  // Throws a 503 unless the whole step is within reach.
  return about_step(Json::object(), reader);
}

HttpResponse answer_pin(const PoolAccess& pool, const HttpRequest& request) {
  Parameters parameters(request);
  const std::chrono::seconds duration(seconds_of_pin(parameters.whole("seconds", 1, UINT64_MAX)));
  parameters.finish();
  const StepReader reader(pool, pool.run, request.captures.at("step"), asker_of(request), StepReader::Purpose::pinning);
  // A step that cannot be read gets no new pin. A pin that exists can still be renewed, as its holders may return.
  const auto is_its_pin = [&](const pb::Hold& hold) {
    return is_clients_pin(hold) && hold.run() == reader.key().run && Step{hold.first()} == reader.step();
  };
  if (std::ranges::none_of(pool.view().config->retention().holds(), is_its_pin)) {
    pool.engine.locate({reader.key()}, true, *request.cancellation);
  }
  const uint64_t number = pool.commands.pin(reader.key(), duration, request.caller.name, pool.run,
                                            !request.captures.contains("run"), *request.cancellation);
  reader.keep_askable();
  return about_step({{"pinned_s", duration.count()}, {"pin", number}}, reader);
}

// The request may have waited in a proxy, or in a server that hung, while its sender gave up and pinned the step again.
// So it ends only the pin that it names. If it names none, it ends none that was
// asked for after it arrived, and none once its sender has gone, and the step stays owed (`remove_pins`).
HttpResponse answer_unpin(const PoolAccess& pool, const HttpRequest& request) {
  Parameters parameters(request);
  const std::optional<uint64_t> named = parameters.whole("pin", 0, UINT64_MAX);
  // Off by default, since a release must end a pin of any length. A library turns it on for the pins that it takes by
  // itself. See journal/bugs/closed/python-released-the-users-pin.md.
  const bool only_if_ending = parameters.whole("if_ending", 0, 1).value_or(0) == 1;
  parameters.finish();
  const Step step = parse_step(request.captures.at("step"));
  const Instant now = pool.watch.now();
  const Instant arrived = now - std::chrono::duration_cast<Duration>(request.age());
  const PoolView before = pool.view();
  pool.commands.require_current();
  const PoolView view = pool.view();
  if (view.run().id() == 0) throw HttpError(404, "the pool has no run yet that is its default");
  if (!request.is_awaited()) throw ClientGone();

  const bool names_run = request.captures.contains("run");
  const bool is_bare = !names_run && !named;
  const std::vector<AskedPin> pins = pins_to_release(view, view.selected, step, request.caller.name, named, is_bare);
  uint64_t newest = 0;
  for (const AskedPin& pin : pins) newest = std::max(newest, pin.asked_ms);
  if (!pins.empty()) {
    if (!named && !is_surely_before(newest, arrived, before) && !is_surely_before(newest, arrived, view)) {
      throw HttpError(503, "the pin was not released: the step may have been pinned again since this request arrived");
    }
    if (named && *named != newest) {
      const std::string note = fmt::format(
          "the pin stays until its time is over, since this release may have been meant for an earlier one; to end "
          "it now, add pin={}",
          newest);
      return json_response({{"step", step.value}, {"pin", newest}, {"note", note}}, 202);
    }
  }
  if (only_if_ending && !std::ranges::all_of(pins, &AskedPin::is_ending)) {
    const char* const note = "the pin stays, since another request has asked for it to last longer";
    return json_response({{"step", step.value}, {"pin", newest}, {"note", note}}, 202);
  }
  for (const AskedPin& pin : pins) pool.commands.unpin(pin, step, request.caller.name, only_if_ending, !named);
  // Whoever names no run must not be told that the step is free, unless it is the pin of the given number that has
  // ended.
  if (is_bare || (!names_run && pins.empty())) {
    for (const AskedPin& other : pins_to_release(view, 0, step, request.caller.name, {}, is_bare)) {
      if (std::ranges::count(pins, other.asked_ms, &AskedPin::asked_ms) > 0) continue;
      const char* const note = "a pin that was taken through another run stays; to end it, give its number";
      return json_response({{"step", step.value}, {"pin", other.asked_ms}, {"note", note}}, 202);
    }
  }
  return json_response({{"step", step.value}, {"pinned_s", 0}});
}

HttpResponse answer_run_list(const PoolAccess& pool, const HttpRequest& request) {
  Parameters parameters(request);
  // Off by default, since it needs a round trip to the leader, and fails without one. Turn it on before acting on the
  // answer, which then has every confirmed change. The gain was not measured. No journal entry covers it.
  const bool must_be_current = parameters.whole("current", 0, 1).value_or(0) == 1;
  parameters.finish();
  must_be_current ? pool.commands.require_current() : pool.commands.require_following();
  const PoolView view = pool.view();
  request.budget->reserve_answer(view.config->runs_size() * kBytesPerRun, *request.cancellation);
  return json_response(run_list_json(*view.config, view.histories));
}

}  // namespace driftwell
