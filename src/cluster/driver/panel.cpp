#include "cluster/driver/panel.h"

#include <algorithm>

namespace driftwell {

std::set<ServerId> choose_panel(std::vector<ServerTraits> servers, const pb::Run::Recheck& recheck,
                                const std::function<bool(const std::set<ServerId>&)>& suffice) {
  std::erase_if(servers, std::mem_fn(&ServerTraits::is_distrusted));
  const auto staying = static_cast<size_t>(std::ranges::count(servers, false, &ServerTraits::draining));
  std::erase_if(
      servers, [&](const ServerTraits& server) { return std::ranges::binary_search(recheck.dissenters(), server.id); });
  // Those of the replay's earlier stints come first, so that the others stay free for a second opinion.
  std::ranges::sort(servers, {}, [&](const ServerTraits& server) {
    return std::tuple(server.draining, !std::ranges::binary_search(recheck.workers(), server.id),
                      std::string_view(server.lab), std::string_view(server.machine), server.id);
  });
  std::set<ServerId> panel;
  for (const ServerTraits& server : servers) {
    panel.insert(server.id);
    if (panel.size() >= staying / 2 && suffice(panel)) return panel;
  }
  return recheck.dissenters().empty() ? panel : std::set<ServerId>();
}

void add_workers(pb::Run::Recheck& recheck, std::set<ServerId> panel) {
  panel.insert(recheck.workers().begin(), recheck.workers().end());
  recheck.mutable_workers()->Assign(panel.begin(), panel.end());
}

}  // namespace driftwell
