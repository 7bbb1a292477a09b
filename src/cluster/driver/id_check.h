// Makes sure that no two particles of an uploaded step share an ID, before that step is committed.
//
// Slices are cut by place, so no server need hold both of two such particles. Each holder sorts the IDs of some slices,
// and the leader merges those lists page by page. It first learns where each page begins, so that a round fetches
// about a million neighbouring IDs, whoever has them. That takes 8 bytes a particle on the holders, and some tens of
// megabytes at most on the leader. Both classes are used on the loop.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "cluster/consensus/context.h"
#include "cluster/driver/recovery_point.h"
#include "cluster/driver/setbacks.h"

namespace driftwell {

// A holder's side.
class IdSource {
 public:
  explicit IdSource(Context& context) : context_(context) {}

  // Throws DataError.
  void serve(const pb::ClusterConfig& config, const pb::IdRequest& request, const net::Responder& responder);
  void tick();

 private:
  struct List {
    Bytes name;  // Its request, without the page.
    std::vector<uint64_t> ids;
    Instant used{};
  };

  void respond(const pb::IdRequest& request, const net::Responder& responder);

  Context& context_;
  std::map<RunId, List> lists_;
};

// The leader's side.
class IdCheck {
 public:
  // It is given nothing if all IDs differ. It is called once, later, and may destroy the check.
  using Done = std::function<void(const std::optional<Setback>&)>;
  IdCheck(Context& context, const WholeVersion& step, Done done);

 private:
  using Ids = std::vector<uint64_t>;
  struct Holder {
    pb::IdRequest request;  // For its next pages.
    uint64_t unsent = 0;
    std::deque<uint64_t> page_starts;  // The first ID of each page that has not been asked for.
    net::Handle call;
  };

  void ask(ServerId server, const pb::IdRequest& request, std::function<void(const Ids&)> take);
  void ask_for_pages();
  void compare();
  void finish(std::optional<Setback> setback);

  Context& context_;
  Done done_;
  std::map<ServerId, Holder> holders_;
  uint64_t page_ = 0;
  const std::shared_ptr<Ids> fetched_ = std::make_shared<Ids>();  // Those that an unsent ID may still equal.
  size_t awaited_ = 0;
  Lifetime lifetime_;
};

}  // namespace driftwell
