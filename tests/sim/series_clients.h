// Researchers who order, read and delete series, and read the runs' records, through any server. They check each
// answer:
//
// - A series that was accepted is never unknown and never fails, and one whose deletion was confirmed stays gone.
// - Every row and every digest is that of its step.
#pragma once

#include <deque>

#include "tests/sim/referee.h"

namespace driftwell::sim {

class SeriesClients {
 public:
  SeriesClients(World& world, Referee& referee, uint64_t seed) : world_(world), referee_(referee), chance_(~seed) {}

  void start();
  void stop() { has_stopped_ = true; }
  // Which series has yet to be read whole, or to be found deleted, in words, or nothing. Asks for those again.
  std::string outstanding();
  // Which series that was read whole has its rows on fewer than two members, in words, or nothing.
  std::string lack_of_rows() const;

 private:
  enum class Stage { ordered, accepted, being_deleted, deleted };
  struct Series {
    RunRecord* run;
    uint64_t from;
    uint64_t every;
    uint64_t rows;
    Stage stage = Stage::ordered;
    std::string id;
    std::string order;
    std::vector<double> energies;  // Of its rows, once they have been needed.
    bool is_settled = false;       // An answer since the storm has shown it whole, or gone.
  };
  using OnResponse = std::function<void(const Host&, const HttpResponse&)>;

  RunRecord* choose_run();
  void order(RunRecord& run);
  void read(Series& series);
  void erase(Series& series);
  void read_record(RunRecord& run);
  bool is_owed(const Series& series) const;
  static void check_rows(const Host& host, Series& series, const HttpResponse& response);
  void ask(const char* method, const RunRecord& run, const std::string& path, StringMap parameters, OnResponse done);

  World& world_;
  Referee& referee_;
  Chance chance_;
  std::deque<Series> series_;
  bool has_stopped_ = false;
};

}  // namespace driftwell::sim
