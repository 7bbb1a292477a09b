// Carries the operator's orders over a bad connection. Replies are lost, attempts are held up, and the client makes new
// ones until it hears an outcome. Meanwhile the operator gives other orders. Each order must still act as if it had
// been delivered once:
//
// - All attempts that are answered get the same outcome.
// - The committed configurations show the effect of only one attempt, and of none if the order was refused.
// - A note that was overwritten never comes back.
#pragma once

#include <deque>

#include "tests/sim/referee.h"

namespace driftwell::sim {

class Retries {
 public:
  using OnReply = std::function<void(const pb::Reply&)>;

  Retries(World& world, Referee& referee);

  // `on_reply` runs at most once.
  void give(const pb::Command& signed_command, OnReply on_reply);
  // Gives one and the same note a new value. Notes have no serial numbers, so only the record of outcomes guards them.
  void overwrite_note();
  // Mends the connection. Returns what is still under way, in words, or nothing.
  std::string outstanding();

 private:
  struct GivenOrder {
    uint64_t number;
    pb::Command command;
    OnReply on_reply;  // Empty once the client has heard the outcome.
    int attempts = 0;
    std::optional<pb::Reply> first_reply;
    uint64_t effective_nonce = 0;
  };

  void attempt(GivenOrder& order);
  void deliver(GivenOrder& order, const pb::Command& command);
  void later(Duration delay, Task task);
  void check_reply(GivenOrder& order, const pb::Reply& reply);
  void check_config(const pb::ClusterConfig& config);
  void check_effect(const pb::Command::SignedRequest& request);
  static void check_refusal(const GivenOrder& order);

  World& world_;
  Chance& chance_;
  Referee& referee_;
  std::deque<GivenOrder> orders_;  // Their numbers begin with 1.
  uint64_t nonces_ = 0;
  size_t scheduled_ = 0;
  bool is_mended_ = false;
  ConfigVersion checked_;
  std::vector<std::string> values_;  // That the note has had.
};

}  // namespace driftwell::sim
