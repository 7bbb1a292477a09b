#include "query/holder/smooth_potential.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

#include "store/wire.h"
#include "world/vectorized.h"

namespace driftwell {
namespace {

using Corner = CensusTree::Corner;

constexpr double kSupportInSoftenings = 2.8;
// A cloud has the shape of the softening's spline, whose mean square radius is this share of its squared support. A
// cloud with the true mean square radius has the true potential on average.
constexpr double kSquaredRadiusOfSpline = 0.225;
constexpr double kReachInRadii = 1.5;
// Floats cannot tell the distance of a source that is nearer to a leaf than this share of its width.
constexpr double kNearShareOfWidth = 1.0 / 256;
// A leaf's width in floats. The squares of all distances from there up to the grid's size are then in their range.
constexpr int kScaledWidthBits = -28;
// A source is interpolated if that errs by less than this share of the potential.
constexpr double kInterpolationError = 5e-5;
// A cell is opened if `omitted_depth` is over this share of the potential. Its error is mostly a tenth of that.
constexpr double kMostOmitted = 1e-3;
// Chebyshev's nodes for a parabola are a leaf's middle, and this share of its width to either side.
constexpr double kNodeSpacing = 0.4330127018922193;

Vector difference(const Corner& a, const Corner& b) {
  const auto along = [&](int k) {
    return a[k] < b[k] ? -static_cast<double>(b[k] - a[k]) : static_cast<double>(a[k] - b[k]);
  };
  return {along(0), along(1), along(2)};
}

// Minus the potential of a unit mass at the offset (x, y, z). It is Plummer's with the core, smoothed by the spline of
// Monaghan and Lattanzio (1985), plus the second term of its Taylor series. `moment` gives those of Cell::moments.
template <class Real, class Moment>
Real depth(Real x, Real y, Real z, Real squared_core, Real inverse_support, const Moment& moment) {
  const Real distance = std::sqrt(x * x + y * y + z * z + squared_core + Real(1e-36));
  const Real inverse = 1 / distance, u = std::min(distance * inverse_support, Real(1));
  const Real in_core = (Real(2.8) - u * u * (Real(16. / 3) + u * u * (Real(6.4) * u - Real(9.6)))) * inverse_support;
  const Real in_rim =
      (Real(3.2) - u * u * (Real(32. / 3) + u * (u * (Real(9.6) - Real(32. / 15) * u) - 16))) * inverse_support -
      inverse * Real(1. / 15);
  const Real monopole = u < Real(0.5) ? in_core : u < 1 ? in_rim : inverse;

  const Real a = x * inverse, b = y * inverse, c = z * inverse;
  const Real along = a * a * moment(0) + b * b * moment(1) + c * c * moment(2) +
                     2 * (a * (b * moment(3) + c * moment(4)) + b * c * moment(5));
  return monopole + (Real(1.5) * along - Real(0.5) * (moment(0) + moment(1) + moment(2))) * inverse * inverse * inverse;
}

}  // namespace

SmoothPotential::SmoothPotential(const pb::MassModel& model, double opening)
    : physics_(from_wire(model.physics())), opening_(opening) {
  if (model.families_size() > kTypes) throw DataError("a model of the mass has too many families");
  if (model.corrections_size() != model.corrected_ids_size()) throw DataError("a model of the mass is malformed");
  for (const pb::MassModel::Family& given : model.families()) {
    Family& family = families_.emplace_back(given.tree());
    const int count = given.leaves_size(), first_type = std::countr_zero(given.types());
    const auto is_leaf = [&](uint32_t leaf) { return leaf < family.tree.leaves.size(); };
    if (given.offsets_size() != 3 * count || given.masses_size() != count || given.radii_size() != count ||
        first_type >= kTypes || !std::ranges::all_of(given.leaves(), is_leaf)) {
      throw DataError("a model of the mass is malformed");
    }
    family.types = given.types();
    family.softening = physics_.softening[first_type];
    family.cell_of_leaf.assign(family.tree.leaves.size(), kNoCell);
    std::vector<Cell> leaves(count);
    for (int i = 0; i < count; ++i) {
      const double radius = given.radii(i);
      leaves[i] = {.centre = family.tree.leaves[given.leaves(i)].low,
                   .mass = given.masses(i) / physics_.grid.mass_scale,
                   .reach = kReachInRadii * radius,
                   .squared_support = radius * radius / kSquaredRadiusOfSpline};
      leaves[i].squared_masses = leaves[i].mass * leaves[i].mass;
      for (int axis = 0; axis < 3; ++axis) leaves[i].centre[axis] += given.offsets(3 * i + axis);
      family.cell_of_leaf[given.leaves(i)] = i;
    }
    add_cells(family, 0, leaves);
  }
}

// Appends the cells of one child of the census's tree, if it has mass. `cell_of_leaf` changes from an index into
// `leaves` to one into the family's cells.
void SmoothPotential::add_cells(Family& family, uint32_t child, std::span<const Cell> leaves) {
  std::vector<Cell>& cells = family.cells;
  const auto index = static_cast<uint32_t>(cells.size());
  if (child >= CensusTree::kIsLeaf) {
    uint32_t& place = family.cell_of_leaf[child - CensusTree::kIsLeaf];
    if (place != kNoCell) cells.emplace_back(leaves[std::exchange(place, index)]).end = index + 1;
    return;
  }
  cells.emplace_back();
  for (const uint32_t below : family.tree.children[child]) add_cells(family, below, leaves);
  if (cells.size() == index + 1) return cells.pop_back();

  Cell& cell = cells[index] = {.centre = cells[index + 1].centre, .end = static_cast<uint32_t>(cells.size())};
  const auto for_children = [&](const auto& visit) {
    for (uint32_t i = index + 1; i < cell.end; i = cells[i].end)
      visit(cells[i], difference(cells[i].centre, cell.centre));
  };
  for_children([&](const Cell& part, const Vector&) {
    cell.mass += part.mass;
    cell.squared_masses += part.squared_masses;
    for (int axis = 0; axis < 3; ++axis) cell.centre[axis] = std::min(cell.centre[axis], part.centre[axis]);
  });
  Vector shift{};
  for_children([&](const Cell& part, const Vector& offset) {
    for (int axis = 0; axis < 3; ++axis) shift[axis] += part.mass / cell.mass * offset[axis];
  });
  for (int axis = 0; axis < 3; ++axis) {
    if (shift[axis] >= 0 && shift[axis] < 0x1p64) cell.centre[axis] += static_cast<uint64_t>(shift[axis]);
  }
  for_children([&](const Cell& part, const Vector& offset) {
    const double x = offset[0], y = offset[1], z = offset[2];
    const std::array products{x * x, y * y, z * z, x * y, x * z, y * z};
    for (size_t k = 0; k < products.size(); ++k)
      cell.moments[k] += part.mass / cell.mass * (part.moments[k] + products[k]);
    cell.reach = std::max(cell.reach, part.reach + std::sqrt(x * x + y * y + z * z));
  });
}

// The size of the terms beyond a cell's quadrupole. Those of many like leaves mostly cancel, and those of a few heavy
// ones do not.
double SmoothPotential::omitted_depth(const Cell& cell, double squared_distance) {
  const double squared_opening = cell.reach * cell.reach / squared_distance;
  return squared_opening * std::sqrt(cell.squared_masses * squared_opening / squared_distance);
}

// Lists the cell `first` of the family, or as many of its descendants as stand for it well enough.
void SmoothPotential::add_sources(const Family& family, uint32_t first, uint32_t own, double most_error) {
  const CensusTree::Leaf& leaf = *group_.first;
  const double width = std::ldexp(1, leaf.width_bits);
  const double softening = std::max(std::max(family.softening, group_.second) / physics_.grid.position_unit, 1.0);
  const double squared_core = physics_.kernel == Kernel::plummer ? softening * softening : 0;
  const double support = physics_.kernel == Kernel::plummer ? 1 : kSupportInSoftenings * softening;
  for (uint32_t index = first; index < family.cells[first].end;) {
    const Cell& cell = family.cells[index];
    const Vector offset = difference(cell.centre, leaf.low);
    double squared_gap = 0;
    for (const double along : offset) {
      const double outside = std::max({-along, along - width, 0.0});
      squared_gap += outside * outside;
    }
    const double squared_distance = squared_gap + squared_core;
    const bool is_leaf = cell.end == index + 1, has_own = own >= index && own < cell.end;
    const bool is_distant = cell.reach * cell.reach < opening_ * opening_ * squared_distance &&
                            (cell.reach + support) * (cell.reach + support) < squared_distance &&
                            (std::isinf(most_error) || omitted_depth(cell, squared_distance) <= most_error);
    if (!is_leaf && (has_own || !is_distant)) {
      ++index;
      continue;
    }
    const double inverse_support = is_leaf ? 1 / std::sqrt(support * support + cell.squared_support) : 1;
    sources_.push_back({&family, &cell, squared_core, inverse_support, has_own, offset, squared_gap});
    index = cell.end;
  }
}

// The geometry alone gives a first list. That shows the potential's depth, and so which of its cells err too much.
void SmoothPotential::list_sources(const Group& group, uint8_t type) {
  group_ = group;
  sources_.clear();
  for (Family& family : families_) {
    const bool is_own_family = (family.types >> type & 1) != 0;
    const uint32_t own = is_own_family ? family.cell_of_leaf[family.finder.find(group.first->low)] : kNoCell;
    if (!family.cells.empty()) add_sources(family, 0, own, INFINITY);
  }
  if (opening_ > kUsualOpening) return;
  const double most_error = kMostOmitted * least_depth();
  for (size_t i = sources_.size(); i-- > 0;) {
    const Source source = sources_[i];
    const auto index = static_cast<uint32_t>(source.cell - source.family->cells.data());
    const bool is_leaf = source.cell->end == index + 1;
    if (is_leaf || omitted_depth(*source.cell, source.squared_gap + source.squared_core) <= most_error) continue;
    sources_[i] = sources_.back();
    sources_.pop_back();
    add_sources(*source.family, index, kNoCell, most_error);
  }
}

// Of the length over which a source's potential changes within the leaf.
double SmoothPotential::squared_length(const Source& source) {
  return source.squared_gap + source.squared_core + 0.25 / (source.inverse_support * source.inverse_support);
}

// Anywhere in the group's leaf.
double SmoothPotential::least_depth() const {
  const double width = std::ldexp(1, group_.first->width_bits);
  double depth = 0;
  for (const Source& source : sources_) {
    if (!source.is_own) depth += source.cell->mass / (std::sqrt(squared_length(source)) + width);
  }
  return depth;
}

void SmoothPotential::divide_sources() {
  const double width = std::ldexp(1, group_.first->width_bits), nearest = kNearShareOfWidth * width;
  const double most_error = kInterpolationError * least_depth();
  near_.clear();
  sharp_.start(*group_.first);
  gentle_.start(*group_.first);
  for (const Source& source : sources_) {
    if (source.is_own || source.squared_gap < nearest * nearest) {
      near_.push_back(source);
      continue;
    }
    // A parabola misses 1 / d by up to width^3 / (32 d^4).
    const double squared = squared_length(source), error = source.cell->mass * width * width * width / 32;
    (error < most_error * squared * squared ? gentle_ : sharp_).add(source);
  }
  for (size_t node = 0; node < depths_at_nodes_.size(); ++node) {
    const auto place = [&](size_t digits) {
      return width * (0.5 + kNodeSpacing * (static_cast<double>(digits % 3) - 1));
    };
    depths_at_nodes_[node] = gentle_.depth_at({place(node / 9), place(node / 3), place(node)});
  }
}

void SmoothPotential::PackedSources::start(const CensusTree::Leaf& leaf) {
  scale_ = std::ldexp(1, kScaledWidthBits - leaf.width_bits);
  packs_.clear();
  count_ = 0;
}

void SmoothPotential::PackedSources::add(const Source& source) {
  const size_t lane = count_++ % kLanes;
  if (lane == 0) packs_.emplace_back();
  Pack& pack = packs_.back();
  pack.x[lane] = static_cast<float>(source.offset[0] * scale_);
  pack.y[lane] = static_cast<float>(source.offset[1] * scale_);
  pack.z[lane] = static_cast<float>(source.offset[2] * scale_);
  pack.mass[lane] = static_cast<float>(source.cell->mass);
  pack.squared_core[lane] = static_cast<float>(source.squared_core * scale_ * scale_);
  pack.inverse_support[lane] = static_cast<float>(source.inverse_support / scale_);
  for (size_t k = 0; k < pack.moments.size(); ++k) {
    pack.moments[k][lane] = static_cast<float>(source.cell->moments[k] * scale_ * scale_);
  }
}

// Each lane has a sum of its own, so the width of the CPU's vectors cannot show.
double SmoothPotential::PackedSources::depth_at(const Vector& offset) const {
  const Lanes sums = vectorized([x = static_cast<float>(offset[0] * scale_), y = static_cast<float>(offset[1] * scale_),
                                 z = static_cast<float>(offset[2] * scale_), packs = std::span(packs_)] {
    Lanes lanes{};
    for (const Pack& pack : packs) {
#pragma omp simd
      for (size_t i = 0; i < kLanes; ++i) {
        lanes[i] += pack.mass[i] * depth(pack.x[i] - x, pack.y[i] - y, pack.z[i] - z, pack.squared_core[i],
                                         pack.inverse_support[i], [&pack, i](size_t k) { return pack.moments[k][i]; });
      }
    }
    return lanes;
  });
  return scale_ * std::accumulate(sums.begin(), sums.end(), 0.0);
}

double SmoothPotential::depth_at(const Corner& position, double own_mass) const {
  const Vector inside = difference(position, group_.first->low);
  double sum = sharp_.depth_at(inside);
  for (const Source& source : near_) {
    const Cell& cell = *source.cell;
    const Vector offset = difference(cell.centre, position);
    const double mass = source.is_own ? std::max(cell.mass - own_mass, 0.0) : cell.mass;
    sum += mass * depth(offset[0], offset[1], offset[2], source.squared_core, source.inverse_support,
                        [&](size_t k) { return cell.moments[k]; });
  }
  std::array<Vector, 3> weights;
  for (int axis = 0; axis < 3; ++axis) {
    const double t = (inside[axis] / static_cast<double>(uint64_t{1} << group_.first->width_bits) - 0.5) / kNodeSpacing;
    weights[axis] = {t * (t - 1) / 2, 1 - t * t, t * (t + 1) / 2};
  }
  for (size_t row = 0; row < 9; ++row) {
    const double* depths = &depths_at_nodes_[3 * row];
    sum += weights[0][row / 3] * weights[1][row % 3] *
           (weights[2][0] * depths[0] + weights[2][1] * depths[1] + weights[2][2] * depths[2]);
  }
  return sum;
}

void SmoothPotential::evaluate(const Particles& particles, IndexSpan indices, double* out) {
  if (families_.empty()) return std::fill(out, out + indices.size(), 0);
  std::vector<std::pair<Group, uint32_t>> order(indices.size());
  for (uint32_t k = 0; k < order.size(); ++k) {
    const CensusTree::Leaf* smallest = nullptr;
    for (Family& family : families_) {
      const CensusTree::Leaf& leaf =
          family.tree.leaves[family.finder.find(CensusTree::corner_of(particles, indices[k]))];
      if (smallest == nullptr || leaf.width_bits < smallest->width_bits) smallest = &leaf;
    }
    order[k] = {{smallest, physics_.softening[particles.type[indices[k]]]}, k};
  }
  std::sort(order.begin(), order.end());
  const Grid& grid = physics_.grid;
  const double unit = -physics_.G * grid.mass_scale / grid.position_unit;
  for (const auto& [group, k] : order) {
    const uint32_t i = indices[k];
    if (group != group_) {
      list_sources(group, particles.type[i]);
      divide_sources();
    }
    out[k] = unit * depth_at(CensusTree::corner_of(particles, i), particles.mass[i] / grid.mass_scale);
  }
}

}  // namespace driftwell
