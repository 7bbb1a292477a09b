// All of a simulation's luck, from one seed. Uses no library distribution, as those differ between compilers.
#pragma once

#include <cmath>
#include <initializer_list>
#include <random>

#include "env/runtime.h"

namespace driftwell::sim {

using namespace std::chrono_literals;

class Chance {
 public:
  explicit Chance(uint64_t seed) : engine_(seed) {}

  uint64_t bits() { return engine_(); }
  uint64_t below(uint64_t limit) { return bits() % limit; }
  uint64_t between(uint64_t least, uint64_t most) { return least + below(most - least + 1); }
  Duration between(Duration least, Duration most) { return Duration(between(least.count(), most.count())); }
  double fraction() { return static_cast<double>(bits() >> 11) * 0x1p-53; }
  bool happens(double probability) { return fraction() < probability; }

  // Mostly short, and now and then as long as `most`.
  Duration skewed(Duration least, Duration most) {
    const double share = fraction();
    return least + std::chrono::duration_cast<Duration>((most - least) * (share * share * share));
  }

  template <class Container>
  const auto& among(const Container& choices) {
    return *std::next(choices.begin(), below(choices.size()));
  }
  template <class T>
  T among(std::initializer_list<T> choices) {
    return choices.begin()[below(choices.size())];
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace driftwell::sim
