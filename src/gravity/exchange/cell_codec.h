// Cells and subtrees on the wire. Whatever the reader can work out is left out, so an opened cell costs only its radius
// and a leaf only its particles. The reader gets the writer's cells to the bit.
#pragma once

#include <tbb/concurrent_vector.h>

#include "gravity/exchange/bit_stream.h"
#include "gravity/tree/cell.h"

namespace driftwell::fmm {

// One cell as a source, with nothing below it. A remainder is there only in the physics versions that keep one, so
// the others' messages are those that older programs know.
constexpr size_t kMinMomentBytes = 20;
void put_moments(BitWriter& writer, const Cell& cell);
Cell get_moments(BitReader& reader, bool keeps_remainder);

// A subtree is one of these. An opened cell that is no leaf must be followed by the subtrees of its children.
void put_opened(BitWriter& writer, const Cell& cell);
void put_stub(BitWriter& writer, const Cell& cell);  // The writer keeps what is below, under its next handle.
void put_foreign(BitWriter& writer, const Cell& cell, const Prefix& name);  // The cell's owner does.

struct SubtreeReader {
  BitReader& reader;
  bool keeps_remainders;
  TreeMemory& memory;
  ServerId writer;
  uint32_t next_handle;
  tbb::concurrent_vector<Prefix>& names;  // The handles of foreign cells point here.

  void get(Cell* place, int depth = 0);
};

}  // namespace driftwell::fmm
