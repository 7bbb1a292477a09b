// Scans take shortcuts through a slice's directory and its ID index. These tests compare them with plain loops.
#include <gtest/gtest.h>

#include <numeric>

#include "query/holder/binner.h"
#include "query/holder/picker.h"
#include "store/sample_run.h"

namespace driftwell {
namespace {

class ScanTest : public testing::Test {
 protected:
  ScanTest() {
    // Some blocks get more species than their entries can list.
    for (size_t i = 0; i < particles.size(); i += 400) particles.mass[i] *= 1 + 1e-6 * static_cast<double>(i);
    const SharedBytes payload = share(pack_indexed(particles));
    slice.emplace(nullptr, SliceKey{}, *payload, payload);
  }

  double position(int axis, size_t index) const { return grid.position(axis, particles.position[axis][index]); }

  // Its edges pass exactly through particles.
  pb::Selection random_selection() {
    pb::Selection selection;
    const size_t a = random() % particles.size(), b = random() % particles.size();
    if (random() % 2 == 0) {
      for (int axis = 0; axis < 3; ++axis) selection.add_sphere(position(axis, a));
      selection.add_sphere(std::hypot(position(0, a) - position(0, b), position(1, a) - position(1, b),
                                      position(2, a) - position(2, b)));
    }
    if (random() % 3 == 0) {
      for (int axis = 0; axis < 3; ++axis) selection.add_box(std::min(position(axis, a), position(axis, b)));
      for (int axis = 0; axis < 3; ++axis) selection.add_box(std::max(position(axis, a), position(axis, b)));
    }
    if (random() % 3 == 0) selection.set_types(random() % 16);
    if (random() % 3 == 0) selection.set_sample(std::array{0.3, kFixedSampleShare, 0.004}[random() % 3]);
    for (size_t index = random() % 8 == 0 ? a % 100 : SIZE_MAX; index < particles.size(); index += 97) {
      selection.add_ids(index % 2 == 0 ? particles.id[index] : random());
    }
    return selection;
  }

  std::vector<uint32_t> select_plainly(const pb::Selection& selection) const {
    const std::set<uint64_t> ids(selection.ids().begin(), selection.ids().end());
    std::vector<uint32_t> selected;
    for (uint32_t i = 0; i < particles.size(); ++i) {
      bool passes = selection.types() == 0 || (selection.types() >> particles.type[i] & 1) != 0;
      passes &= ids.empty() || ids.contains(particles.id[i]);
      passes &= !selection.has_sample() ||
                scatter_id(particles.id[i]) < static_cast<uint64_t>(std::ldexp(selection.sample(), 64));
      double squared = 0;
      for (int axis = 0; axis < 3; ++axis) {
        const double value = position(axis, i);
        passes &= selection.box().empty() || (value >= selection.box(axis) && value < selection.box(3 + axis));
        if (!selection.sphere().empty()) squared += (value - selection.sphere(axis)) * (value - selection.sphere(axis));
      }
      passes &= selection.sphere().empty() || squared <= selection.sphere(3) * selection.sphere(3);
      if (passes) selected.push_back(i);
    }
    return selected;
  }

  pb::Binning random_binning() {
    pb::Binning binning;
    const size_t centre = random() % particles.size();
    for (int axis = 0; axis < 3; ++axis) binning.add_centre(position(axis, centre));
    binning.set_count(true);
    binning.set_mass_words(random() % 3);
    for (uint64_t axes = random() % 3; axes > 0; --axes) {
      constexpr std::array kQuantities{pb::QUANTITY_X, pb::QUANTITY_Z, pb::QUANTITY_R, pb::QUANTITY_TYPE,
                                       pb::QUANTITY_VR};
      pb::Binning::Axis& axis = *binning.add_axes();
      axis.set_quantity(kQuantities[random() % kQuantities.size()]);
      axis.set_bins(1 + random() % 6);
      axis.set_logarithmic(random() % 3 == 0);
      axis.set_low(axis.logarithmic() ? 0.5 : -20);
      axis.set_high(1 << random() % 10);
      if (random() % 4 == 0) *axis.mutable_direction() = binning.centre();
    }
    if (random() % 4 == 0) binning.add_moments()->set_first(pb::QUANTITY_VY);
    return binning;
  }

