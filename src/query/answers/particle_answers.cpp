// Answers that hold the particles themselves. All of an answer is fetched before any is sent, so a failure is an
// honest status code, and a slow client holds up nobody else.
#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>

#include "dynamics/external_field.h"
#include "proto/query.pb.h"
#include "query/answers/answers.h"
#include "query/answers/files.h"
#include "query/answers/many_potentials.h"
#include "query/holder/fields.h"
#include "query/params.h"

namespace driftwell {
namespace {

// Small queries have a higher priority than the run. Every slice looks up every ID, and JSON takes far longer
// to write than the other formats, so beyond these sizes a cutout gives way to the run as a wide query does.
constexpr int kMaxSmallIds = 10'000;
constexpr size_t kMaxSmallJson = 20'000;
constexpr uint64_t kMaxInMemory = 200'000;
static_assert(kMaxInMemory <= kMaxMomentsInAllCells);  // Each potential is a moment.
constexpr uint64_t kMaxParticles = 50'000'000;         // Keeps a .npz under 4 GiB.
constexpr uint64_t kScratchBytesPerParticle = 65;      // In HDF5. Packed particles never take more.
constexpr size_t kPackedBytesPerParticle = 25;
// A cutout in memory is there twice while it is sorted, with the keys that it is sorted by.
constexpr uint64_t kMemoryBytesPerParticle = 110;
// For its potential it is also in the question, which is copied for the servers that are asked, and in their sums.
constexpr uint64_t kMemoryBytesPerPotential = 600;
// A large cutout takes this for each particle of a scan. A writer of HDF5 buffers half a scan for each type.
constexpr uint64_t kMemoryBytesPerScanned = 100, kHdf5BytesPerScanned = 250;
// An answer may take one part in so many of the free disk, less what other answers have there. So all those under way
// cannot fill it.
constexpr uint64_t kScratchShare = static_cast<uint64_t>(query_params::kMaxBulkQueries) + 1;
// About what the HTTP server holds of an answer that it sends as a stream.
constexpr uint64_t kStreamBytes = 256 << 10;
constexpr const char* kHdf5 = "application/x-hdf5";

// Some of the particles of an answer.
struct Batch {
  const Physics& physics;
  const Particles& particles;
  std::span<const Force> forces;  // Empty unless potentials are wanted.
};

struct Column {
  const char* name;
  Element element;
  uint64_t components;
  Bytes (*extract)(const Batch&);
};

Bytes potentials_of(const Batch& batch) {
  const double unit = force_units(batch.physics).potential;
  std::vector<double> potentials;
  for (size_t i = 0; i < batch.forces.size(); ++i) {
    potentials.push_back(unit * batch.forces[i].potential +
                         external_force(batch.physics, batch.particles, i).potential);
  }
  return Bytes(bytes_of(potentials));
}

// The last is given only when it is asked for.
constexpr std::array<Column, 6> kFields{{
    {"coordinates", Element::float64, 3,
     [](const Batch& batch) { return Bytes(bytes_of(coordinates_of(batch.physics.grid, batch.particles))); }},
    {"velocities", Element::float64, 3,
     [](const Batch& batch) { return Bytes(bytes_of(velocities_of(batch.physics.grid, batch.particles))); }},
    {"masses", Element::float64, 1, [](const Batch& batch) { return Bytes(bytes_of(batch.particles.mass)); }},
    {"ids", Element::uint64, 1, [](const Batch& batch) { return Bytes(bytes_of(batch.particles.id)); }},
    {"types", Element::uint8, 1, [](const Batch& batch) { return Bytes(bytes_of(batch.particles.type)); }},
    {"potential", Element::float64, 1, potentials_of},
}};

std::vector<Column> read_fields(Parameters& parameters) {
  std::vector<std::string> names;
  for (const Column& field : kFields) names.emplace_back(field.name);
  const std::vector<std::string> chosen = parameters.choices("fields", names);
  if (chosen.empty()) return {kFields.begin(), kFields.end() - 1};
  std::vector<Column> fields;
  std::copy_if(kFields.begin(), kFields.end(), std::back_inserter(fields),
               [&](const Column& field) { return std::count(chosen.begin(), chosen.end(), field.name) > 0; });
  return fields;
}

bool has(const std::vector<Column>& fields, std::string_view name) {
  return std::any_of(fields.begin(), fields.end(), [&](const Column& field) { return field.name == name; });
}

uint64_t encoded_bytes(const std::vector<Column>& fields, const std::string& format, uint64_t count) {
  constexpr uint64_t kHeaderBytes = 4 << 10;
  uint64_t bytes = kHeaderBytes;
  for (const Column& field : fields) bytes += count * field.components * encoded_size_of(field.element, format);
  return bytes;
}

// The selected particles: in memory and sorted by ID if they are few, and otherwise in a file.
struct ResultSet {
  void for_each(const std::function<void(const Batch&)>& visit) const {
    if (!file) return visit({physics, few, forces});
    uint64_t offset = 0;
    const auto read = [&](size_t size) { return file->read(std::exchange(offset, offset + size), size); };
    for (const size_t size : part_bytes) {
      const Particles part = unpack(read(size));
      std::vector<Force> of_part(has_potentials ? part.size() : 0);
      const Bytes potentials = read(of_part.size() * sizeof(float));
      ByteReader in(potentials);
      for (Force& force : of_part) force.potential = in.get<float>();
      visit({physics, part, of_part});
    }
  }

