#include "store/wire.h"

#include <gtest/gtest.h>

#include <cmath>

namespace driftwell {
namespace {

TEST(Wire, KeepsASliceInfo) {
  const SliceInfo info{7, {9, Step{3}, Epoch{5}}, {{0xff00000000000001, 0, 0x8000, 0}}, {1, {2, 3}, 4}, {{-1, 2, 3}}};
  EXPECT_EQ(from_wire(parse<pb::SliceInfo>(to_wire(info).SerializeAsString())), info);
  EXPECT_EQ(key_to_wire(info.from).size(), 23);
  EXPECT_EQ(key_to_wire(Key{}), "");
}

TEST(Wire, KeepsThePhysics) {
  Physics physics{{0, 1, 2, 3, 4, 5}, -0.5, 43007.1, Kernel::plummer, 1e-4, {}, {{1, 2, 3}, 0.25, 0.125, 64}};
  physics.external.add(ExternalPotential::parse("logarithmic:speed=220,core=0.1,qz=0.9"));
  EXPECT_EQ(from_wire(to_wire(physics)), physics);
}

TEST(Wire, RefusesNonsense) {
  EXPECT_THROW(from_wire(pb::Physics()), DataError);
  EXPECT_THROW(from_wire(to_wire(Physics{.dt = NAN})), DataError);
  EXPECT_THROW(from_wire(pb::SliceInfo()), DataError);
  EXPECT_THROW(key_from_wire(Bytes(33, 'k')), DataError);
}

}  // namespace
}  // namespace driftwell
