#include "query/answers/commands.h"

#include <spdlog/spdlog.h>

#include "env/http.h"
#include "query/answers/step_reader.h"
#include "query/client_wait.h"
#include "store/wire.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

constexpr Duration kReplyTime = 3s;
constexpr Duration kStatusTime = 700ms;  // Better the local view than a long wait.
constexpr Duration kAppendArrives = 1s;  // Far longer than it takes, unless this server is left out.
constexpr Duration kTimeToElect = 4s;    // From a leader's last word to the next one's first, as a rule.
constexpr Duration kPromised = 35s;      // 30 s, and some for the answer to arrive.
// A pin waits for a majority's disks, and for seconds while the pool recovers from a failure. So it is asked for before
// it is needed. A visitor thinks for about 10 s between queries, and seldom for longer than a renewal is early. A
// step's first pin comes later, since most recent steps that are asked about once are never asked about again.
constexpr std::chrono::seconds kBriefPin = 75s;
constexpr Duration kRenewEarlyBy = 23s;
constexpr Duration kPinEarlyBy = 5s;
constexpr size_t kReplyBytes = 8 << 20;

pb::Reply unavailable() {
  pb::Reply reply;
  reply.set_outcome(pb::Reply::UNAVAILABLE);
  return reply;
}

void forget_work(pb::Reply& status) {
  for (pb::ServerStatus& server : *status.mutable_servers()) {
    server.clear_owned();
    server.clear_followed();
    server.clear_particles();
    server.clear_busy_s();
    server.clear_speed();
    server.clear_ranges();
  }
}

pb::Command pin_command(const StepKey& step, std::chrono::seconds duration, const std::string& user,
                        bool may_be_owed = false) {
  pb::Command command;
  command.set_run(step.run);
  command.mutable_pin()->set_step(step.step.value);
  command.mutable_pin()->set_seconds(static_cast<uint32_t>(duration.count()));
  command.mutable_pin()->set_charged_to(user);
  command.mutable_pin()->set_may_be_owed(may_be_owed);
  return command;
}

// The pool's own pins are for `latest`. On small disks it can keep its pace only if they end as soon as they may.
bool must_be_short(const PoolView& view, const std::string& user) {
  return user.empty() && view.config->retention().lacks_recent_steps();
}

std::chrono::seconds brief_term(const PoolView& view, const std::string& user) {
  return must_be_short(view, user) ? kShortestPinForLatest : kBriefPin;
}

Duration owed_to_visitors_for(const PoolView& view, const StepKey& step, Instant now) {
  Instant until = now;
  for (const pb::Hold& owed : view.config->retention().owed()) {
    if (owed.charged_to().empty() || owed.run() != step.run || owed.first() != step.step.value) continue;
    const auto left_ms = static_cast<int64_t>(owed.expires_ms() - view.config->retention().clock_ms());
    until = std::max<Instant>(until, view.config_received + 1ms * std::clamp<int64_t>(left_ms, 0, INT32_MAX));
  }
  return until - now;
}

}  // namespace

Commands::Commands(Clock& clock, const ViewWatch& watch, CommandSender sender, uint64_t seed)
    : clock_(clock),
      watch_(watch),
      sender_(std::move(sender)),
      replies_(watch, kReplyBytes, [](const pb::Reply& reply) { return reply.SpaceUsedLong(); }),
      read_barriers_(watch, kReplyBytes, [](const ReadBarrier&) { return size_t{0}; }),
      random_(seed) {}

pb::Reply Commands::send(const pb::Command& command) {
  const bool only_reads = command.has_status() || command.has_read_barrier();
  if (only_reads && watch_.view()->leader == 0) return unavailable();
  const auto reply = std::make_shared<pb::Reply>();
  const auto replied = std::make_shared<Latch>(watch_.threads());
  clock_.after({}, [this, command, reply, replied] {
    sender_(command, [reply, replied](pb::Reply given) {
      *reply = std::move(given);
      replied->open();
    });
  });
  const Instant began = clock_.now();
  const bool has_reply = replied->wait_for(command.has_status() ? kStatusTime : kReplyTime);
  if (const Duration took = clock_.now() - began; took > query_params::kSlowEnoughToLog) {
    spdlog::debug("Slow query: it waited {:.3f} s for {}", seconds(took), command.has_pin() ? "a pin" : "the leader");
  }
  return has_reply ? std::move(*reply) : unavailable();
}

