// Built-in initial conditions. Each particle comes from a counter-based generator, so any server can make any of
// them. They come in blocks that are compact in space, so that each server can make just those that lie near it.
#pragma once

#include <memory>
#include <string>

#include "world/physics.h"

namespace driftwell {

// Whether `ic` names a model, such as "merger:n=2e6,seed=1", and not a file.
bool is_model(const std::string& ic);

class Model {
 public:
  // Throws InputError.
  static std::unique_ptr<Model> parse(const std::string& ic);
  virtual ~Model() = default;

  virtual uint64_t count() const = 0;

  // Every particle is in exactly one block. There are at most about a million, of near-equal size.
  virtual size_t blocks() const = 0;
  // A point within the block. Cheap.
  virtual GridVector landmark(const Grid& grid, size_t block) const = 0;
  // Appends the block's particles. May be called from several threads.
  virtual void generate(const Grid& grid, size_t block, Particles& out) const = 0;
};

}  // namespace driftwell
