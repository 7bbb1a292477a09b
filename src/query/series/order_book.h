// The series that clients have asked for, and how each stands. Every server stores them all, each in a small file.
//
// They need no leader, since any two states of a series have an order (pb::SeriesState) and the later one wins. A
// change is confirmed once a majority has synced it. A server that missed it learns of it when it compares its orders
// with another's. After it starts, a server counts toward a majority only once it has done that.
#pragma once

#include <filesystem>
#include <random>

#include "query/background.h"
#include "query/series/definition.h"

namespace driftwell {

struct SeriesOrder {
  pb::SeriesState state;
  std::shared_ptr<const pb::SeriesDefinition> definition;  // Null if the series is deleted or unknown.
  uint64_t estimated_bytes = 0;
};

// Any thread but the loop. Methods block.
class OrderBook {
 public:
  // Serves METHOD_SERIES_ORDERS.
  OrderBook(const PoolAccess& pool, net::TreeReduce& tree, std::filesystem::path folder);

  // These two give what this server knows.
  SeriesOrder find(SeriesId id) const;
  std::vector<SeriesOrder> undeleted() const;

  // These two ask all servers, and throw a 503 unless a majority answers.
  SeriesOrder look_up(SeriesId id);
  // Only a series that is new or was deleted needs its definition.
  void publish(const pb::SeriesState& state, const pb::SeriesDefinition* definition = nullptr);
  void publish_deletion(pb::SeriesState state);

  // For one thread. The first drops the series of deleted runs, and compares with another server if it is time.
  void keep_up();
  void await_change(Duration longest);

 private:
  std::filesystem::path path_of(SeriesId id) const;
  std::map<SeriesId, SeriesOrder> all() const;
  uint64_t summary() const;
  void load();
  bool take(const pb::SeriesOrder& order, bool is_on_disk = false);
  void drop(SeriesId id);
  void compare_with(ServerId other);
  pb::SeriesOrders ask(const pb::SeriesOrders& question, net::TreeTargets targets) const;
  pb::SeriesOrders ask_one(const pb::SeriesOrders& question, ServerId server) const;
  pb::SeriesOrders ask_majority(const pb::SeriesOrders& question) const;
  void fetch(SeriesId id, ServerId server);
  pb::SeriesOrders answer(const pb::SeriesOrders& question);

  const PoolAccess& pool_;
  const std::filesystem::path folder_;
  std::mutex writing_;        // Held while the folder changes. It is taken before the next.
  mutable std::mutex mutex_;  // Guards the next two.
  std::map<SeriesId, SeriesOrder> orders_;
  bool has_changed_ = false;
  const std::unique_ptr<Condition> changed_;
  std::atomic<bool> has_compared_ = false;
  Instant compare_at_{};
  std::mt19937 random_{std::random_device()()};
  BackgroundCalls calls_;
};

// The present date serves as a serial number, so that it is also beyond those of deletions that are forgotten.
uint64_t next_serial(const pb::SeriesState& state);

}  // namespace driftwell
