#include "query/answers/cache_key.h"

#include "cluster/catalog/bars.h"
#include "store/wire.h"

namespace driftwell {
namespace {

// `origin` first computed the step. The run that was asked counts too, since an answer may read other steps of it.
std::string key_of(const PoolAccess& pool, RunId origin, Step step, const Digest& digest, std::string_view details) {
  return fmt::format("{:x} {:x} {} {} {:x} {}", pool.run, origin, step.value, digest.hex(),
                     distrust_checksum(*pool.watch.view()->config), details);
}

}  // namespace

std::string cache_key(const StepReader& reader, std::string_view details) {
  return key_of(reader.pool(), reader.run().id(), reader.step(), from_wire(reader.commit().tally()).state, details);
}

std::string cache_key(const PoolAccess& pool, Step step, std::string_view details) {
  const RunId origin = view_of_committed_step(pool, pool.run, step).selected;
  // Only version 0.1 has left steps without a digest.
  return key_of(pool, origin, step, pool.digests.find(origin, step, 1).front().value_or(Digest{}), details);
}

}  // namespace driftwell
