// A short, repeatable run of every fuzz target, which needs no special compiler.
#include <google/protobuf/stubs/logging.h>
#include <gtest/gtest.h>

#include "tests/fuzz/targets.h"
#include "tests/sim/garble.h"

namespace driftwell::fuzz {
namespace {

class Mutation : public testing::TestWithParam<std::string> {};

TEST_P(Mutation, GivesAnErrorAndNeverACrash) {
  constexpr int kInputs = 3000;
  const google::protobuf::LogSilencer no_failure_reports_of_bad_text;
  const Target target = targets().at(GetParam())();
  for (const Bytes& example : target.examples) ASSERT_TRUE(target.feed(example));
  sim::Chance chance(1);
  for (int round = 0; round < kInputs; ++round) {
    Bytes input = chance.among(target.examples);
    sim::garble_bytes(input, chance);
    target.feed(input);
  }
}

std::vector<std::string> names() {
  std::vector<std::string> all;
  for (const auto& target : targets()) all.push_back(target.first);
  return all;
}

INSTANTIATE_TEST_SUITE_P(Targets, Mutation, testing::ValuesIn(names()), [](const auto& test) { return test.param; });

}  // namespace
}  // namespace driftwell::fuzz
