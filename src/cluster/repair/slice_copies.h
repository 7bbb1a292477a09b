// How a copy of an old slice gets from one server to another. The server that lacks it fetches it, one piece at a time.
// So nobody is sent more than it can take, a copy crosses the network once, and no server takes a slice that it did not
// ask for. Both classes are used on the loop. journal/decisions/fetching-copies.md compares this with other ways.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "cluster/consensus/context.h"

namespace driftwell {

using SliceName = std::pair<Version, SliceId>;

// Answers requests for pieces. It keeps a slice packed in memory while its pieces are being fetched.
class CopySource {
 public:
  // `disk_failed` is given every DiskError.
  CopySource(Context& context, std::function<void(const std::exception_ptr&)> disk_failed)
      : context_(context), disk_failed_(std::move(disk_failed)) {}

  // Throws DataError.
  void serve(const pb::ClusterConfig& config, const net::Request& request, const net::Responder& responder);
  void tick();

 private:
  using Key = std::pair<ServerId, SliceName>;  // The receiver, and what it fetches.
  struct Call {
    Key key;
    pb::CopyRequest request;
    Physics physics;
    bool is_urgent = true;
    Instant arrived{};
    net::Responder responder;
    std::shared_ptr<net::Cancellation> cancellation;
  };
  struct Packed {
    SliceInfo info;
    Bytes payload;
    Instant used{};
  };

  void pack_next();
  void respond(const Call& call);

  Context& context_;
  std::function<void(const std::exception_ptr&)> disk_failed_;
  std::deque<Call> waiting_;  // For their slices to be packed.
  std::map<Key, Packed> packed_;
  bool is_packing_ = false;
  Instant next_packing_{};
};

// Carries out the leader's orders to fetch slices, a few at a time. It sizes its requests so that they queue only
// briefly on the way, which leaves a slow link usable for heartbeats and for the step.
class CopyFetcher {
 public:
  // Checks and stores a copy. Then it calls its second argument with the failure, or with null.
  using Keep = std::function<void(SliceRecord, std::function<void(const std::exception_ptr&)>)>;
  CopyFetcher(Context& context, Keep keep) : context_(context), keep_(std::move(keep)) {}

  // Replaces the orders that have not been begun. Those that have been are finished, so no work is lost.
  void take_orders(Epoch epoch, std::deque<pb::RepairOrders::Order> orders);

 private:
  struct Fetch {
    pb::RepairOrders::Fetch order;
    Epoch epoch;
    int source = 0;  // An index into the order's sources.
    Bytes payload;
    net::Handle call;
  };
  // What is known of the way from one source.
  struct Path {
    double piece_bytes = 0;
    Duration quickest_round_trip{};
  };

  void begin_fetches();
  void ask(const SliceName& name);
  void take_piece(const SliceName& name, const net::CallResult& result, Instant asked);
  void try_next_source(const SliceName& name, const std::string& why);
  void end(const SliceName& name);
  Path& path_from(ServerId source);
  static void adjust(Path& path, size_t bytes, Duration round_trip);

  Context& context_;
  Keep keep_;
  Epoch epoch_;
  std::deque<pb::RepairOrders::Order> orders_;
  std::map<SliceName, Fetch> fetches_;  // Until the copy is on the disk.
  std::map<ServerId, Path> paths_;
};

}  // namespace driftwell