bool Commands::catch_up() {
  const auto ask = [&] {
    pb::Command command;
    command.set_read_barrier(true);
    const uint64_t number = ++read_barriers_asked_;
    return ReadBarrier{number, send(command)};
  };
  // Requests share a barrier, but one that was asked for before this call proves nothing, so the next is waited for.
  const uint64_t too_early = read_barriers_asked_;
  std::shared_ptr<const ReadBarrier> barrier;
  while (!barrier || barrier->number <= too_early) {
    barrier = read_barriers_.get("", Memo<ReadBarrier>::kOnlyIfUnderWay, ask);
    if (barrier->reply.outcome() != pb::Reply::DONE) return false;
  }
  const std::pair append(barrier->reply.epoch(), barrier->reply.append());
  const auto has_append = [&](const PoolView& view) { return view.last_append >= append; };
  return has_append(*watch_.wait(kAppendArrives, has_append));
}

void Commands::require_current() {
  // The pool may be electing a leader, which is worth a short wait.
  const Duration patience = watch_.view()->last_heard + kTimeToElect - watch_.now();
  if (patience > Duration{}) watch_.wait(patience, [](const PoolView& view) { return view.leader != 0; });
  if (!catch_up()) throw out_of_touch(*watch_.view());
}

// While an epoch opens, a read barrier would only add to the leader's work, and be answered after the opening.
void Commands::require_following() {
  if (is_following(*watch_.view())) return;
  const Duration patience = std::max<Duration>(watch_.view()->last_heard + kTimeToElect - watch_.now(), {});
  if (is_following(*watch_.wait(patience, std::bind_front(&Commands::is_following, this)))) return;
  if (!catch_up() && !is_following(*watch_.view())) throw out_of_touch(*watch_.view());
}

bool Commands::is_following(const PoolView& view) const {
  return view.leader != 0 && view.has_heard_within(query_params::kLeaderIsHeardWithin, watch_.now());
}

bool Commands::may_be_electing(const PoolView& view) const { return watch_.now() < view.last_heard + kTimeToElect; }

RunId Commands::new_run_id() {
  const std::lock_guard lock(mutex_);
  return std::uniform_int_distribution<RunId>(1)(random_);
}

std::shared_ptr<const pb::Reply> Commands::status(RunId run, Duration max_age) {
  return replies_.get(fmt::format("status {}", run), max_age, [&] {
    pb::Command command;
    command.set_status(true);
    command.set_run(run);
    pb::Reply reply = send(command);
    if (reply.described_run() != run) forget_work(reply);
    return reply;
  });
}

pb::Reply Commands::send_pin(const StepKey& step, const pb::Command& command) {
  pb::Reply reply = send(command);
  if (reply.outcome() == pb::Reply::REFUSED) {
    // If the step is still there, too many are pinned, or it is about to go.
    const PoolView view = watch_.view()->for_run(step.run);
    const RunId origin = view.run().has_replay() ? view.run().replay().run() : step.run;
    if (!view.is_held(step.step) && is_owed(view.config->retention(), origin, step.step)) {
      throw StepIsOwed({origin, step.step});
    }
    const int status = view.is_held(step.step) ? 429 : 410;
    throw HttpError(status, "step {} cannot be kept: {}", step.step.value, reply.message());
  }
  if (reply.outcome() != pb::Reply::DONE) {
    throw HttpError(503, "the pool has no leader to promise that step {} will be kept", step.step.value);
  }
  return reply;
}

uint64_t Commands::pin(const StepKey& step, std::chrono::seconds duration, const std::string& owner, RunId through,
                       bool follows_default, const Cancellation& cancellation) {
  pb::Command command = pin_command(step, duration, "");
  command.mutable_pin()->set_through(through);
  command.mutable_pin()->set_follows_default(follows_default);
  command.mutable_pin()->set_owner(owner);
  const pb::Reply reply = send_pin(step, command);
  await_copies(step, owner, reply, cancellation);
  return reply.pin_asked_ms();
}

void Commands::await_copies(const StepKey& step, const std::string& owner, const pb::Reply& reply,
                            const Cancellation& cancellation) const {
  const auto is_confirmed = [&](const PoolView& view) {
    return is_pin_confirmed(*view.config, step.run, step.step, owner, reply.pin_asked_ms());
  };
  if (is_confirmed(*wait_for_client(watch_, cancellation, kLongestWaitForCopies, is_confirmed))) return;
  throw HttpError(503, "step {} is pinned, but it does not have all of its copies yet; ask again", step.step.value);
}

void Commands::pin_briefly(const StepKey& step, std::chrono::seconds duration, const std::string& user) {
  send_brief_pin(step, pin_command(step, duration, user));
}

