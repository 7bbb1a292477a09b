#include "query/service.h"

#include <atomic>

#include "query/answers/answer_exchange.h"
#include "query/answers/answers.h"
#include "query/answers/cache_key.h"
#include "query/answers/embedded.h"
#include "query/answers/files.h"
#include "query/answers/mass_models.h"
#include "query/answers/replay_answers.h"
#include "query/answers/run_answers.h"
#include "query/answers/snapshots.h"
#include "query/groups/catalogues.h"
#include "query/params.h"
#include "query/run_routes.h"
#include "query/series/series.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

// Of the memory for queries, finished answers get one part in 16, and those that are being put together three.
constexpr uint64_t kMemoryParts = 16, kAnswerParts = 1, kAssemblyParts = 3;
constexpr Duration kSweepEvery = 5s;
// A stream waits for its turn again after this many bytes.
constexpr uint64_t kBytesPerTurn = 1 << 20;

using Question = Answerer (*)(Parameters&);
using Scope = AnswerExchange::Scope;

constexpr uint64_t kAnswersPerTrackPieces = 8;  // These take that part of the memory for answers.
constexpr uint64_t kAnswersPerBody = 8;

uint64_t answer_bytes(const QueryConfig& config) { return config.memory_bytes / kMemoryParts * kAnswerParts; }

// Slow clients can hold all transfers, so those must fit beside the answers, in half as much memory.
uint64_t particles_in_later_scan(const QueryConfig& config) {
  using namespace query_params;
  const double bytes = kSureShareForAnswers / 2 * static_cast<double>(config.limit_bytes);
  return static_cast<uint64_t>(kParticlesInLaterScan * std::min(1.0, bytes / (kMinTransfers * kBytesOfTransfer)));
}

std::string key_of(const StepReader& reader, const HttpRequest& request) {
  ByteWriter key;
  key.put_bytes(reader.standing().why());  // The body carries the mark too.
  key.put_bytes(request.path.substr(request.path.rfind('/')));
  key.put_bytes(request.body);
  for (const auto& [name, value] : request.parameters) {
    key.put_bytes(name);
    key.put_bytes(value);
  }
  return cache_key(reader, key.take());
}

}  // namespace

struct QueryService::Parts {
  Parts(net::Endpoint& net, Executor& executor, Threads& threads, Store& store, CommandSender send_command,
        const QueryConfig& config)
      : clock(net.overlay.clock()),
        watch(clock, threads),
        commands(clock, watch, std::move(send_command), config.seed),
        engine(net, executor, store, engine_options(config)),
        client(net, engine, watch),
        digests(watch, client, net.tree, config.digests_folder, config.seed),
        mass_models(watch, config.limit_bytes),
        catalogues(watch, config.limit_bytes),
        memory(threads, MemoryAccount::of_process(), config.limit_bytes),
        pool{watch, client, commands, digests, mass_models, catalogues, memory, 0, particles_in_later_scan(config)},
        snapshots(pool, net.tree, config.snapshot_folder, config.scratch_folder, config.disk_quota),
        room(threads, config.scratch_folder, config.disk_quota, config.memory_bytes / kMemoryParts * kAssemblyParts,
             memory),
        answers(net.rpc, watch, client, answer_bytes(config) - answer_bytes(config) / kAnswersPerTrackPieces),
        track_pieces(watch, answer_bytes(config) / kAnswersPerTrackPieces),
        max_remembered_body_bytes(answer_bytes(config) / kAnswersPerBody),
        signed_alerts(config.signed_alerts) {
    if (!config.series_folder.empty()) series.emplace(pool, room, net, config);
  }

  QueryEngineOptions engine_options(const QueryConfig& config) {
    return {.threads = config.threads,
            .cpu_share = config.cpu_share,
            .memory_bytes = config.memory_bytes / kMemoryParts * (kMemoryParts - kAnswerParts - kAssemblyParts) +
                            config.spare_memory_bytes,
            .small_run_particles_per_server = config.small_run_particles_per_server,
            .hold = [this](const StepKey& step) { commands.pin_in_background(step); },
            .copy_slice = config.copy_slice};
  }

  HttpResponse answer_once(const PoolAccess& access, const Answerer& answerer, Scope scope,
                           const HttpRequest& request) {
    StepReader reader(access, access.run, request.captures.at("step"), asker_of(request));
    const auto compute = [&] {
      try {
        return answerer(reader, room);
      } catch (const HttpError& error) {
        // With a map from before the step was lost, it is the scan that fails (see StepReader::map).
        const bool has_losses = watch.view()->config->retention().losses().has_since_ms();
        if (error.status == 503 && has_losses) commands.pin_in_background(reader.key(), reader.asker().user);
        throw;
      }
    };
    // A key has the whole body, and is copied twice while its request waits.
    HttpResponse response = request.body.size() > max_remembered_body_bytes
                                ? compute()
                                : answers.get(key_of(reader, request), request.body.empty() ? scope : Scope::server,
                                              *request.cancellation, compute);
    reader.keep_askable();
    response.headers[kStepHeader] = std::to_string(reader.step().value);
    mark(response, reader.standing());
    return response;
  }

