#include "query/service.h"

#include <atomic>

#include "query/answers/answers.h"
#include "query/answers/embedded.h"
#include "query/answers/files.h"
#include "query/answers/run_answers.h"
#include "query/answers/snapshots.h"
#include "query/holder/holder.h"
#include "query/pool/prefetcher.h"
#include "store/wire.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kAnswersShare = 16;  // One part in so many of the memory.
constexpr Duration kAnswersLast = 10s;
constexpr Duration kSweepEvery = 5s;
constexpr Duration kAdmissionTime = 5s;

using Question = Answerer (*)(Parameters&);

// A stream is never kept, since it holds a slot and a file.
size_t kept_bytes(const HttpResponse& response) { return response.stream ? SIZE_MAX / 4 : response.body.size(); }

std::string key_of(const StepReader& reader, const HttpRequest& request) {
  ByteWriter key;
  key.put(reader.run().id());
  key.put(reader.step());
  key.put_bytes(request.path.substr(request.path.rfind('/')));
  key.put_bytes(request.body);
  for (const auto& [name, value] : request.parameters) {
    key.put_bytes(name);
    key.put_bytes(value);
  }
  return key.take();
}

// Sends the body without a copy.
HttpResponse lend(const std::shared_ptr<const HttpResponse>& kept) {
  if (kept->stream) return *kept;
  return {.content_type = kept->content_type,
          .headers = kept->headers,
          .stream = [kept](const BodySink& sink) { sink(kept->body); },
          .stream_bytes = kept->body.size(),
          .held_bytes = kept->body.size()};
}

}  // namespace

struct QueryService::Parts {
  Parts(Clock& clock, Network& network, Store& store, CommandSender send_command, const QueryConfig& config)
      : clock(clock),
        watch(clock),
        budget(watch, config.threads, config.cpu_share),
        peers(network, watch, budget, [this](ByteView request) { return serve_peer(request); }),
        holder(watch, store, budget, config.memory_bytes - config.memory_bytes / kAnswersShare),
        scatter_gather(watch, peers, budget, [this](const auto&... arguments) { return work(arguments...); }),
        locator(watch, peers, scatter_gather, [this](Instant until) { prefetcher.notice(until); }),
        prefetcher(watch, locator, scatter_gather),
        commands(clock, watch, peers, std::move(send_command)),
        snapshots(pool, config.snapshot_folder),
        room{config.scratch_folder},
        answers(watch, config.memory_bytes / kAnswersShare, kept_bytes) {}

  pb::PartialResult work(const pb::QueryTask& task, const pb::Share& share, Instant deadline) {
    sweep_later();
    if (task.has_write_snapshot() || task.has_list_snapshots()) return snapshots.work(task, share);
    return holder.work(task, share, deadline);
  }

  Bytes serve_peer(ByteView bytes) {
    sweep_later();
    const auto request = parse<pb::PeerRequest>(bytes);
    if (request.has_locate()) return locator.answer(request.locate()).SerializeAsString();
    if (request.has_command()) return commands.pass_on(request.command()).SerializeAsString();
    Bytes reply;
    run_serially([&] { reply = scatter_gather.gather(request.sub_query()).SerializeAsString(); });
    return reply;
  }

  HttpResponse answer_once(const Answerer& answerer, const HttpRequest& request) {
    const std::string& user = request.caller.name;
    StepReader reader(pool, request.captures.at("step"), user);
    HttpResponse response = lend(answers.get(key_of(reader, request), kAnswersLast, [&] {
      budget.take_turn(user, pb::QueryTask::SMALL, watch.now() + kAdmissionTime, [] {});
      return answerer(reader, room);
    }));
    response.stream = [this, user, stream = std::move(response.stream)](const BodySink& sink) {
      stream([&](ByteView bytes) {
        sink(bytes);
        budget.charge(user);
      });
    };
    commands.keep_askable(reader.step());
    response.headers[kStepHeader] = std::to_string(reader.step().value);
    return response;
  }