  Physics physics;
  uint64_t count = 0;
  Particles few;
  std::vector<Force> forces;
  bool has_potentials = false;  // In the file, those of each part follow it.
  std::shared_ptr<OpenFile> file;
  std::vector<size_t> part_bytes;  // Of the packed parts in the file. There are none if it is the finished HDF5.
  Admission::Ticket transfer;      // For the file.
  DiskQuota::Reservation room_for_file;
};

// Clients do not repeat a request that got a 413, and whatever takes the disk's room now may give it back. So only an
// answer that would not fit on the empty disk is too large.
void check_room(const Room& room, uint64_t count) {
  std::filesystem::create_directories(room.scratch_folder());
  const std::filesystem::space_info disk = std::filesystem::space(room.scratch_folder());
  const uint64_t available =
      disk.available + (room.disk_quota() ? room.disk_quota()->cached_bytes(DiskQuota::Use::scratch) : 0);
  uint64_t bytes_now = (available - std::min<uint64_t>(available, room.scratch_bytes())) / kScratchShare;
  uint64_t bytes_ever = disk.capacity / kScratchShare;
  if (const DiskQuota* quota = room.disk_quota()) {
    bytes_now = std::min(bytes_now, quota->room(DiskQuota::Use::scratch));
    bytes_ever = std::min(bytes_ever, quota->most_scratch_room());
  }
  const auto particles_in = [](uint64_t bytes) { return std::min(bytes / kScratchBytesPerParticle, kMaxParticles); };
  if (count <= particles_in(bytes_now)) return;
  const uint64_t most = std::max<uint64_t>(particles_in(bytes_now), kMaxInMemory);
  const std::string advice = fmt::format("choose a smaller region, add sample={:.2g}, or use `driftwell export`",
                                         0.9 * static_cast<double>(most) / static_cast<double>(count));
  if (count > particles_in(bytes_ever)) {
    throw HttpError(413, "that is {} particles, and this server can give {} at a time; {}", count, most, advice);
  }
  throw HttpError(503,
                  "this server's disk has no room at present for an answer of more than {} particles; ask another "
                  "server, try again later, {}",
                  most, advice);
}

DiskQuota::Reservation reserve_room(const Room& room, uint64_t count) try {
  if (room.disk_quota() == nullptr) return nullptr;
  return room.disk_quota()->reserve(DiskQuota::Use::scratch, count * kScratchBytesPerParticle);
} catch (const DiskFullError& error) {
  throw HttpError(429, "other answers have taken the room for this one: {}", error.what());
}

SnapshotOptions hdf5_options(const StepReader& reader, const std::vector<Column>& fields, uint64_t count) {
  SnapshotOptions options = snapshot_options(reader);
  options.fields = {.coordinates = has(fields, "coordinates"),
                    .velocities = has(fields, "velocities"),
                    .masses = has(fields, "masses"),
                    .ids = has(fields, "ids"),
                    .potential = has(fields, "potential"),
                    .residuals = count == reader.commit().tally().count()};
  options.durable = false;
  return options;
}

// Fetches the selected particles into a ResultSet. It holds the query's places until it is destroyed.
class Fetcher {
 public:
  Fetcher(StepReader& reader, Room& room, const std::vector<Column>& fields, const std::string& format)
      : reader_(reader), room_(room), fields_(fields), format_(format) {}

