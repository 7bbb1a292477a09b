// Makes sure that no two particles of an uploaded step share an ID, before that step is committed.
//
// Slices are cut by place, so no server need hold both of two such particles. Each holder sorts the IDs of some slices,
// and the leader merges those lists page by page. That takes 8 bytes a particle on the holders, and little on the
// leader. Both classes are used on the loop.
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
  struct Holder {
    pb::IdRequest request;  // For its next page.
    uint64_t unsent = 0;
    std::deque<uint64_t> ids;  // Sent, but not compared yet.
    net::Handle call;
  };

  void ask_for_pages();
  void take(Holder& holder, const net::CallResult& result);
  void compare();
  void finish(std::optional<Setback> setback);

  Context& context_;
  Done done_;
  std::map<ServerId, Holder> holders_;
  size_t awaited_ = 0;
  Lifetime lifetime_;
};

}  // namespace driftwell
