#include "query/holder/binner.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "dynamics/portable_math.h"
#include "query/holder/fill_column.h"
#include "world/vectorized.h"

namespace driftwell {
namespace {

// Masses are summed in fixed point. The first word counts 2^-60 of the mass scale, which is near the total mass, and
// the second 2^-30 of that, which leaves room for 2^34 particles.
constexpr int kCoarseBits = 60;
constexpr double kFineSteps = 1 << 30;
constexpr int32_t kOutside = -1;
// Particles that lie within so few cells are counted with a pass for each cell.
constexpr int32_t kFewCells = 16;
constexpr size_t kFewCellsToSort = 4;  // And they are sorted like that if they lie within so few.
// To compare a value with so many edges takes as long as to estimate its bin.
constexpr size_t kFewLinearEdges = 8, kFewLogarithmicEdges = 32;

bool is_sound(const pb::Binning::Axis& axis) {
  if (axis.bins() == 0 || !(axis.low() < axis.high()) || !pb::Quantity_IsValid(axis.quantity())) return false;
  if (!axis.logarithmic()) return std::isnormal(axis.bins() / (axis.high() - axis.low()));
  return axis.low() > 0 && std::isnormal(axis.low()) && portable::log(axis.low()) < portable::log(axis.high());
}

// The loops that write integers are functions of their own. In a lambda, the compiler would have to assume that each
// write changes what the lambda has captured, and could not vectorise them.

void narrow_cells(int32_t* cell, const int32_t* bin, size_t size, int32_t bins) {
#pragma omp simd
  for (size_t i = 0; i < size; ++i) {
    const int32_t narrowed = cell[i] * bins + bin[i];
    cell[i] = (cell[i] | bin[i]) >= 0 ? narrowed : kOutside;
  }
}

void mark_equal(uint8_t* marks, const double* values, size_t size, double wanted, uint8_t mark) {
#pragma omp simd
  for (size_t i = 0; i < size; ++i) {
    const uint8_t before = marks[i];
    marks[i] = values[i] == wanted ? mark : before;
  }
}

// Appends each particle's cell, counted from `first_cell`, to its key. A particle outside gets the greatest key.
void append_cells(uint8_t* keys, const int32_t* cell, size_t size, int32_t first_cell) {
#pragma omp simd
  for (size_t i = 0; i < size; ++i) {
    keys[i] = static_cast<uint8_t>((keys[i] * kFewCells + (cell[i] - first_cell)) | cell[i] >> 31);
  }
}

// Writes the places of the cells that are the wanted one, and perhaps one more. Returns their number.
uint32_t list_equal(const int32_t* cell, uint32_t size, int32_t wanted, uint32_t* places) {
  uint32_t count = 0;
  for (uint32_t i = 0; i < size; ++i) {
    const bool is_wanted = cell[i] == wanted;
    places[count] = i;
    count += is_wanted ? 1 : 0;
  }
  return count;
}

uint16_t count_equal(const uint8_t* keys, size_t size, uint8_t wanted) {
  uint16_t count = 0;
  for (size_t i = 0; i < size; ++i) count += keys[i] == wanted ? 1 : 0;
  return count;
}

// Estimates the bins on an axis whose bins are even in `stretch` of the value. Rounding can put an estimate on the
// wrong side of an edge. Returns whether any value is within `slack` bins of one.
template <class Stretch>
bool estimate_bins(std::span<const double> edges, const Stretch& stretch, double slack, std::span<const double> values,
                   int32_t* bin) {
  const double low = edges.front(), high = edges.back(), start = stretch(low);
  const double scale = static_cast<double>(edges.size() - 1) / (stretch(high) - start);
  const double* const value = values.data();
  const size_t size = values.size();
  double nearest = 1;
#pragma omp simd reduction(min : nearest)
  for (size_t i = 0; i < size; ++i) {
    const bool is_inside = (value[i] >= low) & (value[i] < high);
    const double inner_place = (stretch(is_inside ? value[i] : low) - start) * scale;
    const double place = is_inside ? inner_place : kOutside - 0.5;
    const auto whole = static_cast<int32_t>(place);
    bin[i] = whole;
    const double from_edge = 0.5 - std::abs(std::abs(place - whole) - 0.5);
    nearest = from_edge < nearest ? from_edge : nearest;
  }
  return nearest <= slack;
}

void correct_bins(std::span<const double> edges, std::span<const double> values, int32_t* bin) {
  const auto last = static_cast<int32_t>(edges.size() - 2);
  for (size_t i = 0; i < values.size(); ++i) {
    if (bin[i] < 0) continue;
    bin[i] = std::min(bin[i], last);
    while (values[i] < edges[bin[i]]) --bin[i];
    while (values[i] >= edges[bin[i] + 1]) ++bin[i];
  }
}

// The edges that lie above the least of the values, and not above the greatest.
std::span<const double> edges_among(std::span<const double> edges, std::span<const double> values) {
  const double* const value = values.data();
  const size_t size = values.size();
  double least = INFINITY, greatest = -INFINITY;
#pragma omp simd reduction(min : least) reduction(max : greatest)
  for (size_t i = 0; i < size; ++i) {
    const double number = std::isnan(value[i]) ? 0 : value[i];
    least = number < least ? number : least;
    greatest = number > greatest ? number : greatest;
  }
  const auto first = std::ranges::upper_bound(edges, least);
  return {first, std::upper_bound(first, edges.end(), greatest)};
}

// Gives the bins with a vectorised pass for each of the edges that lie among the values.
void count_edges(std::span<const double> edges, std::span<const double> among, std::span<const double> values,
                 int32_t* bin) {
  const double* const value = values.data();
  const size_t size = values.size();
  std::fill_n(bin, size, static_cast<int32_t>(among.begin() - edges.begin()) - 1);
  for (const double edge : among) {
#pragma omp simd
    for (size_t i = 0; i < size; ++i) bin[i] += value[i] >= edge ? 1 : 0;
  }
  const double low = edges.front(), high = edges.back();
#pragma omp simd
  for (size_t i = 0; i < size; ++i) bin[i] |= ((value[i] >= low) & (value[i] < high)) ? 0 : kOutside;
}

// The edge between 1 and 100 should be 10, and not what the rounding of a logarithm leaves of it.
double without_rounding_error(double edge) {
  constexpr double kRoundingError = 2e-14;
  const double round = std::strtod(fmt::format("{:.9g}", edge).c_str(), nullptr);
  return std::abs(round - edge) <= kRoundingError * edge ? round : edge;
}

// A mass, in units of the first word, as a whole number for each word.
int64_t coarse_part(double scaled_mass) { return static_cast<int64_t>(scaled_mass); }
int64_t fine_part(double scaled_mass) {
  return static_cast<int64_t>((scaled_mass - static_cast<double>(coarse_part(scaled_mass))) * kFineSteps);
}

// What the two words make of a mass. The quantum is a power of two, so this only drops low bits.
double as_counted(double mass, double quantum) {
  return std::trunc(mass / quantum * kFineSteps) / kFineSteps * quantum;
}

// What a * b * c loses by rounding.
double error_of_product(double a, double b, double c) {
  const double ab = a * b;
  return std::fma(ab, c, -(ab * c)) + std::fma(a, b, -ab) * c;
}

// Two doubles that add up to the sum far more nearly than one can.
std::array<double, 2> in_two_parts(ReproducibleSum sum) {
  const double value = sum.value(), negative = -value;
  sum += ReproducibleSum::of({&negative, 1});
  return {value, sum.value()};
}

}  // namespace

pb::Binning::Axis type_axis() {
  pb::Binning::Axis axis;
  axis.set_quantity(pb::QUANTITY_TYPE);
  axis.set_bins(kTypes);
  axis.set_high(kTypes);
  return axis;
}

std::vector<double> edges_of(const pb::Binning::Axis& axis) {
  std::vector<double> edges{axis.low()};
  const double bins = axis.bins();
  for (uint32_t bin = 1; bin < axis.bins(); ++bin) {
    double edge = bin * ((axis.high() - axis.low()) / bins) + axis.low();
    if (axis.logarithmic()) {
      const double logarithm = std::lerp(portable::log(axis.low()), portable::log(axis.high()), bin / bins);
      const double root = portable::exp(logarithm / 2);  // The whole may be beyond the range of portable::exp.
      edge = without_rounding_error(root * root);
    }
    edges.push_back(std::clamp(edge, edges.back(), axis.high()));
  }
  edges.push_back(axis.high());
  return edges;
}

// The estimate never falls as the value rises, so its errors at the edges bound all others.
AxisBins::AxisBins(const pb::Binning::Axis& axis) : edges_(edges_of(axis)), is_logarithmic_(axis.logarithmic()) {
  constexpr double kMargin = 1e-9;
  const double scale = axis.bins() / (axis.high() - axis.low());
  for (size_t index = 0; index < edges_.size() && !is_logarithmic_; ++index) {
    slack_ = std::max(slack_, std::abs((edges_[index] - axis.low()) * scale - static_cast<double>(index)) + kMargin);
  }
}

void AxisBins::narrow(std::span<const double> values, int32_t* cells) const {
  std::array<int32_t, kSelectionBlock> bins;
  vectorized([&] {
    const auto logarithm = [](double value) { return portable::log(value); };
    const std::span<const double> among = is_logarithmic_ ? edges_among(edges_, values) : edges_;
    if (among.size() <= (is_logarithmic_ ? kFewLogarithmicEdges : kFewLinearEdges)) {
      count_edges(edges_, among, values, bins.data());
    } else if (is_logarithmic_ ? estimate_bins(edges_, logarithm, 1, values, bins.data())
                               : estimate_bins(edges_, std::identity(), slack_, values, bins.data())) {
      correct_bins(edges_, values, bins.data());
    }
    narrow_cells(cells, bins.data(), values.size(), static_cast<int32_t>(edges_.size() - 1));
  });
}

BinLayout::BinLayout(const pb::Binning& binning, const Grid& grid)
    : count_words_(binning.count() ? 1 : 0),
      mass_words_(binning.mass_words()),
      stride_(count_words_ + mass_words_),
      moments_(binning.moments_size()),
      mass_quantum_(std::ldexp(grid.mass_scale, -kCoarseBits)) {
  bool sound = (moments_ > 0 || !binning.equal_masses()) && mass_words_ <= 2 && moments_ <= pb::Quantity_ARRAYSIZE;
  for (const auto& axis : binning.axes()) {
    cells_ *= axis.bins();
    sound = sound && is_sound(axis) && cells_ <= kMaxCells && cells_ * moments_ <= kMaxMomentsInAllCells;
  }
  for (const auto& moment : binning.moments()) {
    sound = sound && pb::Quantity_IsValid(moment.first()) && pb::Quantity_IsValid(moment.second());
  }
  if (!sound) throw DataError("the bins are too many, too narrow or out of order");
}

Sums BinLayout::empty_sums() const {
  return {std::vector<uint64_t>(cells_ * stride_), std::vector<ReproducibleSum>(cells_ * moments_)};
}

// The sums then have room for 2^40 particles.
double BinLayout::equal_mass() const { return std::ldexp(mass_quantum_, kCoarseBits - 40); }

double BinLayout::mass(const Sums& sums, size_t cell) const {
  const uint64_t* words = &sums.words[cell * stride_ + count_words_];
  const double fine = mass_words_ == 2 ? static_cast<double>(words[1]) / kFineSteps : 0;
  return (static_cast<double>(words[0]) + fine) * mass_quantum_;
}

// The sum of m (v - c)^2, about the rounded mean c, is that of m v^2 - 2 c m v + c^2 m. Those three nearly cancel in a
// cold stream, so they are added in twice the precision of a double.
double BinLayout::dispersion(const Sums& sums, size_t cell, size_t which) const {
  DW_CHECK(mass_words_ == 2);
  const double total = mass(sums, cell);
  if (!(total > 0)) return NAN;
  const double centre = moment(sums, cell, which) / total;
  std::vector<double> terms;
  const auto add_product = [&](double a, double b, double c) {
    terms.insert(terms.end(), {a * b * c, error_of_product(a, b, c)});
  };
  for (const double part : in_two_parts(sums.moments[cell * moments_ + which + 1])) terms.push_back(part);
  for (const double part : in_two_parts(sums.moments[cell * moments_ + which])) add_product(part, centre, -2);
  constexpr uint64_t kLowHalf = UINT32_MAX;  // A word has more bits than a double.
  const uint64_t* words = &sums.words[cell * stride_ + count_words_];
  for (const uint64_t half : {kLowHalf, ~kLowHalf}) {
    add_product(static_cast<double>(words[0] & half) * mass_quantum_, centre, centre);
    add_product(static_cast<double>(words[1] & half) / kFineSteps * mass_quantum_, centre, centre);
  }
  return std::sqrt(std::max(ReproducibleSum::of(terms).value(), 0.0) / total);
}

Binner::Binner(const pb::Binning& binning, const Grid& grid, std::vector<uint64_t>& words)
    : binning_(binning),
      grid_(grid),
      layout_(binning, grid),
      words_(words),
      moments_(layout_.cells() * layout_.moments_),
      columns_(ReferenceFrame::of(binning), grid) {
  for (const auto& axis : binning.axes()) {
    axes_.emplace_back(axis);
    needs_velocities_ |= is_velocity_dependent(axis.quantity());
  }
  for (const auto& moment : binning.moments()) {
    needs_velocities_ |= is_velocity_dependent(moment.first()) || is_velocity_dependent(moment.second());
  }
}

Binner::~Binner() {
  if (has_summed_words_)
    std::fill_n(words_.data() + first_cell_ * layout_.stride_, (end_cell_ - first_cell_) * layout_.stride_, 0);
}

Bytes Binner::encode_sums() {
  std::vector<EqualParticles> counted;
  for (size_t index = 0; index < counters_.size() && layout_.stride_ > 0; ++index) {
    Bytes counts = counters_[index].encode(first_cell_, end_cell_);
    if (!counts.empty()) counted.push_back({words_of_particle(counted_masses_[index]), std::move(counts)});
  }
  const size_t stride = has_summed_words_ ? layout_.stride_ : 0;
  return driftwell::encode_sums(layout_.words(), words_, first_cell_ * stride, end_cell_ * stride, moments_, counted);
}

const double* Binner::masses_in_hand(Column& room) {
  if (!binning_.equal_masses()) return columns_.masses(room);
  std::fill_n(room.begin(), columns_.size(), layout_.equal_mass());
  return room.data();
}

// Null if that mass is one too many.
CellCounter* Binner::counter_for(double mass) {
  const size_t index = std::find(counted_masses_.begin(), counted_masses_.end(), mass) - counted_masses_.begin();
  if (index == kMaxCountedMasses) return nullptr;
  if (index == counters_.size()) {
    counted_masses_.push_back(mass);
    counters_.emplace_back(layout_.cells());
  }
  return &counters_[index];
}

std::vector<uint64_t> Binner::words_of_particle(double mass) const {
  const double scaled_mass = mass * (1 / layout_.mass_quantum_);
  std::vector<uint64_t> words(layout_.count_words_, 1);
  if (layout_.mass_words_ > 0) words.push_back(coarse_part(scaled_mass));
  if (layout_.mass_words_ > 1) words.push_back(fine_part(scaled_mass));
  return words;
}

uint64_t* Binner::summed_words() {
  if (words_.size() < layout_.words()) words_.resize(layout_.words());
  has_summed_words_ = true;
  return words_.data();
}

bool Binner::needs(ColumnGroup group) const {
  return group == ColumnGroup::positions || (group == ColumnGroup::velocities && needs_velocities_) ||
         (group == ColumnGroup::ids && columns_.frame().mass_model != nullptr);
}

// The same arithmetic as for a particle, on the box's extremes. Empty if the box does not bound the axis's quantity.
std::optional<Binner::Interval> Binner::values_within(const pb::Binning::Axis& axis, const GridBox& box) const {
  if (columns_.frame().is_rotated) return std::nullopt;
  const bool is_direction = axis.direction_size() == 3;
  if (!is_direction && axis.quantity() != pb::QUANTITY_R) {
    const int along = axis.quantity() - pb::QUANTITY_X;
    if (along < 0 || along >= 3) return std::nullopt;
    const double centre = columns_.frame().centre[along];
    return Interval{grid_.position(along, box.low[along]) - centre, grid_.position(along, box.high[along]) - centre};
  }
  Interval sum{0, 0};
  for (int along = 0; along < 3; ++along) {
    const double low = grid_.position(along, box.low[along]) - columns_.frame().centre[along];
    const double high = grid_.position(along, box.high[along]) - columns_.frame().centre[along];
    if (is_direction) {
      sum.low += std::min(axis.direction(along) * low, axis.direction(along) * high);
      sum.high += std::max(axis.direction(along) * low, axis.direction(along) * high);
    } else {
      const double nearest = std::max({low, -high, 0.0}), furthest = std::max(-low, high);
      sum.low += nearest * nearest;
      sum.high += furthest * furthest;
    }
  }
  return is_direction ? sum : Interval{std::sqrt(sum.low), std::sqrt(sum.high)};
}

bool Binner::take_block(uint8_t, const IndexedBlock& block, uint32_t whole_types) {
  constexpr double kMargin = 1e-12;  // The rounding of a logarithm may reverse the order of two very close values.
  bool is_summed = whole_types != 0 && block.lists_species() && binning_.moments().empty();
  // For each type, the cells of the least and of the greatest values that its particles can have.
  std::array<int32_t, 2 * kTypes> cells{};
  for (int index = 0; index < binning_.axes_size(); ++index) {
    const pb::Binning::Axis& axis = binning_.axes(index);
    const std::optional<Interval> within = values_within(axis, block.box);
    if (within && (within->high < axis.low() || within->low >= axis.high())) return true;
    is_summed &= within || axis.quantity() == pb::QUANTITY_TYPE;
    if (!is_summed) continue;
    std::array<double, 2 * kTypes> values;
    for (int type = 0; type < kTypes; ++type) {
      values[2 * type] = within ? within->low - kMargin * std::abs(within->low) : type;
      values[2 * type + 1] = within ? within->high + kMargin * std::abs(within->high) : type;
    }
    axes_[index].narrow(values, cells.data());
  }
  const auto is_selected = [&](const IndexedBlock::Species& species) {
    return species.count > 0 && (whole_types >> species.type & 1) != 0;
  };
  for (const IndexedBlock::Species& species : block.species) {
    const int32_t cell = cells[2 * species.type];
    is_summed &= !is_selected(species) || (cell >= 0 && cell == cells[2 * species.type + 1]);
  }
  if (!is_summed) return false;

  for (const IndexedBlock::Species& species : block.species) {
    if (!is_selected(species)) continue;
    const int32_t cell = cells[2 * species.type];
    first_cell_ = std::min(first_cell_, cell);
    end_cell_ = std::max(end_cell_, cell + 1);
    if (CellCounter* counter = counter_for(species.mass)) {
      counter->add(cell, species.count);
      continue;
    }
    uint64_t* sum = summed_words() + cell * layout_.stride_;
    for (const uint64_t word : words_of_particle(species.mass)) *sum++ += species.count * word;
  }
  return true;
}

void Binner::take(uint8_t, const Particles& particles, IndexSpan indices) {
  columns_.load(particles, indices);
  std::fill_n(cell_.begin(), indices.size(), 0);
  for (int index = 0; index < binning_.axes_size(); ++index) place(binning_.axes(index), axes_[index]);

  const auto [first, last] = vectorized([cell = cell_.data(), size = indices.size()] {
    uint32_t least = UINT32_MAX;  // Unsigned, so that the particles outside count as the greatest.
    int32_t greatest = kOutside;
    for (size_t i = 0; i < size; ++i) {
      least = std::min(least, static_cast<uint32_t>(cell[i]));
      greatest = std::max(greatest, cell[i]);
    }
    return std::pair(static_cast<int32_t>(least), greatest);
  });
  if (last == kOutside) return;
  first_cell_ = std::min(first_cell_, first);
  end_cell_ = std::max(end_cell_, last + 1);

  using Adder = void (Binner::*)();
  constexpr std::array<std::array<Adder, 3>, 2> kAdders{
      {{&Binner::add_words<0, 0>, &Binner::add_words<0, 1>, &Binner::add_words<0, 2>},
       {&Binner::add_words<1, 0>, &Binner::add_words<1, 1>, &Binner::add_words<1, 2>}}};
  if (!count_by_mass(first, last + 1)) (this->*kAdders[layout_.count_words_][layout_.mass_words_])();
  if (!binning_.moments().empty()) add_moments(first, last + 1);
}

void Binner::place(const pb::Binning::Axis& axis, const AxisBins& bins) {
  if (axis.direction_size() != 3) return bins.narrow({columns_[axis.quantity()], columns_.size()}, cell_.data());
  Column projected;
  fill_column(
      projected.data(), columns_.size(),
      [x = columns_[pb::QUANTITY_X], y = columns_[pb::QUANTITY_Y], z = columns_[pb::QUANTITY_Z], a = axis.direction(0),
       b = axis.direction(1), c = axis.direction(2)](size_t i) { return a * x[i] + b * y[i] + c * z[i]; });
  bins.narrow(std::span(projected).first(columns_.size()), cell_.data());
}

// Gives the index of each particle's counter. Returns false if the particles have too many different masses.
bool Binner::find_counters(uint8_t* which) {
  constexpr uint8_t kUnknown = kMaxCountedMasses;
  const size_t size = columns_.size();
  Column masses;
  const double* const mass = masses_in_hand(masses);
  std::fill_n(which, size, kUnknown);
  for (const void* next = which; next != nullptr; next = std::memchr(which, kUnknown, size)) {
    const double own = mass[static_cast<const uint8_t*>(next) - which];
    const CellCounter* counter = counter_for(own);
    if (counter == nullptr) return false;
    const auto index = static_cast<uint8_t>(counter - counters_.data());
    vectorized([=] { mark_equal(which, mass, size, own, index); });
  }
  return true;
}

// Counts nothing and returns false if the particles have too many different masses.
bool Binner::count_by_mass(int32_t first_cell, int32_t end_cell) {
  static_assert(kMaxCountedMasses * kFewCells < UINT8_MAX);
  const size_t size = columns_.size();
  std::array<uint8_t, kSelectionBlock> which;
  if (!find_counters(which.data())) return false;
  if (end_cell - first_cell > kFewCells) {
    CellCounter::add_each(counters_, which.data(), std::span(cell_).first(size));
    return true;
  }
  // In a profile, nearly every increment would wait for the one before it. A vectorised pass for each cell is faster.
  vectorized([&] {
    append_cells(which.data(), cell_.data(), size, first_cell);
    for (size_t index = 0; index < counters_.size(); ++index) {
      for (int32_t offset = 0; offset < end_cell - first_cell; ++offset) {
        const uint16_t count = count_equal(which.data(), size, static_cast<uint8_t>(index * kFewCells + offset));
        if (count > 0) counters_[index].add(first_cell + offset, count);
      }
    }
  });
  return true;
}

// A particle outside every bin adds zeros to the first, since a branch for it would be mispredicted half of the time.
template <size_t kCountWords, size_t kMassWords>
void Binner::add_words() {
  const size_t size = columns_.size();
  std::array<int64_t, kSelectionBlock> whole, fine;
  if constexpr (kMassWords > 0) {
    Column masses;
    vectorized([&whole, &fine, size, mass = masses_in_hand(masses), scale = 1 / layout_.mass_quantum_] {
#pragma omp simd
      for (size_t i = 0; i < size; ++i) {
        whole[i] = coarse_part(mass[i] * scale);
        if constexpr (kMassWords > 1) fine[i] = fine_part(mass[i] * scale);
      }
    });
  }
  uint64_t* const all_words = summed_words();
  for (size_t i = 0; i < size; ++i) {
    const int64_t inside = ~(cell_[i] >> 31);
    uint64_t* words = all_words + (cell_[i] & inside) * (kCountWords + kMassWords);
    if constexpr (kCountWords > 0) words[0] += 1 & inside;
    if constexpr (kMassWords > 0) words[kCountWords] += whole[i] & inside;
    if constexpr (kMassWords > 1) words[kCountWords + 1] += fine[i] & inside;
  }
}

// A counting sort suits a profile, whose cells are few. In a map, the same particles can span thousands of cells.
void Binner::sort_by_cell(int32_t first_cell, int32_t end_cell) {
  const auto size = static_cast<uint32_t>(columns_.size());
  const auto cells = static_cast<size_t>(end_cell - first_cell);
  run_ends_.clear();
  if (cells <= kFewCellsToSort) {
    order_.resize(size + 1);
    uint32_t inside = 0;
    for (int32_t cell = first_cell; cell < end_cell; ++cell) {
      const uint32_t found = list_equal(cell_.data(), size, cell, &order_[inside]);
      if (found > 0) run_ends_.push_back(inside += found);
    }
    return order_.resize(inside);
  }
  if (cells > 4 * kSelectionBlock) {
    order_.clear();
    for (uint32_t i = 0; i < size; ++i) {
      if (cell_[i] >= 0) order_.push_back(i);
    }
    std::ranges::sort(order_, {}, [&](uint32_t i) { return cell_[i]; });
    for (uint32_t k = 1; k <= order_.size(); ++k) {
      if (k == order_.size() || cell_[order_[k]] != cell_[order_[k - 1]]) run_ends_.push_back(k);
    }
    return;
  }
  // The particles outside every bin go last, and are then dropped.
  const auto group_of = [&](uint32_t i) {
    return std::min<size_t>(static_cast<uint32_t>(cell_[i] - first_cell), cells);
  };
  std::vector<uint32_t> starts(cells + 2);
  for (uint32_t i = 0; i < size; ++i) ++starts[group_of(i) + 1];
  std::partial_sum(starts.begin(), starts.end(), starts.begin());
  const uint32_t inside = starts[cells];
  for (size_t group = 0; group < cells; ++group) {
    if (starts[group + 1] > starts[group]) run_ends_.push_back(starts[group + 1]);
  }
  order_.resize(size);
  for (uint32_t i = 0; i < size; ++i) order_[starts[group_of(i)]++] = i;
  order_.resize(inside);
}

// ReproducibleSum takes its terms in runs, so the block is first sorted by cell.
void Binner::add_moments(int32_t first_cell, int32_t end_cell) {
  sort_by_cell(first_cell, end_cell);
  const bool is_sorted = order_.size() == columns_.size() && end_cell - first_cell == 1;

  Column masses, unsorted, terms;
  const double* mass = masses_in_hand(masses);
  if (binning_.for_dispersions()) {
    fill_column(masses.data(), columns_.size(),
                [mass, quantum = layout_.mass_quantum_](size_t i) { return as_counted(mass[i], quantum); });
    mass = masses.data();
  }
  const auto add_terms = [&](int which, const auto& term) {
    fill_column(is_sorted ? terms.data() : unsorted.data(), columns_.size(), term);
    for (size_t k = 0; k < order_.size() && !is_sorted; ++k) terms[k] = unsorted[order_[k]];
    uint32_t begin = 0;
    for (const uint32_t end : run_ends_) {
      const size_t cell = cell_[order_[begin]];
      moments_[cell * layout_.moments_ + which] += ReproducibleSum::of({terms.data() + begin, end - begin});
      begin = end;
    }
  };
  for (int which = 0; which < binning_.moments_size(); ++which) {
    const double* const first = columns_[binning_.moments(which).first()];
    const double* const second = columns_[binning_.moments(which).second()];
    add_terms(which, [=](size_t i) { return mass[i] * first[i] * second[i]; });
    if (!binning_.for_dispersions()) continue;
    add_terms(which, [=](size_t i) { return error_of_product(mass[i], first[i], second[i]); });
  }
}

}  // namespace driftwell
