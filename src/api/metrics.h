// What one server tells Prometheus. Each series describes itself. All methods may be called from any thread.
#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "cluster/catalog/view.h"

namespace driftwell {

// Read at the moment of a scrape.
struct Readings {
  Instant now{};
  uint64_t bytes_sent = 0;
  uint64_t packets_dropped = 0;
  uint64_t open_links = 0;
  uint64_t open_stripes = 0;
  uint64_t bytes_written = 0;
  uint64_t bytes_stored = 0;
  uint64_t bytes_cached = 0;  // In files that count as free space.
  uint64_t copies_lost = 0;
  uint64_t room_under_limit = UINT64_MAX;  // What the owner's --disk leaves, beside all that the folder has.
  uint64_t signed_alerts = 0;
  std::filesystem::path server_dir;
};

class Metrics {
 public:
  Metrics();
  ~Metrics();

  void count_event(const char* event);
  void count_answer(const std::string& pattern, int status, double seconds);

  // In Prometheus's text format.
  std::string render(const PoolView& view, const Readings& readings) const;

 private:
  struct Counters;
  std::unique_ptr<Counters> counters_;
};

}  // namespace driftwell