  HttpResponse answer(const PoolAccess& access, Question question, Scope scope, const HttpRequest& request) {
    Parameters parameters(request);
    const Answerer answerer = question(parameters);
    parameters.finish();
    for (bool is_first = true;; is_first = false) {
      try {
        return metered(request, [&] { return answer_once(access, answerer, scope, request); });
      } catch (const VersionChanged&) {
        if (!is_first) throw;
      } catch (const ClientGone&) {
        if (request.cancellation->cancelled()) throw;  // Or else it was the client of an equal request.
      }
    }
  }

  // Counts what an answer costs on the request's own thread, and holds a long body to the queries' share as it is sent.
  HttpResponse metered(const HttpRequest& request, const std::function<HttpResponse()>& make) {
    sweep_later();
    const Instant asked = clock.now();
    const Duration before = client.thread_cpu_time();
    HttpResponse response;
    run_serially([&] { response = make(); });
    client.charge(WorkClass::answering, client.thread_cpu_time() - before,
                  response.shared_body ? response.shared_body->size() : 0);
    if (!response.stream) return response;
    response.stream = [this, asked, user = request.caller.name,
                       stream = std::move(response.stream)](const BodySink& sink) {
      Duration charged = client.thread_cpu_time();
      uint64_t bytes = 0;
      const auto paced_sink = [&](ByteView piece) {
        sink(piece);
        if ((bytes += piece.size()) < kBytesPerTurn) return;
        const Duration spent = client.thread_cpu_time();
        client.charge(WorkClass::bulk, spent - std::exchange(charged, spent), 0);
        client.compute({.work_class = WorkClass::bulk,
                        .user = user,
                        .estimated_seconds = price_of_sending(bytes),
                        .asked = asked,
                        .run = [&] { return std::exchange(bytes, 0); }});
      };
      run_serially([&] { stream(paced_sink); });
    };
    return response;
  }

  // Sweeps only while there is something to free, so that a server without queries spends nothing on them.
  void sweep_later() {
    if (sweep_due.exchange(true)) return;
    clock.after(kSweepEvery, [this] {
      sweep_due = false;
      const bool has_models = mass_models.sweep(), has_catalogues = catalogues.sweep();
      if (answers.sweep() || has_models || has_catalogues) sweep_later();
    });
  }

  Clock& clock;
  ViewWatch watch;
  Commands commands;
  QueryEngine engine;
  EngineClient client;
  DigestLog digests;
  MassModels mass_models;
  Catalogues catalogues;
  AnswerMemory memory;
  const PoolAccess pool;
  Snapshots snapshots;
  Room room;
  AnswerExchange answers;
  TrackPieces track_pieces;
  const uint64_t max_remembered_body_bytes;
  std::function<std::vector<std::string>()> signed_alerts;
  std::atomic<bool> sweep_due = false;
  std::optional<Series> series;
};

QueryService::QueryService(net::Endpoint& net, Executor& executor, Threads& threads, Store& store,
                           CommandSender send_command, QueryConfig config)
    : parts_(std::make_unique<Parts>(net, executor, threads, store, std::move(send_command), config)) {
  remove_unused_names(config.scratch_folder);
  parts_->snapshots.start();
}

QueryService::~QueryService() {
  stop();
  parts_->snapshots.join();
  parts_->digests.join();
}

void QueryService::update(std::shared_ptr<const PoolView> view) {
  parts_->engine.update(view);
  parts_->watch.update(view);
  parts_->snapshots.notice(*view);
}

void QueryService::require_current() { parts_->commands.require_current(); }

bool QueryService::has_series_of(const std::string& owner) {
  return parts_->series && parts_->series->has_any_of(owner);
}

void QueryService::forget_digests() { parts_->digests.start_afresh(); }

bool QueryService::lacks_digests() const { return parts_->digests.is_behind(); }

Step QueryService::end_of_digests(RunId run) const { return parts_->digests.fetched_end(run); }

Handover QueryService::handover(const Leaver& leaver) const {
  const Handover series = parts_->series ? parts_->series->handover(leaver) : Handover::safe();
  return parts_->snapshots.handover(leaver) & parts_->digests.handover(leaver) & series;
}

void QueryService::list_snapshots(RunId run, std::function<void(ListedSnapshots)> done) {
  parts_->snapshots.list_for_deletion(run, [&clock = parts_->clock, done = std::move(done)](ListedSnapshots listed) {
    clock.after({}, [done, listed] { done(listed); });
  });
}

void QueryService::stop() { parts_->watch.stop(); }

