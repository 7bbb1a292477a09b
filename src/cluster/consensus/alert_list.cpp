#include "cluster/consensus/alert_list.h"

#include <algorithm>
#include <map>

namespace driftwell {

std::optional<int> alert_to_evict(const pb::ClusterConfig& config, const std::string& key) {
  const auto kind_of = [](const std::string& text) { return text.substr(0, text.find(' ')); };
  std::map<std::string, int> counts;
  for (const pb::Alert& alert : config.alerts()) ++counts[kind_of(alert.key())];
  const auto count_of = [&](const pb::Alert& alert) { return counts.at(kind_of(alert.key())); };
  const auto oldest_of_most = std::ranges::max_element(config.alerts(), {}, count_of);
  const int own = counts[kind_of(key)];
  if (own > 0 && own + 1 >= count_of(*oldest_of_most)) return std::nullopt;
  return static_cast<int>(oldest_of_most - config.alerts().begin());
}

}  // namespace driftwell
