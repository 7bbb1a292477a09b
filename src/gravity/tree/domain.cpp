#include "gravity/tree/domain.h"

#include <algorithm>

namespace driftwell::fmm {

Domain::Domain(ServerId self, std::shared_ptr<const Decomposition> decomposition, std::vector<OwnedRange> owned)
    : self_(self), decomposition_(std::move(decomposition)), owned_(std::move(owned)) {
  recount();
}

void Domain::recount() {
  first_slots_ = {0};
  for (const OwnedRange& range : owned_) {
    DW_CHECK(range.particles->size() < UINT32_MAX - size());
    first_slots_.push_back(size() + range.particles->size());
  }
}

bool Domain::is_owner(ServerId server) const {
  return std::find(decomposition_->owners.begin(), decomposition_->owners.end(), server) !=
         decomposition_->owners.end();
}

std::vector<Key> Domain::borders() const {
  std::vector<Key> borders;
  for (size_t range = 1; range < decomposition_->owners.size(); ++range) {
    if (decomposition_->owners[range] != decomposition_->owners[range - 1]) borders.push_back(cuts().starts()[range]);
  }
  return borders;
}

bool Domain::contains(const Prefix& node) const {
  const std::vector<Key>& starts = cuts().starts();
  const Key last = node.last();
  for (size_t range = cuts().range_of(node.first); range < starts.size() && starts[range] <= last; ++range) {
    if (decomposition_->owners[range] != self_) return false;
  }
  return true;
}

bool Domain::overlaps(const Prefix& node, ServerId server) const {
  const auto first = owners().begin() + static_cast<ptrdiff_t>(cuts().range_of(node.first));
  const auto end = owners().begin() + static_cast<ptrdiff_t>(cuts().range_of(node.last()) + 1);
  return std::find(first, end, server) != end;
}

}  // namespace driftwell::fmm
