// What one server owns in a pass: some ranges of the curve, and their particles, numbered in one run of slots.
#pragma once

#include <memory>
#include <vector>

#include "gravity/force_pass.h"
#include "gravity/tree/prefix.h"

namespace driftwell::fmm {

class Domain {
 public:
  Domain(ServerId self, std::shared_ptr<const Decomposition> decomposition, std::vector<OwnedRange> owned);

  ServerId self() const { return self_; }
  const Cuts& cuts() const { return decomposition_->cuts; }
  const std::vector<ServerId>& owners() const { return decomposition_->owners; }
  bool is_owner(ServerId server) const;
  const std::vector<OwnedRange>& ranges() const { return owned_; }

  // No other server can have a particle in this node.
  bool contains(const Prefix& node) const;
  // That server could have a particle in this node.
  bool overlaps(const Prefix& node, ServerId server) const;

  // The cuts that have different owners on their two sides.
  std::vector<Key> borders() const;

  // The ranges have grown.
  void recount();
  uint32_t size() const { return first_slots_.back(); }
  uint32_t first_slot(size_t range) const { return first_slots_[range]; }

  struct Place {
    size_t range;  // In `ranges()`.
    const Particles& particles;
    size_t index;

    GridVector position() const {
      return {particles.position[0][index], particles.position[1][index], particles.position[2][index]};
    }
    Key key() const { return key_of(position(), particles.id[index]); }
  };
  Place locate(uint32_t slot) const {
    const size_t range = std::upper_bound(first_slots_.begin(), first_slots_.end(), slot) - first_slots_.begin() - 1;
    return {range, *owned_[range].particles, slot - first_slots_[range]};
  }

 private:
  ServerId self_;
  std::shared_ptr<const Decomposition> decomposition_;
  std::vector<OwnedRange> owned_;
  std::vector<uint32_t> first_slots_;
};

}  // namespace driftwell::fmm
