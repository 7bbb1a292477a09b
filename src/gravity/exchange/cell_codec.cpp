#include "gravity/exchange/cell_codec.h"

#include "gravity/tree/leaf.h"
#include "world/vectorized.h"

namespace driftwell::fmm {
namespace {

enum class Form : uint8_t { inner, leaf, stub, foreign };
constexpr int kFormBits = 2;
constexpr int kClassBits = 3;
constexpr int kLaneBits = 4;
constexpr int kWidthBits = 7;
constexpr int kDeepestTree = 1024;  // More than the bits of a key, and a split for each bit of a position.

void put_form(BitWriter& writer, Form form) { writer.put(static_cast<uint8_t>(form), kFormBits); }

// Masses come from a palette, since a leaf seldom has more than two or three.
void put_masses(BitWriter& writer, const Lanes<float>& values, int count) {
  const auto masses = std::bit_cast<Lanes<uint32_t>>(values);
  Lanes<uint32_t> palette;
  Lanes<uint64_t> choice{};
  uint32_t size = 0;
  for (uint32_t left = (1U << count) - 1; left != 0; ++size) {
    const uint32_t mass = palette[size] = masses[std::countr_zero(left)];
    DW_VECTOR_LOOP for (int i = 0; i < kLanes; ++i) {
      choice[i] = masses[i] == mass ? size : choice[i];
      left &= ~(masses[i] == mass ? 1U << i : 0);
    }
  }
  writer.put(size - 1, kLaneBits);
  for (uint32_t i = 0; i < size; ++i) writer.put(palette[i], 32);
  if (size > 1) writer.put_each(choice, count, std::bit_width(size - 1));
}

Lanes<float> get_masses(BitReader& reader, int count) {
  Lanes<float> palette{};
  const uint64_t last = reader.get(kLaneBits);
  for (uint64_t i = 0; i <= last; ++i) palette[i] = reader.get_float();
  Lanes<float> masses{};
  for (int i = 0; i < count; ++i) masses[i] = palette[last == 0 ? 0 : reader.get(std::bit_width(last))];
  return masses;
}

void put_particles(BitWriter& writer, const Cell& cell) {
  writer.put(cell.count - 1, kLaneBits);
  writer.put(cell.widest, kClassBits);
  std::array<Lanes<int64_t>, 3> position;
  GridVector corner;
  for (int axis = 0; axis < 3; ++axis) {
    position[axis] = exact_positions(cell, axis);
    corner[axis] = INT64_MAX;
    DW_VECTOR_LOOP for (const int64_t coordinate : position[axis]) corner[axis] = std::min(corner[axis], coordinate);
  }
  writer.put_position(corner);
  for (int axis = 0; axis < 3; ++axis) {
    Lanes<uint64_t> offset;
    uint64_t used = 0;
    DW_VECTOR_LOOP for (int i = 0; i < kLanes; ++i) {
      offset[i] = static_cast<uint64_t>(position[axis][i]) - static_cast<uint64_t>(corner[axis]);
      used |= offset[i];
    }
    const int width = std::bit_width(used);
    writer.put(width, kWidthBits);
    writer.put_each(offset, cell.count, width);
  }
  put_masses(writer, cell.leaf->mass, cell.count);
  writer.put_flag(cell.lost_mass != nullptr);
  if (cell.lost_mass != nullptr) put_masses(writer, *cell.lost_mass, cell.count);
}

void get_particles(BitReader& reader, bool keeps_remainder, TreeMemory& memory, Cell* place) {
  LeafParticles leaf;
  leaf.count = static_cast<int>(reader.get(kLaneBits)) + 1;
  leaf.softening = reader.get(kClassBits);
  leaf.keeps_remainder = keeps_remainder;
  leaf.slot.fill(kNoSlot);
  const GridVector corner = reader.get_position();
  std::array<Lanes<uint64_t>, 3> offsets;
  for (int axis = 0; axis < 3; ++axis) {
    const auto width = static_cast<int>(reader.get(kWidthBits));
    if (width > 64) throw DataError("a leaf is {} bits wide", width);
    Lanes<uint64_t>& offset = offsets[axis];
    reader.get_each(offset, leaf.count, width);
    std::fill(offset.begin() + leaf.count, offset.end(), offset[0]);
  }
  leaf.mass = get_masses(reader, leaf.count);
  for (int axis = 0; axis < 3; ++axis) {
    DW_VECTOR_LOOP for (int i = 0; i < kLanes; ++i) {
      leaf.position[axis][i] = static_cast<int64_t>(corner[axis] + offsets[axis][i]);
    }
  }
  make_leaf(leaf, memory, place);
  if (reader.get_flag())
    place->lost_mass = new (memory.leaves.take<Lanes<float>>()) Lanes<float>(get_masses(reader, leaf.count));
}

}  // namespace

void put_moments(BitWriter& writer, const Cell& cell) {
  writer.put_flag(cell.is_leaf);
  writer.put(cell.finest, kClassBits);
  writer.put(cell.widest, kClassBits);
  writer.put_position(cell.centre);
  for (int axis = 0; cell.keeps_remainder && axis < 3; ++axis) writer.put_float(cell.remainder[axis]);
  writer.put_float(cell.mass);
  writer.put_float(cell.variance, kSizeBits);
  writer.put_float(cell.radius, kSizeBits);
  for (int i = 0; i < 5; ++i) writer.put_float(cell.quadrupole[i], kQuadrupoleBits);
}

Cell get_moments(BitReader& reader, bool keeps_remainder) {
  Cell cell;
  cell.is_leaf = reader.get_flag();
  cell.finest = reader.get(kClassBits);
  cell.widest = reader.get(kClassBits);
  cell.centre = reader.get_position();
  cell.keeps_remainder = keeps_remainder;
  for (int axis = 0; keeps_remainder && axis < 3; ++axis) cell.remainder[axis] = reader.get_float();
  cell.mass = reader.get_float();
  cell.variance = reader.get_float(kSizeBits);
  set_radius(cell, reader.get_float(kSizeBits));
  for (int i = 0; i < 5; ++i) cell.quadrupole[i] = reader.get_float(kQuadrupoleBits);
  cell.quadrupole[5] = -(cell.quadrupole[0] + cell.quadrupole[3]);
  return cell;
}

void put_opened(BitWriter& writer, const Cell& cell) {
  put_form(writer, cell.is_leaf ? Form::leaf : Form::inner);
  cell.is_leaf ? vectorized([&] { put_particles(writer, cell); }) : writer.put_float(cell.radius, kSizeBits);
}

void put_stub(BitWriter& writer, const Cell& cell) {
  put_form(writer, Form::stub);
  put_moments(writer, cell);
}

void put_foreign(BitWriter& writer, const Cell& cell, const Prefix& name) {
  put_form(writer, Form::foreign);
  put_moments(writer, cell);
  writer.put_server(cell.owner);
  writer.put_name(name);
}

void SubtreeReader::get(Cell* place, int depth) {
  if (depth > kDeepestTree) throw DataError("a tree is too deep");
  const auto form = static_cast<Form>(reader.get(kFormBits));
  if (form == Form::leaf) return vectorized([&] { get_particles(reader, keeps_remainders, memory, place); });
  if (form == Form::inner) {
    const float radius = reader.get_float(kSizeBits);
    Cell* children = memory.cells.take<Cell>(2);
    get(children, depth + 1);
    get(children + 1, depth + 1);
    return set_radius(make_parent(children, place), radius);
  }
  Cell& cell = *new (place) Cell(get_moments(reader, keeps_remainders));
  cell.by_name = form == Form::foreign;
  cell.owner = cell.by_name ? reader.get_server() : writer;
  cell.handle = cell.by_name ? names.push_back(reader.get_name()) - names.begin() : next_handle++;
}

}  // namespace driftwell::fmm
