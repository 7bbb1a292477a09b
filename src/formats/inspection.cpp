#include "formats/inspection.h"

#include <atomic>

#include "formats/duplicate_finder.h"
#include "formats/zero_rows.h"
#include "world/chunks.h"

namespace driftwell {

Inspection inspect(const ParticleSource& reader, const std::string& ic, const PhysicsChoices& choices,
                   const Physics& physics) {
  const std::optional<Provenance>& provenance = reader.header().provenance;
  Inspection found;
  DuplicateFinder duplicates;
  Tally restored;
  ZeroRowFinder zero_rows(reader.header().counts, physics);
  std::optional<std::string> unwritten;
  std::array<bool, kTypes> remarked{};
  const auto add = [&](const Batch& batch) {
    found.survey.add(batch);
    found.fingerprint += fingerprint(batch);
    duplicates.add(batch.id);
    zero_rows.add(batch);
    if (provenance) restored += tally(*put_on_grid(batch, provenance->physics.grid, true));
  };
  reader.read(add, [&](const std::filesystem::path& file) {
    if (const auto rows = zero_rows.find(); rows && !unwritten) unwritten = fmt::format("{}: {}", file.string(), *rows);
    for (int type = 0; type < kTypes; ++type) {
      const std::optional<std::string> remark = zero_rows.remark(type);
      if (!remark || std::exchange(remarked[type], true)) continue;
      found.notes.push_back(
          fmt::format("{}: {}; if that is not meant, the table was only half written", file.string(), *remark));
    }
  });
  found.unedited_export = provenance && restored.state == provenance->digest;
  if (reader.header().is_unclosed && !found.unedited_export && !choices.accept_unclosed) {
    throw InputError(
        "{}: its writer has not closed {}, so values may be missing: wait for that program, or write the file again; "
        "pass --accept-unclosed if it is whole",
        ic, reader.header().files > 1 ? "all of its files" : "it");
  }
  if (const auto id = duplicates.find()) throw InputError("{}: duplicate particle ID {}: IDs must be unique", ic, *id);
  if (found.unedited_export || choices.accept_zero_rows) {
    found.notes.clear();
  } else if (unwritten) {
    throw InputError("{}, as in a table that was only half written; pass --accept-zero-rows if they are meant",
                     *unwritten);
  }
  return found;
}

void require_no_gas(const std::string& ic, const SnapshotHeader& header, const PhysicsChoices& choices) {
  if (header.counts[0] == 0 || choices.gas_as_collisionless) return;
  throw InputError(
      "{}: it has {} gas particles, and Driftwell has gravity only; pass --gas-as-collisionless to take them so", ic,
      header.counts[0]);
}

uint64_t fingerprint(const Batch& batch) {
  const auto of = [](const auto& values) {
    return checksum({reinterpret_cast<const char*>(values.data()), values.size() * sizeof(values[0])});
  };
  return batch.type + of(batch.id) + 3 * of(batch.mass) + 5 * of(batch.position) + 7 * of(batch.velocity) +
         9 * of(batch.residual);
}

std::optional<Particles> put_on_grid(const Batch& batch, const Grid& grid, bool restore) {
  Particles particles{.id = batch.id, .type = std::vector<uint8_t>(batch.size(), batch.type), .mass = batch.mass};
  particles.resize(batch.size());
  std::atomic<bool> fits = true;
  const auto settle = [&](std::optional<int64_t> rounded, size_t i, size_t column) {
    if (!rounded) fits = false;
    const uint64_t residual = restore && !batch.residual.empty() ? batch.residual[kResidualColumns * i + column] : 0;
    return static_cast<int64_t>(static_cast<uint64_t>(rounded.value_or(0)) + residual);
  };
  for_chunks(batch.size(), [&](Chunk chunk) {
    for (size_t i = chunk.begin; i < chunk.end; ++i) {
      for (int axis = 0; axis < 3; ++axis) {
        particles.position[axis][i] = settle(position_on_grid(grid, axis, batch.position[3 * i + axis]), i, axis);
        particles.velocity[axis][i] = settle(velocity_on_grid(grid, batch.velocity[3 * i + axis]), i, 3 + axis);
      }
    }
  });
  return fits || restore ? std::optional(std::move(particles)) : std::nullopt;
}

}  // namespace driftwell
