#include "net/rpc.h"

#include <algorithm>
#include <limits>

namespace driftwell::net {
namespace {

using Kind = pb::RpcFrame;
using Status = CallResult::Status;

pb::Frame rpc_frame(pb::RpcFrame::Kind kind, uint64_t call, uint32_t attempt = 0) {
  pb::Frame frame;
  frame.mutable_rpc()->set_kind(kind);
  frame.mutable_rpc()->set_call(call);
  frame.mutable_rpc()->set_attempt(attempt);
  return frame;
}

SharedBytes or_empty(SharedBytes bytes) { return bytes ? std::move(bytes) : share({}); }

}  // namespace

void Cancellation::on_cancel(Task task) { cancelled_ ? task() : tasks_.push_back(std::move(task)); }

void Cancellation::cancel() {
  cancelled_ = true;
  for (const Task& task : std::exchange(tasks_, {})) task();
}

Handle& Handle::operator=(Handle&& other) noexcept {
  const Handle replaced(std::exchange(cancel_, std::exchange(other.cancel_, {})));
  return *this;
}

Handle::~Handle() {
  if (cancel_) cancel_();
}

Rpc::Rpc(Overlay& overlay) : overlay_(overlay), clock_(overlay.clock()), next_id_(overlay.incarnation()) {
  overlay_.on_frame(pb::Frame::kRpc, [this](const Arrival& arrival) { receive(arrival); });
  overlay_.on_hangup([this](ServerId peer) {
    std::vector<uint64_t> failed;
    for (const auto& [id, call] : outgoing_) {
      if (call.to == peer) failed.push_back(id);
    }
    for (const uint64_t id : failed) finish(id, {Status::silent, nullptr, "its process is gone"});
  });
  clock_.after(kTick, lifetime_.guard([this] { tick(); }));
}

void Rpc::serve(pb::Method method, Handler handler) { handlers_[method] = std::move(handler); }

void Rpc::receive(const Arrival& arrival) {
  switch (arrival.frame.rpc().kind()) {
    case Kind::REQUEST:
      return take_request(arrival);
    case Kind::CHECK:
    case Kind::RESEND:
    case Kind::RELEASE:
      return take_from_caller(arrival);
    default:
      return take_from_callee(arrival);
  }
}

void Rpc::tick() {
  clock_.after(kTick, lifetime_.guard([this] { tick(); }));
  const Instant now = clock_.now();
  // On the call's own lane, the cancellation does not overtake the request.
  for (const auto& [id, to, options] : std::exchange(cancelled_, {})) {
    overlay_.send(to, options.lane, rpc_frame(Kind::RELEASE, id), nullptr, {.dial = options.dial});
  }
  std::vector<std::pair<uint64_t, CallResult>> failed;
  for (auto& [id, call] : outgoing_) {
    if (std::min(overlay_.health().silence(call.to), now - call.began) >= call.max_silence) {
      failed.emplace_back(id, CallResult{Status::silent, nullptr, "it does not answer"});
    } else if (now - call.began >= call.options.timeout) {
      failed.emplace_back(id, CallResult{Status::timed_out, nullptr, "it has not responded in time"});
    } else if (now - call.checked >= call.until_check && call.to != overlay_.self()) {
      call.checked = now;
      call.until_check = kProbeEvery;
      call.passage.note_check(send_to_callee(call, call.options.lane, rpc_frame(Kind::CHECK, id, call.attempt)));
    }
  }
  for (auto& [id, result] : failed) finish(id, std::move(result));
  if (now >= next_expiry_) expire_incoming();
}

// ---- The caller ----

Handle Rpc::call(ServerId to, pb::Method method, SharedBytes request, const CallOptions& options,
                 std::function<void(CallResult)> done) {
  const bool needs_link = options.dial ? !overlay_.is_connected(to) : !overlay_.is_established(to);
  const uint64_t id = next_id_++;
  Outgoing& call = outgoing_[id] = {
      .to = to,
      .method = method,
      .request = std::move(request),
      .options = options,
      .max_silence = std::max(options.max_silence, needs_link ? options.max_silence_unconnected : Duration{}),
      .began = clock_.now(),
      .done = std::move(done)};
  send_request(id, call);
  return Handle(lifetime_.guard([this, id] { cancel(id); }));
}

void Rpc::send_request(uint64_t id, Outgoing& call) {
  call.checked = clock_.now();
  const auto left = std::chrono::ceil<std::chrono::milliseconds>(call.began + call.options.timeout - clock_.now());
  pb::Frame frame = rpc_frame(Kind::REQUEST, id, ++call.attempt);
  frame.mutable_rpc()->set_method(call.method);
  frame.mutable_rpc()->set_timeout_ms(std::clamp<int64_t>(left.count(), 0, std::numeric_limits<uint32_t>::max()));
  call.passage = send_to_callee(call, call.options.lane, std::move(frame), call.request);
}

Passage Rpc::send_to_callee(const Outgoing& call, Lane lane, pb::Frame frame, SharedBytes body) {
  return overlay_.send(call.to, lane, std::move(frame), std::move(body),
                       {.awaits_answer = true, .dial = call.options.dial});
}

void Rpc::take_from_callee(const Arrival& arrival) {
  const pb::RpcFrame& frame = arrival.frame.rpc();
  const uint64_t id = frame.call();
  const auto found = outgoing_.find(id);
  if (found == outgoing_.end() || found->second.to != arrival.from) return;
  Outgoing& call = found->second;

  if (frame.kind() == Kind::UNKNOWN && frame.attempt() == call.attempt) {
    if (overlay_.may_still_arrive(call.passage)) return;
    overlay_.event("request resent");
    send_request(id, call);
  } else if (frame.kind() == Kind::WORKING && call.options.lane >= Lane::query) {
    call.until_check =
        std::clamp(kGrowthBetweenChecks * (call.checked - call.began), kProbeEvery, kLongestBetweenChecks);
  } else if (frame.kind() == Kind::RESPONDED) {
    send_to_callee(call, Lane::control, rpc_frame(Kind::RESEND, id, frame.attempt()));
  } else if (frame.kind() == Kind::RESPONSE && frame.has_error()) {
    finish(id, {Status::refused, nullptr, frame.error()});
  } else if (frame.kind() == Kind::RESPONSE) {
    finish(id, {Status::ok, or_empty(arrival.body), ""});
  }
}

void Rpc::finish(uint64_t id, CallResult result) {
  auto call = outgoing_.extract(id);
  if (!call) return;  // The callback of another call has cancelled it.
  const bool callee_holds_something =
      result.status == Status::ok ? result.body->size() >= kMinBytesToRelease : result.status != Status::refused;
  if (callee_holds_something) {
    overlay_.send(call.mapped().to, Lane::control, rpc_frame(Kind::RELEASE, id), nullptr,
                  {.dial = call.mapped().options.dial});
  }
  call.mapped().done(std::move(result));
}

// Handles are destroyed at awkward moments, such as when a server shuts down, so the callee is told at the next tick.
void Rpc::cancel(uint64_t id) {
  if (auto call = outgoing_.extract(id)) cancelled_.push_back({id, call.mapped().to, call.mapped().options});
}

// ---- The callee ----

void Rpc::take_request(const Arrival& arrival) {
  const pb::RpcFrame& frame = arrival.frame.rpc();
  const IncomingKey key{arrival.from, frame.call()};
  if (incoming_.contains(key)) return;
  const Request request{.from = arrival.from,
                        .lane = arrival.lane,
                        .deadline = clock_.now() + std::chrono::milliseconds(frame.timeout_ms()),
                        .body = or_empty(arrival.body),
                        .cancellation = std::make_shared<Cancellation>(),
                        .path = arrival.path};
  incoming_[key] = {.lane = request.lane, .expires = request.deadline, .cancellation = request.cancellation};

  const auto handler = handlers_.find(frame.method());
  if (++working_for_[request.from] > kMaxOpenCallsPerCaller) return respond(key, nullptr, "it has too many open calls");
  if (handler == handlers_.end()) return respond(key, nullptr, "it does not serve that method");
  try {
    handler->second(request, responder_for(key));
  } catch (const Error& error) {
    respond(key, nullptr, error.what());
  }
}

Responder Rpc::responder_for(const IncomingKey& key) {
  const auto on_loop = lifetime_.guard(std::bind_front(&Rpc::respond, this, key));
  const auto post = [&clock = clock_, on_loop](SharedBytes body, std::optional<std::string> error) {
    clock.after({}, std::bind_front(on_loop, std::move(body), std::move(error)));
  };
  return {[post](SharedBytes body) { post(std::move(body), std::nullopt); },
          [post](std::string why) { post(nullptr, std::move(why)); }};
}

void Rpc::respond(const IncomingKey& key, SharedBytes body, std::optional<std::string> error) {
  const auto found = incoming_.find(key);
  if (found == incoming_.end() || found->second.state != Incoming::State::working) return;
  Incoming& call = found->second;
  --working_for_[key.first];
  call.state = Incoming::State::responded;
  call.cancellation.reset();
  call.response = std::move(body);
  call.error = std::move(error);
  call.expires = clock_.now() + kResponseKeptFor;
  send_response(key, call);
}

void Rpc::send_response(const IncomingKey& key, Incoming& call) {
  pb::Frame frame = rpc_frame(Kind::RESPONSE, key.second, ++call.attempt);
  if (call.error) frame.mutable_rpc()->set_error(*call.error);
  call.passage = overlay_.send(key.first, call.lane, std::move(frame), call.response);
}

void Rpc::take_from_caller(const Arrival& arrival) {
  const pb::RpcFrame& frame = arrival.frame.rpc();
  const IncomingKey key{arrival.from, frame.call()};
  const auto answer = [&](pb::RpcFrame::Kind kind, Lane lane, uint32_t attempt) {
    // If a response has been lost, the route back may be broken. Awaiting the caller's answer gets it repaired.
    return overlay_.send(arrival.from, lane, rpc_frame(kind, frame.call(), attempt), nullptr,
                         {.awaits_answer = kind == Kind::RESPONDED});
  };
  const auto found = incoming_.find(key);
  if (found == incoming_.end()) {
    if (frame.kind() == Kind::CHECK) answer(Kind::UNKNOWN, Lane::control, frame.attempt());
    return;
  }
  Incoming& call = found->second;
  if (frame.kind() == Kind::RELEASE) return release(key, call);
  if (call.state != Incoming::State::responded) return void(answer(Kind::WORKING, Lane::control, 0));

  call.expires = clock_.now() + kResponseKeptFor;
  if (frame.kind() == Kind::CHECK) return call.passage.note_check(answer(Kind::RESPONDED, call.lane, call.attempt));
  if (frame.attempt() != call.attempt || overlay_.may_still_arrive(call.passage)) return;
  overlay_.event("response resent");
  send_response(key, call);
}

// The entry stays for a while, so that a late copy of the request does not run the handler again.
void Rpc::release(const IncomingKey& key, Incoming& call) {
  if (call.state == Incoming::State::working) --working_for_[key.first];
  const std::shared_ptr<Cancellation> cancellation = std::move(call.cancellation);
  call = {.state = Incoming::State::released, .expires = clock_.now() + kResponseKeptFor};
  if (cancellation) cancellation->cancel();
}

void Rpc::expire_incoming() {
  const Instant now = clock_.now();
  next_expiry_ = now + kProbeEvery;
  for (auto entry = incoming_.begin(); entry != incoming_.end();) {
    auto& [key, call] = *entry;
    if (now >= call.expires && call.state == Incoming::State::working) release(key, call);
    entry = now >= call.expires ? incoming_.erase(entry) : std::next(entry);
  }
}

}  // namespace driftwell::net
