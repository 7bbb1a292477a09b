// An encounter in which some galaxies come from snapshot files, by keys such as "2.file". Each is moved and turned
// about its nucleus, on the orbit that a built-in galaxy of its mass profile would have. Servers cannot make such
// particles from the text, so they are uploaded like those of a file.
#pragma once

#include <map>

#include "formats/galaxy_measure.h"
#include "formats/snapshot_reader.h"
#include "formats/unit_choice.h"

namespace driftwell {

// A snapshot in the units of an encounter. If it states no units, it has those already. If any ID is repeated, as when
// each type counts from 1, all its particles are numbered from 1. Throws InputError.
class ConvertedSnapshot final : public ParticleSource {
 public:
  ConvertedSnapshot(const std::string& file, const ModelInUnits& encounter, const PhysicsChoices& choices,
                    std::vector<std::string>& notes);

  const SnapshotHeader& header() const override { return header_; }
  void read(const BatchSink& sink, const FileCallback& after_file) const override;

 private:
  SnapshotReader reader_;
  SnapshotHeader header_;
  double length_factor_, mass_factor_, velocity_factor_;
  bool repeats_ids_ = false;
};

// Throws InputError.
class EncounterWithFiles final : public ParticleSource {
 public:
  using Opener = std::function<InitialConditions(const std::string& file)>;

  static bool is_named_by(const std::string& model_text);

  EncounterWithFiles(const std::string& model_text, const Units& units, uint32_t version, const Opener& open);

  const std::vector<std::string>& notes() const { return notes_; }
  // Whether any galaxy has one, even a galaxy that `alone` leaves out.
  bool has_black_holes() const;
  const SnapshotHeader& header() const override { return header_; }
  void read(const BatchSink& sink, const FileCallback& after_file) const override;

 private:
  struct FileGalaxy {
    InitialConditions particles;
    TypeCounts counts{};
    MeasuredGalaxy measured;
    bool is_renumbered = false;  // The bits of its IDs below the galaxy's label are not unique.
  };

  // Sets `counts` and `is_renumbered`.
  static void count(FileGalaxy& galaxy);

  std::map<uint64_t, FileGalaxy> galaxies_;
  std::unique_ptr<Model> model_;
  std::vector<std::string> notes_;
  SnapshotHeader header_;
};

}  // namespace driftwell
