// What the parts of the query engine share: how they name steps, how they report failure, and how they ask many
// servers.
#pragma once

#include <variant>

#include "cluster/catalog/view.h"
#include "net/endpoint.h"
#include "proto/query_tasks.pb.h"

namespace driftwell {

using ViewPtr = std::shared_ptr<const PoolView>;
// What a server knows before it has heard anything.
ViewPtr empty_view();

// A committed step, under the run that stores it (PoolView::for_step).
struct StepKey {
  RunId run = 0;
  Step step;

  auto operator<=>(const StepKey&) const = default;
};

struct QueryFailure {
  enum class Kind {
    unavailable,      // The servers within reach cannot give a whole answer now.
    version_changed,  // The step is now to be had only in other slices, so the query must start again.
  };
  Kind kind = Kind::unavailable;
  std::string why;
};

template <class Value>
using QueryOutcome = std::variant<Value, QueryFailure>;
// Runs once, on the loop, perhaps before the call that was given it returns.
template <class Value>
using QueryCallback = std::function<void(QueryOutcome<Value>)>;

// Joins serialised messages, which Protocol Buffers then reads as one.
SharedBytes append_all(const std::vector<SharedBytes>& messages);
// A service for a tree reduction whose answers are merged in that way.
net::TreeService appending_service(std::function<void(const net::TreeTask&, net::Responder)> answer);

// The servers of the current plan, which are a majority and likely to answer, or all the members of the pool.
enum class Audience { working, everyone };
net::TreeTargets targets_of(const PoolView& view, Audience audience);
bool is_working(const PoolView& view, ServerId server);
// Whether this server has been barred for computing wrongly. It then has no part in any answer about particles.
bool is_barred(const PoolView& view);

// Whether a hold with that reason covers the step.
bool is_held_as(const PoolView& view, pb::Hold::Reason reason, const StepKey& step);
// Whether the selected run will commit no more steps unless someone tells it to.
bool is_at_rest(const PoolView& view);

}  // namespace driftwell
