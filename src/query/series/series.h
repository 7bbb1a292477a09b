// The routes under /v1/series. docs/internals/queries.md explains how the parts of this folder work together.
#pragma once

#include "query/series/handover.h"

namespace driftwell {

// Make it before the loop runs, and destroy it after the watch has stopped. Methods block.
class Series {
 public:
  Series(const PoolAccess& pool, Room& room, net::Endpoint& net, const QueryConfig& config)
      : orders_(
            pool, net.tree, config.series_folder,
            [&room, folder = config.series_folder] { return room_for_rows(room, folder); }, config.date, config.seed),
        keeper_(pool, room, orders_, net.rpc, config.series_folder, config.is_revoked_token),
        handover_(pool, orders_, keeper_),
        watch_(pool.watch) {}

  // In these, `pool` names the request's run.
  HttpResponse answer_order(const PoolAccess& pool, const HttpRequest& request);
  HttpResponse answer_list(const PoolAccess& pool, const HttpRequest& request);
  HttpResponse answer_rows(const PoolAccess& pool, const HttpRequest& request);
  HttpResponse answer_deletion(const PoolAccess& pool, const HttpRequest& request);

  // A series stays with its run when another becomes the default. This gives the request with that run named.
  HttpRequest naming_its_run(HttpRequest request);

  // Whether the pool has a series of this token, in any run. Throws a 503 unless a majority answers.
  bool has_any_of(const std::string& owner);

  // Any thread. Never blocks.
  Handover handover(const Leaver& leaver) { return handover_.of(leaver); }

 private:
  SeriesOrder look_up(const HttpRequest& request);

  OrderBook orders_;
  SeriesKeeper keeper_;
  SeriesHandover handover_;
  const ViewWatch& watch_;
};

}  // namespace driftwell
