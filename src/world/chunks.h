// Parallel loops over fixed runs of particles. The runs do not depend on the number of threads.
#pragma once

#include <tbb/parallel_for.h>

#include <algorithm>
#include <cstddef>
#include <vector>

#include "base/give_way.h"

namespace driftwell {

// Half a megabyte of particles: worth a task, and still in cache for a second look.
constexpr size_t kChunkParticles = 8192;

struct Chunk {
  size_t index;
  size_t begin;
  size_t end;

  size_t size() const { return end - begin; }
};

constexpr size_t chunk_count(size_t size) { return (size + kChunkParticles - 1) / kChunkParticles; }

// Calls `visit(Chunk)` for each chunk of [0, size). A single chunk stays on the calling thread.
template <class Visit>
void for_chunks(size_t size, const Visit& visit) {
  const auto visit_chunk = [&](size_t index) {
    give_way();
    visit(Chunk{index, index * kChunkParticles, std::min(size, (index + 1) * kChunkParticles)});
  };
  if (size > kChunkParticles) {
    tbb::parallel_for(size_t{0}, chunk_count(size), visit_chunk);
  } else if (size > 0) {
    visit_chunk(0);
  }
}

// The same, and returns the results in the order of the chunks.
template <class Visit>
auto map_chunks(size_t size, const Visit& visit) {
  std::vector<decltype(visit(Chunk{}))> results(chunk_count(size));
  for_chunks(size, [&](Chunk chunk) { results[chunk.index] = visit(chunk); });
  return results;
}

// The same, and adds the results up in that order.
template <class Visit>
auto sum_chunks(size_t size, const Visit& visit) {
  decltype(visit(Chunk{})) sum{};
  for (const auto& part : map_chunks(size, visit)) sum += part;
  return sum;
}

}  // namespace driftwell