  std::shared_ptr<const ResultSet> fetch(const pb::Selection& selection) {
    const bool scans_all =
        (selection.has_sample() || selection.has_id_range() || !selection.cuts().empty()) && selection.ids().empty();
    const auto admit = [&] {
      reader_.set_urgency(selection.ids_size() > kMaxSmallIds ? pb::QueryTask::WIDE : pb::QueryTask::SMALL);
      return scans_all ? room_.admit_wide(reader_, selection) : room_.admit_small(reader_.asker());
    };
    result_->physics = reader_.physics();
    result_->has_potentials = has(fields_, "potential");
    if (!selection.ids().empty()) reserve_answer(selection.ids_size());
    // This is the long wait, so it comes before any particle is in memory.
    if (has(fields_, "potential")) {
      uint64_t most = selection.ids_size();
      if (most == 0) {
        const Admission::Ticket counting = admit();
        const std::array<uint64_t, kTypes> counts = reader_.count_types(selection);
        most = std::min(kMaxInMemory, std::reduce(counts.begin(), counts.end()));
      }
      place_for_potentials_ =
          room_.admit_bulk(reader_, std::min(most, reader_.commit().tally().count()) * kMemoryBytesPerPotential +
                                        reader_.map().slices_size() * SliceOutline::kMostBytes);
    }
    place_ = admit();
    if (!selection.ids().empty()) claim_memory(selection.ids_size());  // Its first scan brings everything.
    pb::Pick pick;
    pick.set_without_positions(!has(fields_, "coordinates") && !has(fields_, "potential"));
    pick.set_without_velocities(!has(fields_, "velocities"));
    if (selection.ids().empty()) first_scan_ = room_.allow_first_scan(reader_.asker());
    pick.set_max_per_part(reader_.share_of_first_scan(selection, first_scan_.particles));
    reader_.pick(selection, pick, std::bind_front(&Fetcher::make_room, this), std::bind_front(&Fetcher::store, this));

    store_with_potentials();
    if (writer_) {
      reader_.compute(kMaxInMemory, [&] { writer_->finish(); });
      result_->file = std::make_shared<OpenFile>(path_);
      std::filesystem::remove(path_);
    }
    reader_.compute(result_->few.size(), [&] { result_->few = sorted_by_id(result_->few); });
    if (result_->has_potentials && !result_->file) {
      place_.reset();
      result_->forces = potentials_at(result_->few);
    }
    return result_;
  }

 private:
  void reserve_answer(uint64_t count) {
    if (!std::exchange(is_answer_reserved_, true))
      reader_.asker().reserve_answer(encoded_bytes(fields_, format_, count));
  }

  void claim_memory(uint64_t count) {
    if (place_for_potentials_ || memory_) return;
    count = std::min(count, reader_.commit().tally().count());
    memory_ =
        room_.admit_bytes(reader_.asker(), count * kMemoryBytesPerParticle + encoded_bytes(fields_, format_, count));
  }

