// Only for the files that CMakeLists.txt compiles with OpenMP's SIMD directives.
#pragma once

#include <cstddef>

#include "world/vectorized.h"

namespace driftwell {

// Sets out[i] = formula(i) for each i below `size`, in a vectorised loop.
template <class Formula>
void fill_column(double* out, size_t size, const Formula& formula) {
  vectorized([&formula, out, size] {
    const Formula local = formula;  // So that the compiler knows that writing the column does not change it.
#pragma omp simd
    for (size_t i = 0; i < size; ++i) out[i] = local(i);
  });
}

}  // namespace driftwell
