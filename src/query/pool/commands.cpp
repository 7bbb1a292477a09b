#include "query/pool/commands.h"

#include "query/pool/paths.h"
#include "store/wire.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

constexpr Duration kReplyTime = 3s;
constexpr Duration kStatusTime = 700ms;  // Better the local view than a long wait.
constexpr Duration kPromised = 35s;      // 30 s, and some for the answer to arrive.
constexpr size_t kReplyBytes = 8 << 20;

pb::Reply unavailable() {
  pb::Reply reply;
  reply.set_outcome(pb::Reply::UNAVAILABLE);
  return reply;
}

pb::Reply await_reply(Clock& clock, const CommandSender& sender, pb::Command command, Duration longest) {
  const auto promise = std::make_shared<std::promise<pb::Reply>>();
  std::future<pb::Reply> reply = promise->get_future();
  clock.after(Duration(0), [&sender, promise, command = std::move(command)] {
    sender(command, [promise](pb::Reply given) { promise->set_value(std::move(given)); });
  });
  return reply.wait_for(longest) == std::future_status::ready ? reply.get() : unavailable();
}

}  // namespace

Commands::Commands(Clock& clock, const ViewWatch& watch, Peers& peers, CommandSender sender)
    : clock_(clock),
      watch_(watch),
      peers_(peers),
      sender_(std::move(sender)),
      replies_(watch, kReplyBytes, [](const pb::Reply& reply) { return reply.SpaceUsedLong(); }) {}

// In a large pool it goes up the tree, or the leader would have every server for a peer.
pb::Reply Commands::send(const pb::Command& command) {
  const ViewPtr view = watch_.view();
  if (command.has_status() && view->leader == 0) return unavailable();
  if (!is_close_knit(*view)) {
    pb::PeerRequest request;
    *request.mutable_command() = command;
    if (const SharedBytes reply = ask_ancestors(peers_, *view, request, watch_.now() + kReplyTime)) {
      return parse<pb::Reply>(*reply);
    }
  }
  return await_reply(clock_, sender_, command, command.has_status() ? kStatusTime : kReplyTime);
}

pb::Reply Commands::pass_on(const pb::Command& command) {
  if (!command.has_status() && !command.has_pin()) throw DataError("a query has no use for that command");
  return send(command);
}

std::shared_ptr<const pb::Reply> Commands::status(Duration max_age) {
  return replies_.get("status", max_age, [&] {
    pb::Command command;
    command.set_status(true);
    return send(command);
  });
}

void Commands::pin(Step step, std::chrono::seconds duration, const std::string& owner) {
  const RunId run = watch_.view()->run().id();
  const Instant asked = watch_.now();
  pb::Command command;
  command.set_run(run);
  command.mutable_pin()->set_owner(owner);
  command.mutable_pin()->set_step(step.value);
  command.mutable_pin()->set_seconds(static_cast<uint32_t>(duration.count()));
  const pb::Reply reply = send(command);
  if (reply.outcome() == pb::Reply::REFUSED) {
    // If the step is still there, too many are pinned, or it is about to go.
    throw HttpError(is_stored(*watch_.view(), step) ? 429 : 410, "step {} cannot be kept: {}", step.value,
                    reply.message());
  }
  if (reply.outcome() != pb::Reply::DONE) {
    throw HttpError(503, "the pool has no leader to promise that step {} will be kept", step.value);
  }
  const std::lock_guard lock(mutex_);
  std::erase_if(pinned_until_, [&](const auto& pinned) { return pinned.second < asked; });
  Instant& until = pinned_until_[{run, step}];
  until = std::max<Instant>(until, asked + duration);
}

bool Commands::will_stay(Step step) const { return watch_.view()->available_for(step, watch_.now()) >= kPromised; }

void Commands::keep_askable(Step step) {
  if (will_stay(step)) return;
  {
    const std::lock_guard lock(mutex_);
    const auto pinned = pinned_until_.find({watch_.view()->run().id(), step});
    if (pinned != pinned_until_.end() && pinned->second > watch_.now() + kPromised) return;
  }
  replies_.sweep(kPromised);
  replies_.get(fmt::format("pin {}", step.value), Duration(0), [&] {  // One command for all who need it now.
    pin(step, kBriefPin);
    return pb::Reply();
  });
}

}  // namespace driftwell