std::vector<Route> QueryService::routes() {
  Parts& parts = *parts_;
  std::vector<Route> routes = embedded_routes();
  const auto add = [&](const char* method, const char* pattern, auto answer,
                       Freshness freshness = Freshness::following) {
    add_run_route(routes, parts.pool, {method, pattern, Role::researcher}, freshness, answer);
  };
  routes.push_back({"GET", "/v1/runs", Role::researcher,
                    [&parts](const HttpRequest& request) { return answer_run_list(parts.pool, request); }});
  add(
      "GET", "/v1/status",
      [&parts](auto& pool, auto& request) {
        Parameters parameters(request);
        parameters.whole("current", 0, 1);  // The route has acted on it.
        parameters.finish();
        return answer_status(pool, parts.signed_alerts());
      },
      Freshness::last_known);
  add(
      "GET", "/v1/history",
      [&parts](auto& pool, auto& request) { return answer_history(pool, request, parts.signed_alerts()); },
      Freshness::last_known);
  add("GET", "/v1/steps", answer_step_list, Freshness::current);
  add("GET", "/v1/steps/{step}", answer_step, Freshness::for_step);
  const auto add_change = [&](const char* method, const char* pattern, auto answer) {
    add(method, pattern, [answer](const PoolAccess& pool, const HttpRequest& request) {
      request.budget->charge(query_params::kSecondsPerChange);
      return answer(pool, request);
    });
  };
  add_change("POST", "/v1/steps/{step}/pin", answer_pin);
  add_change("DELETE", "/v1/steps/{step}/pin", answer_unpin);
  add_change("POST", "/v1/steps/{step}/replay",
             [&parts](auto& pool, auto& request) { return answer_replay_request(pool, parts.digests, request); });
  add("GET", "/v1/steps/{step}/replay", answer_replay_progress);
  add(
      "GET", "/v1/record", [&parts](auto& pool, auto& request) { return answer_record(pool, parts.digests, request); },
      Freshness::current);
  add(
      "GET", "/v1/steps/{step}/download",
      [&parts](auto& pool, auto& request) { return parts.answer(pool, ask_download, Scope::request, request); },
      Freshness::for_step);
  add(
      "GET", "/v1/snapshots",
      [&parts](auto& pool, auto& request) { return parts.snapshots.answer_list(pool.view(), request); },
      Freshness::current);
  for (const char* pattern : {"/v1/snapshots/{name}", "/v1/snapshots/{layout}/{name}"}) {
    add("GET", pattern,
        [&parts](auto& pool, auto& request) { return parts.snapshots.answer_file(pool.view(), parts.room, request); });
  }

  // Every GET that selects particles is also a POST, whose body is a list of IDs.
  const auto add_selecting = [&](const std::string& pattern, Role role, Freshness freshness, const auto& handler) {
    add_run_route(routes, parts.pool, {"GET", pattern, role}, freshness, handler);
    add_run_route(routes, parts.pool, {"POST", pattern, role, nullptr, kMaxIdBytes}, freshness, handler);
  };
  const auto add_question = [&](const std::string& name, Question question, Scope scope = Scope::pool,
                                Role role = Role::researcher) {
    add_selecting(
        "/v1/steps/{step}/" + name, role, Freshness::for_step,
        [&parts, question, scope](auto& pool, auto& request) { return parts.answer(pool, question, scope, request); });
  };
  add_question("particles", ask_particles, Scope::server);
  add_question("sums", ask_sums);
  add_question("profile", ask_profile);
  add_question("histogram", ask_histogram);
  add_question("projection", ask_projection);
  add_question("shape", ask_shape);
  add_question("pattern-speed", ask_pattern_speed);
  add_question("centres", ask_centres);
  add_question("bound", ask_bound);
  add(
      "GET", "/v1/steps/{step}/groups",
      [&parts](auto& pool, auto& request) { return parts.answer(pool, ask_groups, Scope::pool, request); },
      Freshness::for_step);
  add_question("nearest", ask_nearest, Scope::server);
  add(
      "GET", "/v1/steps/{step}/rotation-curve",
      [&parts](auto& pool, auto& request) { return parts.answer(pool, ask_rotation_curve, Scope::pool, request); },
      Freshness::for_step);
  add_question("field", ask_field);  // Its body is a list of points.
  add_question("expansion", ask_expansion);
  add_question("force-check", ask_force_check, Scope::server, Role::administrator);
  add_selecting("/v1/tracks", Role::researcher, Freshness::following, [&parts](auto& pool, auto& request) {
    return parts.metered(request, [&] { return answer_tracks(pool, parts.room, parts.track_pieces, request); });
  });
  if (!parts.series) return routes;

  Series& series = *parts.series;
  const auto add_for_series = [&](const Route& route, auto answer) {
    add_run_route(
        routes, parts.pool, route, Freshness::following,
        [&parts, &series, answer](auto& pool, auto& request) {
          return parts.metered(request, [&] { return std::invoke(answer, series, pool, request); });
        },
        std::bind_front(&Series::naming_its_run, &series));
  };
  add_for_series({"POST", "/v1/series", Role::researcher, nullptr, kMaxIdBytes}, &Series::answer_order);
  add_for_series({"GET", "/v1/series"}, &Series::answer_list);
  add_for_series({"GET", "/v1/series/{id}"}, &Series::answer_rows);
  add_for_series({"DELETE", "/v1/series/{id}"}, &Series::answer_deletion);
  return routes;
}

}  // namespace driftwell
