#include "query/series/row_file.h"

#include <bit>
#include <fstream>

#include "formats/destination.h"

namespace driftwell {

uint32_t count_rows(ByteView rows) {
  uint32_t count = 0;
  for (const char bits : rows) count += std::popcount(static_cast<uint8_t>(bits));
  return count;
}

RowFile::RowFile(std::filesystem::path path, uint32_t rows, uint64_t salt, Subject subject)
    : path_(std::move(path)), rows_(rows), salt_(salt), subject_(subject) {
  reload();
}

std::shared_ptr<RowFile> RowFile::open(const std::shared_ptr<RowFile>& rows) {
  const std::lock_guard lock(rows->mutex_);
  if (!rows->file_) rows->reopen();
  ++rows->handles_;
  return {rows.get(), [rows](RowFile*) { rows->drop_handle(); }};
}

// Any other change shows when a row is read.
void RowFile::reopen() {
  DW_CHECK(owns_path_);
  std::error_code missing;
  if (has_flaw_ || std::filesystem::file_size(path_, missing) != bytes_when_closed_) return load();
  file_ = std::make_unique<OpenFile>(path_, OpenFile::Access::append);
}

void RowFile::drop_handle() {
  const std::lock_guard lock(mutex_);
  if (--handles_ > 0) return;
  bytes_when_closed_ = file_->size();
  file_ = nullptr;
}

void RowFile::reload() {
  const std::lock_guard lock(mutex_);
  load();
}

void RowFile::load() {
  if (!owns_path_) return;
  has_flaw_ = true;  // Until all of this has succeeded.
  offsets_.clear();
  std::ofstream(path_, std::ios::app).close();
  file_ = std::make_unique<OpenFile>(path_, OpenFile::Access::append);
  uint64_t end = 0;
  while (const auto record = record_at(end)) {
    offsets_[record->first] = end;
    end += sizeof(Header) + record->second.size();
  }
  if (end < file_->size()) cut_off_at(end);
  has_flaw_ = false;
  sync_if_whole();  // Its writer may have died before it could.
}

void RowFile::sync_if_whole() try {
  if (offsets_.size() < rows_) return;
  sync_path(path_);
  sync_path(std::filesystem::absolute(path_).parent_path());
} catch (const DataError& error) {
  // A second sync could succeed without writing what this one has lost.
  offsets_.clear();
  cut_off_at(0);
  throw DiskError("cannot sync {}: {}", path_.string(), error.what());
}

void RowFile::cut_off_at(uint64_t size) {
  std::error_code error;
  std::filesystem::resize_file(path_, size, error);
  if (error) throw DiskError("cannot shorten {}: {}", path_.string(), error.message());
  file_ = std::make_unique<OpenFile>(path_, OpenFile::Access::append);
}

std::optional<std::pair<uint32_t, Bytes>> RowFile::record_at(uint64_t offset) const try {
  if (offset + sizeof(Header) > file_->size()) return std::nullopt;
  const auto header = ByteReader(file_->read(offset, sizeof(Header))).get<Header>();
  if (header.row >= rows_ || offset + sizeof(Header) + header.size > file_->size()) return std::nullopt;
  Bytes contents = file_->read(offset + sizeof(Header), header.size);
  const uint64_t series = header.checksum - unnamed_checksum(header.row, contents);
  if (series != subject_.series && !(series == 0 && subject_.may_be_unnamed)) return std::nullopt;
  return std::pair(header.row, std::move(contents));
} catch (const DiskError&) {
  return std::nullopt;
}

Bytes RowFile::held() const {
  const std::lock_guard lock(mutex_);
  Bytes bits((rows_ + 7) / 8, '\0');
  for (const auto& [row, offset] : offsets_) bits[row / 8] = static_cast<char>(bits[row / 8] | 1 << row % 8);
  return bits;
}

bool RowFile::has(uint32_t row) const {
  const std::lock_guard lock(mutex_);
  return offsets_.contains(row);
}

bool RowFile::is_whole() const {
  const std::lock_guard lock(mutex_);
  return offsets_.size() == rows_;
}

uint64_t RowFile::bytes() const {
  const std::lock_guard lock(mutex_);
  return file_->size();
}

void RowFile::add(uint32_t row, ByteView contents) {
  const std::lock_guard lock(mutex_);
  if (has_flaw_ || !file_->is_at(path_)) load();
  if (row >= rows_ || offsets_.contains(row)) return;
  const uint64_t offset = file_->size();
  ByteWriter header;
  header.put(Header{row, static_cast<uint32_t>(contents.size()), unnamed_checksum(row, contents) + subject_.series});
  try {
    file_->append(header.take().append(contents));
  } catch (const DiskError&) {
    cut_off_at(offset);
    throw;
  }
  offsets_[row] = offset;
  sync_if_whole();
}

Bytes RowFile::read(uint32_t row) {
  const std::lock_guard lock(mutex_);
  auto record = offsets_.contains(row) ? record_at(offsets_.at(row)) : std::nullopt;
  if (record && record->first == row) return std::move(record->second);
  if (offsets_.erase(row) > 0) has_flaw_ = true;
  throw DiskError("row {} of {} is damaged", row, path_.string());
}

}  // namespace driftwell