  // The count is the first good estimate of a cutout's cost. Little has been spent on it so far.
  void make_room(uint64_t total) {
    result_->count = total;
    if (total <= kMaxInMemory) {
      reserve_answer(total);
      claim_memory(total);
      return result_->few.reserve(total);
    }
    // A potential adds an eighth to a particle's bytes.
    const uint64_t stored = total + (result_->has_potentials ? total / 8 : 0);
    check_room(room_, stored);
    place_.reset();
    reader_.asker().reserve_answer(kStreamBytes);
    result_->transfer = room_.admit_transfer(reader_.asker(), stored * kScratchBytesPerParticle);
    if (!result_->has_potentials) {
      const uint64_t each =
          (1 + room_.scans_ahead_in_bulk()) * kMemoryBytesPerScanned + (format_ == "hdf5" ? kHdf5BytesPerScanned : 0);
      place_ = room_.admit_bulk(reader_,
                                each * std::max(reader_.pool().particles_in_later_scan, query_params::kPieceParticles));
      reader_.set_scans_ahead(room_.scans_ahead_in_bulk());
    }
    result_->room_for_file = reserve_room(room_, stored);
    if (format_ == "hdf5") {
      path_ = unused_name(room_.scratch_folder());
      writer_.emplace(path_, hdf5_options(reader_, fields_, total));
    } else {
      result_->file = OpenFile::make_nameless(room_.scratch_folder());
    }
  }

  void store(std::span<const Bytes> batch) {
    if (result_->has_potentials && result_->count > kMaxInMemory) {
      for (const Bytes& packed : batch) await_potentials(packed);
      first_scan_ = {};
      return;
    }
    uint64_t bytes = 0;
    for (const Bytes& packed : batch) bytes += packed.size();
    reader_.compute(bytes / kPackedBytesPerParticle, [&] {
      for (const Bytes& packed : batch) {
        if (writer_) {
          writer_->append(unpack(packed), {});
        } else if (result_->file) {
          result_->file->append(packed);
          result_->part_bytes.push_back(packed.size());
        } else {
          result_->few.append(unpack(packed));
        }
      }
    });
    first_scan_ = {};
  }

  // A large cutout gets its potentials for as many particles at a time as fit in memory.
  void await_potentials(const Bytes& packed) {
    Particles part;
    reader_.compute(packed.size() / kPackedBytesPerParticle, [&] { part = unpack(packed); });
    if (waiting_count_ + part.size() > kMaxInMemory) store_with_potentials();
    waiting_count_ += part.size();
    waiting_.push_back(std::move(part));
  }

  void store_with_potentials() {
    if (waiting_.empty()) return;
    Particles targets;
    for (const Particles& part : waiting_) targets.append(part);
    reader_.set_urgency(pb::QueryTask::BULK);
    if (!many_potentials_) many_potentials_.emplace(reader_);
    const std::vector<Force> forces = many_potentials_->at(targets);
    reader_.compute(forces.size(), [&] {
      std::span<const Force> rest = forces;
      for (const Particles& part : waiting_) {
        store_part(part, rest.first(part.size()));
        rest = rest.subspan(part.size());
      }
    });
    waiting_.clear();
    waiting_count_ = 0;
  }

  void store_part(const Particles& part, std::span<const Force> forces) {
    if (writer_) return writer_->append(part, forces);
    const Bytes packed = pack(part);
    ByteWriter potentials;
    for (const Force& force : forces) potentials.put(force.potential);
    result_->file->append(packed + potentials.take());
    result_->part_bytes.push_back(packed.size());
  }

  // Steps are stored without them, and they cost every server about a force pass.
  std::vector<Force> potentials_at(Particles targets) {
    const size_t count = targets.size();
    reader_.set_urgency(pb::QueryTask::BULK);
    std::vector<Force> forces = tree_potentials(reader_.field_at(std::move(targets), pb::FieldAt::TREE_POTENTIAL));
    if (forces.size() != count) throw DataError("some potentials are missing");
    return forces;
  }

