#include "platform/admin_routes.h"

#include <spdlog/spdlog.h>

#include <future>
#include <nlohmann/json.hpp>

#include "platform/proto_json.h"
#include "store/wire.h"

namespace driftwell {
namespace {

constexpr size_t kMaxCommandBytes = 64 << 10;

HttpResponse done(const std::string& message) { return {.body = nlohmann::json{{"message", message}}.dump()}; }

HttpResponse run_command(Clock& clock, Node& node, const HttpRequest& request) {
  const auto command = from_json<pb::Command>(request.body);
  const auto* const kind = pb::Command::descriptor()->FindFieldByNumber(command.kind_case());
  if (!kind) throw InputError("the body names no command");
  spdlog::info("the operator {} asks for {}", request.caller.name, kind->name());

  const auto promise = std::make_shared<std::promise<pb::Reply>>();
  std::future<pb::Reply> answered = promise->get_future();
  clock.after({}, [&node, command, promise] {
    node.command(command, [promise](pb::Reply reply) { promise->set_value(std::move(reply)); });
  });
  const pb::Reply reply = answered.get();
  if (reply.outcome() == pb::Reply::REFUSED) throw HttpError(409, "{}", reply.message());
  if (reply.outcome() != pb::Reply::DONE) throw HttpError(503, "no leader answered; {}", reply.message());
  return done(reply.message());
}

HttpResponse show_charter(const Node& node) {
  const auto view = node.view();
  if (!view->caught_up) throw HttpError(503, "this server has not caught up with the pool");
  pb::Charter charter = *view->charter;
  for (auto& note : *charter.mutable_notes()) note.second.clear();
  return {.body = to_json(charter)};
}

SliceRecord decode_upload(ByteView body) try {
  ByteReader reader(body);
  SliceRecord base{.info = from_wire(parse<pb::SliceInfo>(reader.get_bytes()))};
  base.payload = share(Bytes(reader.get_bytes()));
  const Particles particles = unpack(*base.payload);
  if (tally(particles) != base.info.tally || bounds(particles) != base.info.box) {
    throw DataError("its particles do not fit its description");
  }
  return base;
} catch (const DataError& error) {
  throw InputError("the slice is damaged: {}", error.what());
}

HttpResponse take_slice(const Node& node, Store& store, const HttpRequest& request) {
  const SliceRecord base = decode_upload(request.body);
  const RunId incoming = node.view()->charter->incoming_run();
  // The store would sweep it away. The announcement may still be on its way here.
  if (incoming == 0 || base.info.version != Version{.run = incoming}) throw HttpError(503, "that run is not expected");
  store.write({base});
  return done("stored");
}

}  // namespace

Bytes encode_upload(const SliceRecord& base) {
  ByteWriter writer;
  writer.put_bytes(to_wire(base.info).SerializeAsString());
  writer.put_bytes(*base.payload);
  return writer.take();
}

std::vector<Route> admin_routes(Clock& clock, Node& node, Store& store) {
  return {{"POST", kCommandPath, Role::administrator,
           [&clock, &node](const HttpRequest& request) { return run_command(clock, node, request); }, kMaxCommandBytes},
          {"GET", kCharterPath, Role::administrator, [&node](const HttpRequest&) { return show_charter(node); }},
          {"POST", kSlicePath, Role::administrator,
           [&node, &store](const HttpRequest& request) { return take_slice(node, store, request); }, kMaxUploadBytes}};
}

}  // namespace driftwell
