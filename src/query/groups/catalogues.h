// Remembers the catalogues of recent steps (tracking.h), and turns a selection by group into particle IDs.
//
// The groups of the reference step, which is the run's first by default, are numbered by falling mass. Each keeps its
// number in every other step. So an ID depends on two steps alone, and nothing has to be stored or computed in order.
#pragma once

#include "query/answers/admission.h"
#include "query/groups/tracking.h"
#include "query/memo.h"

namespace driftwell {

using SharedCatalogue = std::shared_ptr<const Catalogue>;

// Any thread. Methods block, and throw as the readers do, or a 429.
class Catalogues {
 public:
  // `limit_bytes` is the whole server's memory.
  Catalogues(const ViewWatch& watch, uint64_t limit_bytes);

  // Of `asked`, only the reference step and the named sources count.
  SharedCatalogue get(const StepReader& reader, const pb::Selection::Groups& asked);
  // Replaces the selection's `groups` by sets of IDs. Throws a 400 for an unknown group, and a 413 for too large a set.
  void resolve(const StepReader& reader, pb::Selection& selection);

  // Forgets old results, and returns whether any are left.
  bool sweep();

 private:
  // The two readers may be of the same step.
  SharedCatalogue catalogue_of(StepReader reader, StepReader reference, std::span<const IdRange> named);
  std::shared_ptr<const IdSet> members_of(StepReader reader, StepReader reference, std::span<const IdRange> named,
                                          uint64_t id, double share);

  Admission searches_;
  Memo<Catalogue> catalogues_;
  Memo<IdSet> members_;
};

}  // namespace driftwell
