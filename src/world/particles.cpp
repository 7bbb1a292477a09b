#include "world/particles.h"

#include <algorithm>

namespace driftwell {

Particle Particles::get(size_t index) const {
  return {id[index],
          type[index],
          mass[index],
          {position[0][index], position[1][index], position[2][index]},
          {velocity[0][index], velocity[1][index], velocity[2][index]}};
}

void Particles::set(size_t index, const Particle& particle) {
  id[index] = particle.id;
  type[index] = particle.type;
  mass[index] = particle.mass;
  for (int axis = 0; axis < 3; ++axis) {
    position[axis][index] = particle.position[axis];
    velocity[axis][index] = particle.velocity[axis];
  }
}

void Particles::push_back(const Particle& particle) {
  for_columns([](auto& column) { column.emplace_back(); }, *this);
  set(size() - 1, particle);
}

void Particles::append(const Particles& others) {
  for_columns([](auto& column, const auto& more) { column.insert(column.end(), more.begin(), more.end()); }, *this,
              others);
}

void Particles::resize(size_t size) {
  for_columns([size](auto& column) { column.resize(size); }, *this);
}

void Particles::reserve(size_t size) {
  for_columns([size](auto& column) { column.reserve(size); }, *this);
}

GridBox& GridBox::operator+=(const GridBox& other) {
  for (int axis = 0; axis < 3; ++axis) {
    low[axis] = std::min(low[axis], other.low[axis]);
    high[axis] = std::max(high[axis], other.high[axis]);
  }
  return *this;
}

}  // namespace driftwell
