// Gives the target named by $DRIFTWELL_FUZZ to libFuzzer, and puts its examples in the corpus folder.
#include <spdlog/spdlog.h>
#include <tbb/global_control.h>

#include <filesystem>
#include <fstream>

#include "tests/fuzz/targets.h"

namespace {
driftwell::fuzz::Target target;
}

extern "C" int LLVMFuzzerInitialize(int* argc, char*** argv) {
  const auto& targets = driftwell::fuzz::targets();
  const char* name = std::getenv("DRIFTWELL_FUZZ");
  if (!name || !targets.contains(name) || *argc < 2) {
    fmt::print(stderr, "usage: DRIFTWELL_FUZZ=TARGET driftwell_fuzz CORPUS [flags], with one of these targets:\n");
    for (const auto& each : targets) fmt::print("{}\n", each.first);
    std::exit(2);
  }
  static const tbb::global_control one_thread(tbb::global_control::max_allowed_parallelism, 1);
  spdlog::set_level(spdlog::level::off);
  target = targets.at(name)();
  const std::filesystem::path corpus = (*argv)[1];
  for (size_t i = 0; i < target.examples.size() && is_directory(corpus); ++i) {
    std::ofstream(corpus / fmt::format("example-{}", i), std::ios::binary) << target.examples[i];
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  target.feed({reinterpret_cast<const char*>(data), size});
  return 0;
}