  HttpResponse answer(Question question, const HttpRequest& request) {
    Parameters parameters(request);
    const Answerer answerer = question(parameters);
    parameters.finish();
    try {
      return answer_once(answerer, request);
    } catch (const VersionChanged&) {
      return answer_once(answerer, request);
    }
  }

  // Every GET that selects particles is also a POST, whose body is a list of IDs.
  void add_selecting(std::vector<Route>& routes, const std::string& pattern, Role role,
                     const std::function<HttpResponse(const HttpRequest&)>& handler) {
    const auto serially = [this, handler](const HttpRequest& request) {
      sweep_later();
      HttpResponse response;
      run_serially([&] { response = handler(request); });
      return response;
    };
    routes.push_back({"GET", pattern, role, serially});
    routes.push_back({"POST", pattern, role, serially, kMaxIdBytes});
  }

  // Sweeps only while there is something to free, so that a server without queries spends nothing on them.
  void sweep_later() {
    if (sweep_due.exchange(true)) return;
    clock.after(kSweepEvery, [this] {
      sweep_due = false;
      const std::array left{holder.sweep(), locator.sweep(), answers.sweep(kAnswersLast)};
      if (left != decltype(left){}) sweep_later();
    });
  }

  Clock& clock;
  ViewWatch watch;
  Budget budget;
  Peers peers;
  Holder holder;
  ScatterGather scatter_gather;
  Locator locator;
  Prefetcher prefetcher;
  Commands commands;
  const PoolAccess pool{watch, peers, budget, scatter_gather, locator, commands};
  Snapshots snapshots;
  Room room;
  Memo<HttpResponse> answers;
  std::atomic<bool> sweep_due = false;
};

QueryService::QueryService(Clock& clock, Network& network, Store& store, CommandSender send_command, QueryConfig config)
    : parts_(std::make_unique<Parts>(clock, network, store, std::move(send_command), config)) {
  remove_unused_names(config.scratch_folder);
}

QueryService::~QueryService() {
  stop();
  parts_->peers.drain();
  parts_->snapshots.join();
  parts_->prefetcher.join();
}

void QueryService::update(std::shared_ptr<const PoolView> view) {
  parts_->watch.update(view);
  parts_->snapshots.notice(*view);
}

void QueryService::stop() { parts_->watch.stop(); }

std::vector<Route> QueryService::routes() {
  Parts& parts = *parts_;
  std::vector<Route> routes = embedded_routes();
  const auto add = [&](const char* method, const char* pattern, auto answer) {
    routes.push_back({method, pattern, Role::researcher,
                      [&parts, answer](const HttpRequest& request) { return answer(parts.pool, request); }});
  };
  add("GET", "/v1/status", answer_status);
  add("GET", "/v1/history", answer_history);
  add("GET", "/v1/steps", answer_step_list);
  add("GET", "/v1/steps/{step}", answer_step);
  add("POST", "/v1/steps/{step}/pin", answer_pin);
  add("GET", "/v1/steps/{step}/download",
      [&parts](auto&, auto& request) { return parts.answer(ask_download, request); });
  add("GET", "/v1/snapshots", [&parts](auto&, auto& request) { return parts.snapshots.answer_list(request); });
  add("GET", "/v1/snapshots/{name}", [&parts](auto&, auto& request) { return parts.snapshots.answer_file(request); });

  const auto add_question = [&](const std::string& name, Question question, Role role = Role::researcher) {
    parts.add_selecting(routes, "/v1/steps/{step}/" + name, role,
                        [&parts, question](const HttpRequest& request) { return parts.answer(question, request); });
  };
  add_question("particles", ask_particles);
  add_question("sums", ask_sums);
  add_question("profile", ask_profile);
  add_question("histogram", ask_histogram);
  add_question("projection", ask_projection);
  add_question("centres", ask_centres);
  add_question("force-check", ask_force_check, Role::administrator);
  parts.add_selecting(routes, "/v1/tracks", Role::researcher,
                      [&parts](const HttpRequest& request) { return answer_tracks(parts.pool, parts.room, request); });
  return routes;
}

}  // namespace driftwell
