// Gives the groups of a step IDs that last through time, and turns a selection by group into one by particle IDs.
//
// The groups of a *reference step*, by default the run's first, are numbered by falling mass. A group of any other step
// has the number of the one to which most of its particles belonged then, unless a heavier group has that number. So an
// ID depends on two steps alone, and nothing has to be stored or to be computed in order.
#pragma once

#include "query/answers/admission.h"
#include "query/groups/finder.h"
#include "query/id_set.h"

namespace driftwell {

struct Catalogue {
  std::shared_ptr<const StepGroups> found;
  std::vector<uint64_t> ids;  // One for each group.
  Step reference_step;
};

// Remembers recent results. Any thread. Methods block, and throw as `find_groups` does, or a 429.
class Catalogues {
 public:
  explicit Catalogues(const ViewWatch& watch);

  Catalogue get(const StepReader& reader, std::optional<uint64_t> reference_step);
  // Replaces the selection's `groups` by sets of IDs. Throws a 400 for an unknown group, and a 413 for too large a set.
  void resolve(const StepReader& reader, pb::Selection& selection);

  // Forgets old results, and returns whether any are left.
  bool sweep();

 private:
  std::shared_ptr<const StepGroups> groups_of(StepReader reader);
  std::shared_ptr<const IdSet> members_of(StepReader reader, size_t index, double share);

  Admission searches_;
  Memo<StepGroups> groups_;
  Memo<std::vector<uint64_t>> ids_;
  Memo<IdSet> members_;
};

}  // namespace driftwell