  StepReader& reader_;
  Room& room_;
  const std::vector<Column>& fields_;
  const std::string& format_;
  bool is_answer_reserved_ = false;
  Admission::Ticket place_;
  Admission::Ticket place_for_potentials_;
  Admission::Ticket memory_;
  Room::FirstScan first_scan_;
  const std::shared_ptr<ResultSet> result_ = std::make_shared<ResultSet>();
  std::vector<Particles> waiting_;  // Parts of a large cutout that lack their potentials.
  uint64_t waiting_count_ = 0;
  std::optional<ManyPotentials> many_potentials_;
  std::filesystem::path path_;
  std::optional<SnapshotWriter> writer_;  // Of an HDF5 file that is too large for memory.
};

HttpResponse as_hdf5(const StepReader& reader, const ResultSet& result_set, const std::vector<Column>& fields) {
  if (result_set.file) {
    using Held = std::pair<Admission::Ticket, DiskQuota::Reservation>;
    return stream_file(result_set.file, kHdf5, std::make_shared<Held>(result_set.transfer, result_set.room_for_file));
  }
  SnapshotWriter writer(hdf5_options(reader, fields, result_set.count));
  writer.append(result_set.few, result_set.forces);
  return {.content_type = kHdf5, .body = writer.finish()};
}

std::vector<Array> as_columns(const std::shared_ptr<const ResultSet>& result_set, const std::vector<Column>& fields) {
  std::vector<Array> columns;
  for (const Column& field : fields) {
    columns.push_back({field.name, field.element, {result_set->count}, [=](const BodySink& sink) {
                         result_set->for_each([&](const Batch& part) { sink(field.extract(part)); });
                       }});
    if (field.components > 1) columns.back().shape.push_back(field.components);
  }
  return columns;
}

HttpResponse as_records(const std::shared_ptr<const ResultSet>& result_set, const std::vector<Column>& fields) {
  const Bytes header = npy_record_header(as_columns(result_set, fields), result_set->count);
  size_t record_bytes = 0;
  for (const Column& field : fields) record_bytes += field.components * size_of(field.element);
  const auto interleave = [=](const Batch& part) {
    Bytes records(part.particles.size() * record_bytes, '\0');
    size_t offset = 0;
    for (const Column& field : fields) {
      const Bytes column = field.extract(part);
      const size_t width = field.components * size_of(field.element);
      for (size_t i = 0; i < part.particles.size(); ++i)
        std::memcpy(&records[i * record_bytes + offset], &column[i * width], width);
      offset += width;
    }
    return records;
  };
  return {.content_type = "application/x-npy",
          .stream =
              [=](const BodySink& sink) {
                sink(header);
                result_set->for_each([&](const Batch& part) { sink(interleave(part)); });
              },
          .stream_bytes = header.size() + result_set->count * record_bytes};
}

void send_frame(const BodySink& sink, ByteView frame) {
  ByteWriter length;
  length.put<uint64_t>(frame.size());
  sink(length.take());
  sink(frame);
}

// A download is sent in sections of whole slices. Each ends with a bookmark, from which any server can go on.
struct Section {
  pb::Share slices;
  uint64_t particles = 0;
  uint64_t bookmark = 0;  // A hash of the step's version, and of all slices up to here.
};

std::vector<Section> sections_after(uint64_t bookmark, const pb::StepMap& map) {
  constexpr uint64_t kParticlesInASection = 500'000;  // Or one slice more. The client holds a section in memory.
  std::vector<Section> sections(1);
  uint64_t hash = checksum(map.version().SerializeAsString());
  for (const pb::StepMap::Slice& slice : map.slices()) {
    if (slice.count() == 0) continue;
    if (sections.back().particles >= kParticlesInASection) sections.emplace_back();
    Section& section = sections.back();
    section.slices.add_parts()->set_slice(slice.id());
    section.particles += slice.count();
    section.bookmark = hash = checksum(fmt::format("{} {} {}", hash, slice.id(), slice.count()));
  }
  if (bookmark == 0) return sections;
  const auto last_sent = std::ranges::find(sections, bookmark, &Section::bookmark);
  if (last_sent == sections.end()) throw HttpError(409, "the step is now stored in other slices; give bookmark=0");
  return {last_sent + 1, sections.end()};
}

}  // namespace

Answerer ask_particles(Parameters& parameters) {
  return
      [selection = parameters.selection(), fields = read_fields(parameters),
       format = parameters.choice("format", {"hdf5", "npz", "npy", "json"}),
       allows_wrong = parameters.choice("allow_wrong", {"false", "true"}) == "true"](StepReader& reader, Room& room) {
        if (format == "hdf5") require_exportable(reader.standing(), allows_wrong);
        Fetcher fetcher(reader, room, fields, format);
        const Instant began = reader.pool().watch.now();
        const auto result_set = fetcher.fetch(selection);
        if (const Duration took = reader.pool().watch.now() - began; took > query_params::kSlowEnoughToLog)
          spdlog::debug("Slow query: it fetched {} particles in {:.3f} s", result_set->count, seconds(took));
        if (format == "json" && result_set->few.size() > kMaxSmallJson) reader.set_urgency(pb::QueryTask::WIDE);
        HttpResponse response;
        reader.compute(result_set->few.size(), [&] {
          if (format == "hdf5") {
            response = as_hdf5(reader, *result_set, fields);
          } else if (format == "npy") {
            response = as_records(result_set, fields);
          } else {
            response = stream_arrays(with_provenance(reader, as_columns(result_set, fields)), format);
          }
          if (result_set->file) return;
          response = collect_body(std::move(response), encoded_bytes(fields, format, result_set->count));
        });
        response.headers["Driftwell-Count"] = std::to_string(result_set->count);
        return response;
      };
}

// A whole step would not fit on one server's disk, so this alone is sent while it is fetched. It proves itself whole.
Answerer ask_download(Parameters& parameters) {
  return [bookmark = parameters.whole("bookmark", 0, UINT64_MAX)](StepReader& reader, Room& room) {
    reader.asker().reserve_answer(kStreamBytes);
    const Admission::Ticket transfer = room.admit_transfer(reader.asker(), 0);
    const Admission::Ticket place = room.admit_bulk(reader);
    pb::StepHeader header;
    *header.mutable_run() = reader.run();
    *header.mutable_commit() = reader.commit();
    if (!is_sound(reader.standing())) *header.mutable_standing() = reader.standing();
    for (const uint64_t count : reader.count_types()) header.add_type_counts(count);
    const std::vector<Section> sections = sections_after(bookmark.value_or(0), reader.map());
    StepReader idle = reader;  // The response may outlast its sending.
    idle.set_renewing(false);
    const auto send_all = [idle, header, sections, bookmark, transfer](const BodySink& sink) {
      send_frame(sink, header.SerializeAsString());
      const auto send_batch = [&](std::span<const Bytes> batch) {
        for (const Bytes& packed : batch) send_frame(sink, packed);
      };
      StepReader section_reader = idle;
      section_reader.set_renewing(true);
      const pb::Version version = section_reader.map().version();
      for (const Section& section : sections) {
        section_reader.restrict_to(version, section.slices);
        pb::Pick pick;
        pick.set_max_per_part(section_reader.share_of_first_scan({}, section_reader.pool().particles_in_later_scan));
        section_reader.pick(
            {}, pick, [](uint64_t) {}, send_batch);
        ByteWriter end;
        end.put(section.bookmark);
        if (bookmark) send_frame(sink, end.take());
      }
    };
    return HttpResponse{.content_type = "application/octet-stream", .stream = send_all};
  };
}

}  // namespace driftwell
