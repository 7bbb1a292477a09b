#include "tests/sim/retries.h"

#include <algorithm>

namespace driftwell::sim {
namespace {

constexpr int kMaxAttempts = 5;
constexpr const char* kNote = "overwritten";

}  // namespace

Retries::Retries(World& world, Referee& referee) : world_(world), chance_(world.timeline.chance), referee_(referee) {
  world_.on_view = [this, before = world_.on_view](Host& host, const PoolView& view) {
    before(host, view);
    if (view.caught_up && referee_.promises_apply() && config_version(*view.config) > checked_)
      check_config(*view.config);
  };
}

void Retries::give(const pb::Command& signed_command, OnReply on_reply) {
  orders_.push_back({orders_.size() + 1, signed_command, std::move(on_reply)});
  attempt(orders_.back());
}

void Retries::overwrite_note() {
  pb::Command command;
  command.mutable_note()->set_key(kNote);
  command.mutable_note()->set_value(std::to_string(orders_.size() + 1));
  give(signed_by_operator(command, world_.timeline), [](const pb::Reply&) {});
}

std::string Retries::outstanding() {
  is_mended_ = true;
  return scheduled_ > 0 ? " an order is still being repeated;" : "";
}

void Retries::later(Duration delay, Task task) {
  ++scheduled_;
  world_.timeline.after(delay, [this, task = std::move(task)] {
    --scheduled_;
    task();
  });
}

void Retries::attempt(GivenOrder& order) {
  if (!order.on_reply || order.attempts++ == kMaxAttempts) return;
  if (order.attempts > 1) world_.timeline.count("operator", "(operator) repeats an order");
  const pb::Command command = as_attempt(order.command, order.number, ++nonces_, world_.timeline);
  if (is_mended_) return deliver(order, command);
  later(chance_.happens(0.2) ? chance_.between(0s, 6s) : 0s, [this, &order, command] { deliver(order, command); });
  later(chance_.between(100ms, 4s), [this, &order] { attempt(order); });
}

void Retries::deliver(GivenOrder& order, const pb::Command& command) {
  const std::vector<Host*> reachable = world_.responsive_hosts();
  if (reachable.empty()) return;
  chance_.among(reachable)->command(command, [this, &order](const pb::Reply& reply) {
    if (reply.outcome() == pb::Reply::UNAVAILABLE) return;
    if (referee_.promises_apply() && !order.command.has_status()) check_reply(order, reply);
    if (!is_mended_ && chance_.happens(0.5)) return world_.timeline.count("operator", "(fault) a reply is lost");
    if (order.on_reply) std::exchange(order.on_reply, {})(reply);
  });
}

void Retries::check_reply(GivenOrder& order, const pb::Reply& reply) {
  if (order.first_reply) {
    world_.timeline.count("referee", "(referee) compares two replies to one order");
    require(order.first_reply->outcome() == reply.outcome(), "order {} has two outcomes: '{}' and '{}'", order.number,
            order.first_reply->ShortDebugString(), reply.ShortDebugString());
  }
  order.first_reply = order.first_reply.value_or(reply);
  check_refusal(order);
}

void Retries::check_config(const pb::ClusterConfig& config) {
  checked_ = config_version(config);
  for (const pb::Run& run : config.runs()) {
    for (const auto* request : {&run.submission(), &run.state_order(), &run.last_step_order()}) check_effect(*request);
  }
  const auto note = config.notes().find(kNote);
  if (note == config.notes().end() || (!values_.empty() && values_.back() == note->second)) return;
  require(std::ranges::count(values_, note->second) == 0, "order {} acts twice: its note is back", note->second);
  values_.push_back(note->second);
}

void Retries::check_effect(const pb::Command::SignedRequest& request) {
  const OrderAttempt attempt = attempt_in(request);
  if (attempt.order == 0) return;
  GivenOrder& order = orders_.at(attempt.order - 1);
  if (order.effective_nonce == 0) order.effective_nonce = attempt.nonce;
  require(order.effective_nonce == attempt.nonce, "order {} acts twice: a run follows another attempt", order.number);
  check_refusal(order);
}

void Retries::check_refusal(const GivenOrder& order) {
  if (order.effective_nonce == 0 || !order.first_reply) return;
  require(order.first_reply->outcome() == pb::Reply::DONE, "order {} acts, though it was refused: {}", order.number,
          order.first_reply->message());
}

}  // namespace driftwell::sim