  const SampleRun run{1, 100'000, 3};
  const Grid& grid = run.physics().grid;
  Particles particles = run.particles(0);
  std::optional<ServedSlice> slice;
  std::mt19937_64 random{1};
};

TEST_F(ScanTest, APickTakesExactlyTheSelectedParticlesEvenInPieces) {
  for (int trial = 0; trial < 100; ++trial) {
    slice->allow_table(trial >= 100 / 2);
    const pb::Selection selection = random_selection();
    const Selector selector(selection, grid);
    Particles expected;
    for (const uint32_t index : select_plainly(selection)) expected.push_back(particles.get(index));

    const pb::PartialResult::Picked counted = pick_particles(*slice, {}, selector, {});
    ASSERT_EQ(counted.count(), expected.size()) << selection.ShortDebugString();
    pb::Pick all;
    all.set_max_per_part(UINT64_MAX);
    Particles found;
    BlockRange piece{0, 0};
    for (const uint32_t end : counted.piece_ends()) {
      piece = {piece.end, end};
      found.append(unpack(pick_particles(*slice, piece, selector, all).particles()));
    }
    ASSERT_EQ(tally(found), tally(expected)) << selection.ShortDebugString();
  }
}

TEST_F(ScanTest, SumsFromTheDirectoryHaveTheSameBitsAsSumsOverParticles) {
  std::vector<uint64_t> words, plain_words;
  for (int trial = 0; trial < 300; ++trial) {
    const pb::Selection selection = random_selection();
    const pb::Binning binning = random_binning();
    Binner binner(binning, grid, words), plain(binning, grid, plain_words);
    Selector(selection, grid).scan(*slice, {}, binner);
    const std::vector<uint32_t> selected = select_plainly(selection);
    for (size_t begin = 0; begin < selected.size(); begin += kSelectionBlock) {
      plain.take(0, particles, IndexSpan(selected).subspan(begin, std::min(kSelectionBlock, selected.size() - begin)));
    }
    Sums sums, plain_sums;
    sums.add(binner.encode_sums());
    plain_sums.add(plain.encode_sums());
    ASSERT_TRUE(sums.words == plain_sums.words && sums.moments == plain_sums.moments) << binning.ShortDebugString();
  }
}

// A signed overflow here shows only under the sanitizer for undefined behaviour.
TEST_F(ScanTest, ALogarithmicAxisLeavesNegativeValuesOut) {
  pb::Binning binning;
  binning.set_count(true);
  pb::Binning::Axis& axis = *binning.add_axes();
  axis.set_quantity(pb::QUANTITY_X);
  axis.set_bins(1);
  axis.set_logarithmic(true);
  axis.set_low(1e-100);
  axis.set_high(1e100);
  binning.mutable_centre()->Resize(3, position(0, 0));
  std::vector<uint64_t> words;
  Binner binner(binning, grid, words);
  const pb::Selection all;
  Selector(all, grid).scan(*slice, {}, binner);
  Sums sums;
  sums.add(binner.encode_sums());
  const auto is_beyond = [&](int64_t x) { return x > particles.position[0][0]; };
  EXPECT_EQ(sums.words.at(0), static_cast<uint64_t>(std::ranges::count_if(particles.position[0], is_beyond)));
}

// Where the IDs crowd into one part of the table, each search passes through many buckets and meets their fingerprints.
TEST(AxisBins, ValuesAtAndBesideEveryEdgeGoWhereTheEdgesSay) {
  for (const bool logarithmic : {false, true}) {
    for (const uint32_t bins : {1, 5, 30, 300}) {
      for (const double low : {0.1, 1e12}) {
        pb::Binning::Axis axis;
        axis.set_bins(bins);
        axis.set_low(low);
        axis.set_high(low + 7.3);
        axis.set_logarithmic(logarithmic);
        const std::vector<double> edges = edges_of(axis);
        std::vector<double> values{NAN, INFINITY, -1};
        for (const double edge : edges) {
          values.insert(values.end(), {edge, std::nextafter(edge, 0.0), std::nextafter(edge, 1e99), edge + 0.01});
        }
        const AxisBins along(axis);
        std::vector<int32_t> together(values.size());
        for (size_t first = 0; first < values.size(); first += kSelectionBlock) {
          along.narrow(std::span(values).subspan(first, std::min(kSelectionBlock, values.size() - first)),
                       &together[first]);
        }
        for (size_t i = 0; i < values.size(); ++i) {
          const bool is_inside = values[i] >= edges.front() && values[i] < edges.back();
          const auto right = is_inside ? std::ranges::upper_bound(edges, values[i]) - edges.begin() - 1 : -1;
          int32_t alone = 0;
          along.narrow({&values[i], 1}, &alone);
          ASSERT_EQ(alone, right) << values[i];
          ASSERT_EQ(together[i], right) << values[i];
        }
      }
    }
  }
}

TEST(IdTable, TheIdsOfASampleAreSpreadOverTheTable) {
  std::vector<uint64_t> present, absent;
  for (uint64_t id = 0; absent.size() < 20'000; ++id) {
    if (scatter_id(id) < hash_limit_of(0.1)) (present.size() < 50'000 ? present : absent).push_back(id);
  }
  const IdTable index(present, kIndexedBlockParticles);
  EXPECT_GE(index.find(present).size(), present.size());
  EXPECT_LT(index.find(absent).size(), absent.size() / 1000);
}

}  // namespace
}  // namespace driftwell
