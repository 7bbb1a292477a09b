// The leader's check of new orders against the limits. It takes one at a time, and remembers those that it has admitted
// until they are in its book. So orders that come at once, through any servers, cannot take the same place or room.
#pragma once

#include <functional>
#include <mutex>

#include "query/series/placement.h"

namespace driftwell {

// Any thread.
class SeriesAdmission {
 public:
  // Answers pb::SeriesOrders::to_admit. `book` gives all states that this server has, also those of deleted series.
  pb::SeriesOrders answer(const pb::SeriesOrder& asked, const pb::ClusterConfig& config, const SeriesRooms& rooms,
                          Instant now, const std::function<std::map<SeriesId, SeriesOrder>()>& book);

 private:
  struct Reservation {
    SeriesOrder order;
    Instant until{};
  };

  std::mutex mutex_;
  std::map<SeriesId, Reservation> reservations_;
};

}  // namespace driftwell
