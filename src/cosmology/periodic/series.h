// Cartesian Taylor series of any order, in double precision. Terms are numbered as in gravity/walk/expansion.h.
//
// With u the place of a mass in its cell, the *moments* of the cell are the sums of m (-u)^b / b!. A *local series* has
// the derivatives of psi = -potential at a cell's centre. So the term a of a local series is the sum over b of a
// source's moment b times the derivative a + b of 1 / r, taken at the target's centre less the source's.
#pragma once

#include <span>
#include <vector>

#include "gravity/walk/expansion.h"
#include "world/physics.h"

namespace driftwell::periodic {

using fmm::Powers;
using fmm::term_of;
using Series = std::vector<double>;

constexpr int kMaxOrder = 12;  // Of moments and local series. Derivatives of 1 / r go to twice that.

constexpr int terms_up_to(int order) { return fmm::first_term(order + 1); }
std::span<const Powers> powers_up_to(int order);

// Laplace's equation fixes every derivative from those with at most one z. These *free terms* also come by degree.
constexpr int free_terms_up_to(int order) { return (order + 1) * (order + 1); }
std::span<const Powers> free_powers_up_to(int order);

// Moves all other moments into the free terms, where they have the same field, and copies those out.
void fold_moments(int order, std::span<const double> moments, std::span<float> free);
// Adds the whole local series that has these free terms.
void add_unfolded(int order, std::span<const double> free, std::span<double> local);

// Both move the centre of a series by `shift`.
void shift_moments(int order, const Vector& shift, std::span<double> moments);
void shift_local(int order, const Vector& shift, std::span<double> local);

// The derivatives at x of a function of r, given (d / r dr)^n of it for each n up to the order. It leaves out those
// with over two z, which no pair of free terms needs.
Series derivatives(std::span<const double> radials, const Vector& x);

}  // namespace driftwell::periodic
