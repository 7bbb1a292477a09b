// `submit --vary`: one run for each value of a model's key, or for each combination of several keys' values.
#pragma once

#include <string>
#include <vector>

namespace driftwell {

struct Variant {
  std::string ic;
  std::string name;
};

// What the runs of a suite are named after, unless the user has chosen a name.
std::string name_of_model(const std::string& ic);

// Each variation is KEY=A,B,C, where a value may also be a range of whole numbers such as 1..200. The runs are named
// NAME-KEY-VALUE. Throws InputError. The model itself judges the keys and the values.
std::vector<Variant> variants_of(const Variant& base, const std::vector<std::string>& variations);

}  // namespace driftwell
