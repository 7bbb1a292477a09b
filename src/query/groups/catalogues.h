// Measures the groups of a step, gives them IDs that last through time, and turns a selection by group into particle
// IDs.
//
// The groups of a *reference step*, by default the run's first, are numbered by falling mass. A group of any other step
// has the number of the one to which most of its mass belonged then, unless a heavier group has that number. While
// two nuclei share a halo, each has the number of its own core's group. So an ID depends on two steps alone, and
// nothing has to be stored or to be computed in order.
#pragma once

#include <map>
#include <set>

#include "query/answers/admission.h"
#include "query/groups/finder.h"
#include "query/id_set.h"

namespace driftwell {

struct Catalogue {
  struct Group {
    uint64_t id = 0;
    size_t contender = 0;
    GroupModel measured;  // Its model, with the centre, velocity, mass, radii and potential of the bound particles.
    pb::GroupFindings findings;
  };

  Step reference_step;
  std::vector<Contender> contenders;
  std::set<size_t> withdrawn;         // The contenders that proved to be no groups.
  std::map<size_t, size_t> partners;  // For each contender that takes the debris of another.
  std::vector<Group> groups;          // The heaviest first.

  // That contender, and then its rivals.
  std::vector<Contender> contest_of(size_t contender) const;
};
using SharedCatalogue = std::shared_ptr<const Catalogue>;

// Remembers recent results. Any thread. Methods block, and throw as `find_groups` does, or a 429.
class Catalogues {
 public:
  // `limit_bytes` is the whole server's memory.
  Catalogues(const ViewWatch& watch, uint64_t limit_bytes);

  SharedCatalogue get(const StepReader& reader, std::optional<uint64_t> reference_step);
  // Replaces the selection's `groups` by sets of IDs. Throws a 400 for an unknown group, and a 413 for too large a set.
  void resolve(const StepReader& reader, pb::Selection& selection);

  // Forgets old results, and returns whether any are left.
  bool sweep();

 private:
  // `reference` is null if the reader's step is the reference.
  SharedCatalogue catalogue_of(StepReader reader, const SharedCatalogue& reference);
  std::shared_ptr<const IdSet> members_of(StepReader reader, const Catalogue& catalogue, uint64_t id, double share);

  Admission searches_;
  Memo<Catalogue> catalogues_;
  Memo<IdSet> members_;
};

}  // namespace driftwell