void Commands::send_brief_pin(const StepKey& step, const pb::Command& command) {
  const Instant asked = watch_.now();
  send_pin(step, command);
  const std::lock_guard lock(mutex_);
  std::erase_if(pinned_until_, [&](const auto& pinned) { return pinned.second < asked; });
  Instant& until = pinned_until_[step];
  until = std::max<Instant>(until, asked + std::chrono::seconds(command.pin().seconds()));
}

void Commands::unpin(const AskedPin& pin, Step step, const std::string& owner, bool is_ending, bool may_be_late) {
  pb::Command command;
  command.set_run(pin.run);
  command.mutable_unpin()->set_step(step.value);
  command.mutable_unpin()->set_through(pin.through);
  command.mutable_unpin()->set_owner(owner);
  command.mutable_unpin()->set_asked_until_ms(pin.asked_ms);
  command.mutable_unpin()->set_is_ending(is_ending);
  command.mutable_unpin()->set_may_be_late(may_be_late);
  const pb::Reply reply = send(command);
  if (reply.outcome() == pb::Reply::REFUSED) throw HttpError(503, "the pin was not released: {}", reply.message());
  if (reply.outcome() != pb::Reply::DONE) throw HttpError(503, "the pool has no leader to release the pin");
}

Duration Commands::available_for(const StepKey& step) const {
  const Instant now = watch_.now();
  const Duration by_view = watch_.view()->for_run(step.run).available_for(step.step, now);
  const std::lock_guard lock(mutex_);
  const auto pinned = pinned_until_.find(step);
  return pinned == pinned_until_.end() ? by_view : std::max(by_view, pinned->second - now);
}

bool Commands::will_stay(const StepKey& step) const { return available_for(step) >= kPromised; }

void Commands::keep_askable(const StepKey& step, const std::string& user, bool may_be_owed) {
  const Duration owed = may_be_owed && !user.empty() ? owed_to_visitors_for(*watch_.view(), step, watch_.now()) : 0s;
  const Duration left = std::max(available_for(step), owed);
  if (left >= kPromised) {
    const ViewPtr view = watch_.view();
    if (must_be_short(*view, user)) return;
    const Duration early_by = is_held_as(*view, pb::Hold::PIN, step) ? kRenewEarlyBy : kPinEarlyBy;
    if (left < kPromised + early_by && !is_held_as(*view, pb::Hold::KEPT, step)) pin_in_background(step, user);
    return;
  }
  replies_.sweep(kPromised);
  // One command serves all of this user's queries that need it now.
  replies_.get(fmt::format("pin {} {} {} {}", step.run, step.step.value, may_be_owed, user), Duration(0), [&] {
    send_brief_pin(step, pin_command(step, brief_term(*watch_.view(), user), user, may_be_owed));
    return pb::Reply();
  });
}

std::shared_ptr<void> Commands::keep_renewing(const StepKey& step, const std::string& user) {
  const auto wanted = std::make_shared<bool>();
  renew_later(step, user, wanted);
  return wanted;
}

void Commands::renew_later(const StepKey& step, const std::string& user, const std::weak_ptr<void>& wanted) {
  clock_.after(kPromised / 6, [this, step, user, wanted] {
    if (wanted.expired()) return;
    if (!will_stay(step)) pin_in_background(step, user);
    renew_later(step, user, wanted);
  });
}

std::string Commands::recompute(const StepKey& step, const Digest& recorded, const std::string& user,
                                bool is_for_a_pin) {
  constexpr Duration kBetweenRequests = 250ms;  // Each one changes the cluster configuration.
  pb::Command command;
  command.set_run(step.run);
  *command.mutable_replay()->mutable_pin() = pin_command(step, kOwedAfterARequest, user, true).pin();
  *command.mutable_replay()->mutable_expected() = to_wire(Tally{.state = recorded});
  if (is_for_a_pin) command.mutable_replay()->mutable_pin()->set_owner(user);
  return replies_
      .get(fmt::format("recompute {} {}", is_for_a_pin, user), kBetweenRequests, [&] { return send(command); })
      ->message();
}

void Commands::pin_in_background(const StepKey& step, const std::string& user) {
  const std::lock_guard lock(mutex_);
  if (!being_pinned_.insert(step).second) return;
  clock_.after({}, [this, step, user] {
    pb::Command command = pin_command(step, brief_term(*watch_.view(), user), user, true);
    command.mutable_pin()->set_can_wait(available_for(step) > kPromised + kPinEarlyBy &&
                                        is_held_as(*watch_.view(), pb::Hold::PIN, step));
    sender_(command, [this, step](const pb::Reply&) {
      const std::lock_guard held(mutex_);
      being_pinned_.erase(step);
    });
  });
}

}  // namespace driftwell
