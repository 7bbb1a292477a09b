// The series' part of the verdict on a departing server (cluster/consensus/handover.h).
//
// It is safe once the servers that stay have been seen to store every order and deletion, and the rows of every series
// that the leaver keeps. A keeper counts only if it answers. Rows that lack a copy get one by opening their series
// again.
#pragma once

#include "cluster/consensus/handover.h"
#include "query/series/keeper.h"

namespace driftwell {

class SeriesHandover {
 public:
  // Starts a thread that runs until the watch stops. Destroy it only after that.
  SeriesHandover(const PoolAccess& pool, OrderBook& orders, SeriesKeeper& keeper);

  // Any thread. Never blocks. The work goes on for as long as somebody keeps asking.
  Handover of(const Leaver& leaver);

 private:
  struct Case {
    Leaver leaver;
    Instant asked{};
    Handover verdict;
    uint64_t fewest_missing = UINT64_MAX;  // Copies of rows.
    Instant progressed{};
  };

  void keep_up();
  void review(Case& one);
  std::string spread_orders(const Leaver& leaver, const std::set<ServerId>& stayers);
  uint64_t spread_rows(const Leaver& leaver, const std::set<ServerId>& stayers);

  const PoolAccess& pool_;
  OrderBook& orders_;
  SeriesKeeper& keeper_;
  std::mutex mutex_;  // Guards the next two.
  std::map<ServerId, Case> cases_;
  bool has_new_case_ = false;
  const std::unique_ptr<Condition> asked_;
  Threads::Handle thread_;
};

}  // namespace driftwell
