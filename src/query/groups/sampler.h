// Draws the samples in which systems are found and measured. One sample of the whole selection serves wherever it has
// enough particles, so a small step is read only once. No sample depends on how the particles are split.
#pragma once

#include <optional>

#include "dynamics/systems/well.h"
#include "dynamics/unbinding.h"
#include "query/answers/samples.h"
#include "query/groups/labels.h"

namespace driftwell {

// What a pass over one particle costs, in the items of StepReader::compute.
constexpr uint64_t kItemsInAPass = 8;

// Runs the rounds of an unbinding within the queries' share. Keeps the reference.
RoundRunner runner_of(const StepReader& reader);

struct Region {
  IdRange ids;
  std::optional<Ball> ball;
};

using Mask = std::vector<bool>;  // One for each of some particles.

struct Sample {
  Particles particles;             // Sorted by ID. Each has the mass that it stands for.
  std::vector<double> stands_for;  // For each, how many particles.
  bool is_whole = true;            // None has been left out by chance.

  size_t size() const { return particles.size(); }
  Sample where(const Mask& mask, bool value = true) const;
  // Marks those that are among the others, which must be sorted too.
  Mask among(const Particles& others) const;
  // The other must have other particles.
  void add(const Sample& other);
};

// One thread. Methods block, and throw as the reader does.
class Sampler {
 public:
  // Keeps the reference to the reader. The sample of the whole selection has about `count` particles.
  Sampler(StepReader& reader, pb::Selection selection, uint64_t count);

  StepReader& reader() const { return reader_; }
  const Physics& physics() const { return reader_.physics(); }
  const pb::Selection& selection() const { return selection_; }
  const Cells& types();
  const Sample& whole();

  // All the selected particles in the region, or about `count` if they are more.
  Sample draw(const Region& region, uint64_t count);
  // The same, but it may have from half to four times as many.
  Sample draw_roughly(const Region& region, uint64_t count);
  // The selected particles with these IDs, which must rise.
  Particles find(std::span<const uint64_t> ids);
  // It may select more than the ball holds.
  pb::Selection selection_of(const Region& region) const;

 private:
  bool is_small();
  Sample within(const Sample& sample, const Region& region) const;
  Sample fetch(const pb::Selection& selection, const Cells& types, uint64_t count);

  StepReader& reader_;
  pb::Selection selection_;
  const uint64_t count_;
  std::optional<Cells> types_;
  std::optional<Sample> whole_;
};

}  // namespace driftwell
