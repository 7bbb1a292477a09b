#include "query/engine/engine.h"

namespace driftwell {

QueryEngine::QueryEngine(net::Endpoint& net, Executor& executor, Store& store, const QueryEngineOptions& options)
    : net_(net),
      view_(empty_view()),
      scheduler_(net.overlay.clock(), executor, options.threads, options.cpu_share),
      holder_(net, store, scheduler_, view_, options.memory_bytes, options.copy_slice),
      locator_(net, store, view_),
      latest_(net, view_, options.small_run_particles_per_server, query_params::kMaxLag,
              [this](RunId run) { publisher_.notice_demand(run); }),
      publisher_(net, latest_, locator_, view_, options.hold),
      view_check_(net, view_) {}

void QueryEngine::update(ViewPtr view) {
  view_ = std::move(view);
  latest_.notice_view();
  publisher_.notice_view();
}

}  // namespace driftwell
