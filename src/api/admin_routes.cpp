#include "api/admin_routes.h"

#include <spdlog/spdlog.h>

#include <future>
#include <nlohmann/json.hpp>
#include <thread>

#include "cluster/catalog/former_members.h"
#include "cluster/consensus/quorum.h"
#include "cluster/repair/departures.h"
#include "formats/duplicate_finder.h"
#include "platform/network/dial.h"
#include "platform/proto_json.h"
#include "platform/trust/signed_request.h"
#include "query/answers/parameters.h"
#include "query/watch.h"
#include "store/wire.h"
#include "world/packed_blocks.h"

namespace driftwell {
namespace {

constexpr size_t kMaxCommandBytes = 64 << 10;
constexpr std::chrono::seconds kTimeToRejoin(20);
constexpr std::chrono::milliseconds kLookAgainAfter(50);

HttpResponse done(const std::string& message) { return {.body = nlohmann::json{{"message", message}}.dump()}; }

// A series knows only its token's name, and the leader deletes it while that name is revoked. So the revocation must
// stand until all of them have gone.
void require_name_without_series(const AccessList& access, QueryService& queries, const pb::Command::Note& note) {
  pb::AccessRecord record;
  try {
    record = access.verify(note.value());
  } catch (const DataError&) {
    return;  // It is no token.
  }
  const bool ends_a_revocation =
      record.kind() == pb::AccessRecord::TOKEN && !record.revoked() && access.is_revoked(record.kind(), record.name());
  if (ends_a_revocation && queries.has_series_of(record.name()))
    throw HttpError(503, "the series of {}'s revoked token are still being deleted", record.name());
}

HttpResponse run_command(Clock& clock, Node& node, QueryService& queries, const AccessList& access,
                         const HttpRequest& request) {
  auto command = from_json<pb::Command>(request.body);
  // The order is kept as it was signed, and later versions will hold the pool to all that it says.
  try {
    from_json<pb::Command>(request.body, LaterFields::refused);
  } catch (const InputError& error) {
    throw InputError("this command needs a later version; upgrade the servers first ({})", error.what());
  }
  const auto* const kind = pb::Command::descriptor()->FindFieldByNumber(command.kind_case());
  if (!kind) throw InputError("the body names no command");
  if (command.has_note()) require_name_without_series(access, queries, command.note());
  spdlog::info("the operator {} asks for {}", request.caller.name, kind->name());
  command.mutable_signed_request()->set_authorization(request.caller.signature);
  command.mutable_signed_request()->set_body(request.body);

  const auto promise = std::make_shared<std::promise<pb::Reply>>();
  std::future<pb::Reply> answered = promise->get_future();
  clock.after({}, [&node, command, promise] {
    node.command(command, [promise](pb::Reply reply) { promise->set_value(std::move(reply)); });
  });
  const pb::Reply reply = answered.get();
  if (reply.outcome() == pb::Reply::REFUSED) throw HttpError(409, "{}", reply.message());
  if (reply.outcome() != pb::Reply::DONE && is_departure(command) && node.view()->is_in_touch(clock.now()))
    throw HttpError(503, "the departure of {} is not over yet", name_to_depart(command));
  if (reply.outcome() != pb::Reply::DONE) throw HttpError(503, "no leader answered; {}", reply.message());
  if (!reply.has_others_absent_ms()) return done(reply.message());
  return {.body = nlohmann::json{{"message", reply.message()}, {"others_absent_ms", reply.others_absent_ms()}}.dump()};
}

// What it takes to upload particles, to branch a run and to number an order.
pb::ClusterConfig part_for_submitters(const pb::ClusterConfig& whole) {
  pb::ClusterConfig part;
  *part.mutable_runs() = whole.runs();
  *part.mutable_deletions() = whole.deletions();
  *part.mutable_removals() = whole.removals();
  part.set_runs_submitted(whole.runs_submitted());
  if (const auto note = whole.notes().find(kUnconfirmedNote); note != whole.notes().end())
    part.mutable_notes()->insert(*note);
  for (const pb::MemberEntry& member : whole.members()) {
    pb::MemberEntry& entry = *part.add_members();
    entry.set_state(member.state());
    (*entry.mutable_server() = member.server()).clear_address();
  }
  return part;
}

HttpResponse show_config(const Clock& clock, const Node& node, QueryService& queries, const HttpRequest& request) {
  // Off by default, since it needs a leader. Turn it on before acting on the answer, which then has every confirmed
  // change. The gain was not measured. No journal entry covers it.
  if (Parameters(request).whole("current", 0, 1) == 1U) queries.require_current();
  const auto view = node.view();
  if (!view->is_in_touch(clock.now())) throw out_of_touch(*view);
  pb::ClusterConfig config =
      request.caller.role == Role::submitter ? part_for_submitters(*view->config) : *view->config;
  if (request.caller.name.starts_with(kLabSigner)) {  // It needs only to count its servers, and to number a removal.
    config.clear_runs();
    config.clear_deletions();
    config.clear_runs_submitted();
    config.clear_notes();
  }
  if (const auto only = request.parameters.find("run"); only != request.parameters.end()) {
    const auto is_other = [&](const pb::Run& run) { return !run.hidden() && run_id_text(run.id()) != only->second; };
    auto& runs = *config.mutable_runs();
    runs.erase(std::remove_if(runs.begin(), runs.end(), is_other), runs.end());
  }
  for (auto& note : *config.mutable_notes()) {
    if (!note.first.starts_with(kFormerMemberNote) && note.first != kUnconfirmedNote) note.second.clear();
  }
  return {.body = to_json(config)};
}

// The body names the server, so that whoever has seen the request cannot repeat it on the others.
HttpResponse reset_history(Clock& clock, Node& node, QueryService& queries, const HttpRequest& request) {
  if (server_id(request.body) != node.view()->self) throw InputError("that is the name of another server");
  const auto promise = std::make_shared<std::promise<uint64_t>>();
  std::future<uint64_t> dropped = promise->get_future();
  clock.after({}, [&node, promise] {
    node.fetch_histories_anew();
    promise->set_value(node.view()->last_append.first);
  });
  const uint64_t old_epoch = dropped.get();
  const Instant deadline = clock.now() + kTimeToRejoin;
  while (node.view()->last_append.first == old_epoch) {
    if (clock.now() > deadline) throw HttpError(503, "no leader has sent this server the history yet");
    std::this_thread::sleep_for(kLookAgainAfter);
  }
  queries.forget_digests();
  return done("fetched");
}

HttpResponse dial_back(const HttpRequest& request) {
  if (request.caller.role != Role::key_holder && !request.caller.name.starts_with(kLabSigner))
    throw HttpError(403, "this needs a lab's invitation");
  const Address address = Address::parse(request.body);
  try {
    TrialSocket(address).connect();
  } catch (const Error& error) {
    spdlog::debug("cannot call {} back: {}", request.caller.name, error.what());
  }
  return done("dialled");
}

// A few bytes can stand for many particles, so only one block of them is in memory at a time.
void check_uploaded_particles(ByteView payload, const SliceInfo& info) {
  Tally total;
  GridBox box;
  DuplicateFinder duplicates;
  for_packed_blocks(payload, [&](ByteView, const Particles& block) {
    total += tally(block);
    if (total.count > info.tally.count) throw DataError("it has more particles than its description");
    box += bounds(block);
    duplicates.add(block.id);
  });
  if (total != info.tally || box != info.box) throw DataError("its particles do not fit its description");
  if (const auto id = duplicates.find()) throw InputError("duplicate particle ID {}: IDs must be unique", *id);
}

// Whoever reads a slice has all of it in memory, unpacked.
void check_slice_fits(const Node& node, uint64_t particles) {
  constexpr uint64_t kBytesOfAReadParticle = 128;
  const auto view = node.view();
  const pb::MemberEntry* self = find_member(*view->config, view->self);
  const uint64_t memory = self ? self->server().memory_bytes() : 0;
  if (memory > 0 && particles > memory / kBytesOfAReadParticle)
    throw HttpError(413, "a slice of {} particles does not fit in this server's memory", particles);
}

// The store would sweep any other away. The announcement may still be on its way here.
pb::Hold announcement_of(const Node& node, const Version& version) {
  const auto view = node.view();
  const auto holds = holds_of(view->config->retention(), version.run, pb::Hold::UPLOAD);
  if (version.epoch != Epoch{} || holds.empty()) throw HttpError(503, "that run is not expected");
  return *holds.front();
}

// With this slice, which may have come before.
uint64_t particles_uploaded(const Store& store, const SliceInfo& added) {
  uint64_t count = added.tally.count;
  for (const Version& version : store.versions(added.version.run)) {
    for (const SliceInfo& slice : store.slices(version))
      count += version == added.version && slice.slice == added.slice ? 0 : slice.tally.count;
  }
  return count;
}

HttpResponse take_slice(const Node& node, Store& store, const HttpRequest& request) try {
  ByteReader reader(request.body);
  const SliceInfo info = from_wire(parse<pb::SliceInfo>(reader.get_bytes()));
  const ByteView payload = reader.get_bytes();
  const pb::Hold announced = announcement_of(node, info.version);
  const bool is_announced = announced.charged_to() == request.caller.name &&
                            info.tally.count <= announced.particles() &&
                            particles_uploaded(store, info) <= announced.particles();
  if (request.caller.role == Role::submitter && !is_announced)
    throw HttpError(403, "this key has not announced those particles");
  check_slice_fits(node, info.tally.count);
  check_uploaded_particles(payload, info);
  store.write({{.info = info, .payload = share(Bytes(payload))}});
  return done("stored");
} catch (const DataError& error) {
  throw InputError("the slice is damaged: {}", error.what());
}

}  // namespace

Bytes encode_upload(const SliceRecord& base) {
  ByteWriter writer;
  writer.put_bytes(to_wire(base.info).SerializeAsString());
  writer.put_bytes(*base.payload);
  return writer.take();
}

std::vector<Route> admin_routes(Clock& clock, Node& node, Store& store, QueryService& queries,
                                const AccessList& access) {
  return {
      {"POST", kCommandPath, Role::submitter,
       [&clock, &node, &queries, &access](const HttpRequest& request) {
         return run_command(clock, node, queries, access, request);
       },
       kMaxCommandBytes},
      {"GET", kConfigPath, Role::submitter,
       [&clock, &node, &queries](const HttpRequest& request) { return show_config(clock, node, queries, request); }},
      {"POST", kDialBackPath, Role::submitter, dial_back, kMaxCommandBytes},
      {"GET", kTrustOrderPath, Role::key_holder,
       [&node](const HttpRequest&) { return HttpResponse{.body = to_json(node.view()->config->disks_trusted())}; }},
      {"POST", kHistoryResetPath, Role::key_holder,
       [&clock, &node, &queries](const HttpRequest& request) { return reset_history(clock, node, queries, request); },
       kMaxCommandBytes},
      {"POST", kSlicePath, Role::submitter,
       [&node, &store](const HttpRequest& request) { return take_slice(node, store, request); }, kMaxUploadBytes}};
}

}  // namespace driftwell
