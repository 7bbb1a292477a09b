// What queries ask of the leader: the state of the servers, and that a step be kept.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <random>

#include "cluster/catalog/holds.h"
#include "cluster/retention/storage_params.h"
#include "query/memo.h"
#include "query/service.h"

namespace driftwell {

// For the pins of clients.
constexpr uint64_t kUsualPinSeconds = 600;
constexpr uint64_t kLongestPinSeconds = kLongestPin.count();

// A 429 for which it does not help to wait.
struct PinTooLong : HttpError {
  PinTooLong()
      : HttpError(429, "a pin lasts at most {} seconds; pin the step again to keep it longer", kLongestPinSeconds) {}
};
inline uint64_t seconds_of_pin(std::optional<uint64_t> asked) {
  if (asked > kLongestPinSeconds) throw PinTooLong();
  return asked.value_or(kUsualPinSeconds);
}

// Any thread but the loop, unless a method says otherwise. Methods block.
class Commands {
 public:
  Commands(Clock& clock, const ViewWatch& watch, CommandSender sender, uint64_t seed);

  // UNAVAILABLE if there is no reply in good time.
  pb::Reply send(const pb::Command& command);
  // With the servers' work for that run. At most `max_age` old.
  std::shared_ptr<const pb::Reply> status(RunId run, Duration max_age);
  // Waits until this server's view has all that the pool had committed when the call began. Returns false if that
  // cannot be made sure in good time.
  bool catch_up();
  // The same, but throws a 503.
  void require_current();
  // As `require_current`, but costs nothing on a server that has just heard from a leader, and so is told of each
  // change.
  void require_following();
  // Whether that would return at once. It does not block.
  bool is_following(const PoolView& view) const;
  // Whether the last word of a leader is so recent that the next leader may be about to speak. It does not block.
  bool may_be_electing(const PoolView& view) const;
  // A random ID for a run that a command is to add.
  RunId new_run_id();

  // Whether a step will last for 30 s more without a pin.
  bool will_stay(const StepKey& step) const;
  // These three throw a 410 if the step is gone, a 429 if there is no room for it, and a 503 if there is no leader to
  // ask. `user` is the token that a brief pin is charged to, or nothing if the pool needs the step for its own sake.

  // Pins the step for a client, and returns the pin's number once it has all of its copies. Throws a 503 if that takes
  // long.
  uint64_t pin(const StepKey& step, std::chrono::seconds duration, const std::string& owner, RunId through,
               bool follows_default, const Cancellation& cancellation);
  // Has the step stay while work on it is under way.
  void pin_briefly(const StepKey& step, std::chrono::seconds duration, const std::string& user = "");
  // Makes sure that a step can be asked for for 30 s more. A kept step usually needs no pin for that. Another is pinned
  // briefly, and usually before it has to be, so that the query need not wait. With `may_be_owed`, a lack of room is
  // no reason for a 429: the pool then promises to recompute the step.
  void keep_askable(const StepKey& step, const std::string& user, bool may_be_owed);
  // Renews that promise in the background, for as long as the result lives.
  std::shared_ptr<void> keep_renewing(const StepKey& step, const std::string& user);
  // Asks the leader to recompute a step that is owed, unless this user has just asked for one. Returns why it has not
  // begun, if that is known. A step that the user wants to pin does not wait for those that are only being read.
  std::string recompute(const StepKey& step, const Digest& recorded, const std::string& user, bool is_for_a_pin);

  // Returns once the pin that the leader has granted with this reply has all of its copies, or throws a 503.
  void await_copies(const StepKey& step, const std::string& owner, const pb::Reply& reply,
                    const Cancellation& cancellation) const;
  // Throws a 503 if there is no leader to ask, or if the owner has asked for that pin again since.
  void unpin(const AskedPin& pin, Step step, const std::string& owner, bool is_ending, bool may_be_late);
  // Asks for a brief pin, and does not wait for it. Any thread.
  void renew_later(const StepKey& step, const std::string& user, const std::weak_ptr<void>& wanted);
  void pin_in_background(const StepKey& step, const std::string& user = "");

 private:
  struct ReadBarrier {
    uint64_t number = 0;  // Counts those that this server has asked for.
    pb::Reply reply;
  };

  pb::Reply send_pin(const StepKey& step, const pb::Command& command);
  void send_brief_pin(const StepKey& step, const pb::Command& command);
  Duration available_for(const StepKey& step) const;

  Clock& clock_;
  const ViewWatch& watch_;
  const CommandSender sender_;
  Memo<pb::Reply> replies_;
  Memo<ReadBarrier> read_barriers_;
  std::atomic<uint64_t> read_barriers_asked_ = 0;

  mutable std::mutex mutex_;
  std::mt19937_64 random_;
  std::map<StepKey, Instant> pinned_until_;  // By the leader's replies, which may come before the view shows the pin.
  std::set<StepKey> being_pinned_;
};

}  // namespace driftwell
