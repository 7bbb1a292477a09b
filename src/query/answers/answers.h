// The queries about one step. Each reads its parameters first, so that a bad request costs the pool nothing, and
// returns the function that answers it.
#pragma once

#include <atomic>

#include <filesystem>
#include <functional>

#include "env/disk_quota.h"
#include "formats/snapshot_writer.h"
#include "query/answers/admission.h"
#include "query/answers/answer_memory.h"
#include "query/answers/arrays.h"
#include "query/answers/parameters.h"
#include "query/answers/step_reader.h"

namespace driftwell {

// What a server has for putting answers together.
class Room {
 public:
  Room(Threads& threads, std::filesystem::path scratch_folder, DiskQuota* disk_quota, uint64_t memory_bytes,
       AnswerMemory& memory)
      : scratch_folder_(std::move(scratch_folder)),
        disk_quota_(disk_quota),
        memory_bytes_(memory_bytes),
        max_transfers_(
            static_cast<double>(std::max(query_params::kMinTransfers, memory_bytes / query_params::kBytesOfTransfer))),
        small_(threads),
        wide_(threads),
        bulk_(threads),
        operators_bulk_(threads),
        memory_(memory),
        transfers_(threads, (query_params::kMaxTransfersOfUser + 0.5) / max_transfers_) {}

  const std::filesystem::path& scratch_folder() const { return scratch_folder_; }
  DiskQuota* disk_quota() const { return disk_quota_; }  // May be null.

  // Each waits for the query's turn and its memory, or throws as AnswerMemory does. Keep the ticket while the server
  // works on the query, but never while its client reads. The wide and bulk ones also set the reader's urgency.
  //
  // A small query finds particles by their place or ID, and keeps them in memory.
  Admission::Ticket admit_small(const Asker& asker);
  // A wide one scans all that it selects, into so many cells, and may bring so many particles into memory.
  Admission::Ticket admit_wide(StepReader& reader, const pb::Selection& selection, uint64_t cells = 0,
                               uint64_t particles = 0);
  // A bulk one passes through the scratch folder, or takes long. Signed requests have places of their own.
  Admission::Ticket admit_bulk(StepReader& reader, uint64_t memory_bytes = 0);
  // The same for one to which every holder sends so many reproducible sums.
  Admission::Ticket admit_sums(StepReader& reader, uint64_t moments, const pb::Selection& selection = {});
  // For how many more scans of particles such a place has memory.
  size_t scans_ahead_in_bulk() const;

  // For the particles and the body that a cutout will have in memory. Waits or throws as those above.
  Admission::Ticket admit_bytes(const Asker& asker, uint64_t bytes);
  // For an answer that the server keeps at hand while its client reads, with so many bytes in the scratch folder. This
  // is the one ticket that a slow client can hold, and only other transfers wait for it. Signed requests never wait.
  Admission::Ticket admit_transfer(const Asker& asker, uint64_t scratch_bytes);
  uint64_t scratch_bytes() const { return scratch_bytes_; }

  // How many particles the first scan of a cutout may bring, before its size is known. Keep it while they are in
  // memory.
  struct FirstScan {
    uint64_t particles = 0;
    Admission::Ticket ticket;
  };
  // Never waits.
  FirstScan allow_first_scan(const Asker& asker);

 private:
  Admission::Ticket with_memory(Admission::Ticket place, const Asker& asker, uint64_t bytes);

  const std::filesystem::path scratch_folder_;
  DiskQuota* const disk_quota_;
  const uint64_t memory_bytes_;  // What the queries of one kind may take together.
  const double max_transfers_;
  Admission small_;
  Admission wide_;
  Admission bulk_;
  Admission operators_bulk_;
  AnswerMemory& memory_;
  Admission transfers_;
  std::atomic<uint64_t> scratch_bytes_ = 0;
  std::atomic<unsigned> full_first_scans_ = 0;
};

// A streamed response must be fit to be sent several times, and at once.
using Answerer = std::function<HttpResponse(StepReader&, Room&)>;

Answerer ask_particles(Parameters& parameters);
Answerer ask_download(Parameters& parameters);

Answerer ask_sums(Parameters& parameters);
Answerer ask_profile(Parameters& parameters);
Answerer ask_histogram(Parameters& parameters);
Answerer ask_projection(Parameters& parameters);
Answerer ask_shape(Parameters& parameters);
Answerer ask_pattern_speed(Parameters& parameters);

Answerer ask_centres(Parameters& parameters);
constexpr uint64_t kDefaultBoundSample = 30'000;  // Gives the mass to about 1%, and a round takes about 10 ms.
Answerer ask_bound(Parameters& parameters);
Answerer ask_groups(Parameters& parameters);
Answerer ask_nearest(Parameters& parameters);
Answerer ask_rotation_curve(Parameters& parameters);
Answerer ask_field(Parameters& parameters);
Answerer ask_expansion(Parameters& parameters);
Answerer ask_force_check(Parameters& parameters);
// The tracks through this one step.
Answerer ask_track_points(Parameters& parameters);

// What tracks through owed steps have found so far, a step at a time.
struct TrackPieces {
  TrackPieces(const ViewWatch& watch, uint64_t bytes);

  Memo<Particles> memo;
  const uint64_t most_bytes;
};

// Not about one step, but made of queries that are.
HttpResponse answer_tracks(const PoolAccess& pool, Room& room, TrackPieces& pieces, const HttpRequest& request);

// Appends the step, its time and the units, and encodes all in one body.
HttpResponse table_response(const StepReader& reader, std::vector<Array> arrays, const std::string& format);
std::vector<Array> with_provenance(const StepReader& reader, std::vector<Array> arrays);

SnapshotOptions snapshot_options(const StepReader& reader);

// In the user's units, with x, y and z of each particle together.
std::vector<double> coordinates_of(const Grid& grid, const Particles& particles);
std::vector<double> velocities_of(const Grid& grid, const Particles& particles);

}  // namespace driftwell
