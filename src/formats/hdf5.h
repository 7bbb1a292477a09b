// A thin layer over HDF5's C interface: handles that close themselves, typed reads and writes, and errors as
// exceptions. Every failure throws DataError with the library's own reason.
//
// Nothing here reads any file but the one that was opened. HDF5 has three ways for a file to name another: external
// links, external storage and virtual datasets. Each would let an input's author read the operator's files, so each is
// refused before the other file is opened.
#pragma once

#include <hdf5.h>

#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/bytes.h"

namespace driftwell::hdf5 {

// Owns a file, group, dataset, attribute, dataspace, type or property list.
class Handle {
 public:
  Handle() = default;
  explicit Handle(hid_t id);
  Handle(Handle&& other) noexcept : id_(std::exchange(other.id_, H5I_INVALID_HID)) {}
  Handle& operator=(Handle&& other) noexcept {
    std::swap(id_, other.id_);
    return *this;
  }
  ~Handle();

  hid_t id() const { return id_; }
  bool is_open() const { return id_ != H5I_INVALID_HID; }
  // Unlike the destructor, reports a failure to write what was buffered.
  void close();

 private:
  hid_t id_ = H5I_INVALID_HID;
};

bool is_file(const std::filesystem::path& path);
Handle open_file(const std::filesystem::path& path, bool writable);
// Whether the file at `path`, which is open as `file`, has a writer or had one that never closed it.
bool is_unclosed(const Handle& file, const std::filesystem::path& path);
Handle create_file(const std::filesystem::path& path);
Handle create_file_in_memory();
Bytes file_image(const Handle& file);

std::vector<std::string> child_names(const Handle& parent);
bool has_child(const Handle& parent, const std::string& name);
Handle open_child(const Handle& parent, const std::string& name);
Handle create_group(const Handle& parent, const std::string& name);

// T is double, int64_t, uint64_t, int32_t or uint32_t throughout.

// Empty if there is no such attribute.
template <class T>
std::vector<T> read_attribute(const Handle& object, const std::string& name);
template <class T>
void write_attribute(const Handle& object, const std::string& name, const std::vector<T>& values);
template <class T>
void write_scalar(const Handle& object, const std::string& name, T value);
bool has_attribute(const Handle& object, const std::string& name);
// Empty unless the attribute is one text of a fixed length.
std::string read_text(const Handle& object, const std::string& name);
// It replaces any attribute of that name.
void write_text(const Handle& object, const std::string& name, const std::string& text);
void remove_attribute(const Handle& object, const std::string& name);  // If it exists.

// A dataset with one row for each particle. With one column it has one dimension.
class Table {
 public:
  // Throws unless the dataset has one or two dimensions, is stored in this file, and can be decompressed.
  Table(const Handle& group, const std::string& name);
  // A table that can grow is stored in chunks, and rows that were never written read as zero.
  template <class T>
  static Table create(const Handle& group, const std::string& name, size_t rows, size_t columns, bool can_grow);

  const Handle& dataset() const { return dataset_; }
  size_t rows() const { return rows_; }
  size_t columns() const { return columns_; }
  bool holds_integers() const;
  bool is_signed() const;
  size_t mantissa_bits() const;  // 0 unless it holds floating-point numbers.
  // False if some of its storage was never written. The library would make up those values.
  bool is_stored_whole() const;

  // Converts to T. `values` is a whole number of rows.
  template <class T>
  void read(size_t first_row, std::span<T> values) const;
  template <class T>
  void read_in_row(size_t row, size_t first_column, std::span<T> values) const;
  // One member of all the rows of a compound table. Empty if it has no such member.
  template <class T>
  std::vector<T> read_member(const std::string& name) const;
  template <class T>
  void write(size_t first_row, std::span<const T> values);
  void grow_to(size_t rows);
  void close() { dataset_.close(); }

 private:
  Table(Handle dataset, size_t rows, size_t columns) : dataset_(std::move(dataset)), rows_(rows), columns_(columns) {}
  // The dataspaces in memory and in the file.
  std::pair<Handle, Handle> select(size_t first_row, size_t values) const;

  Handle dataset_;
  size_t rows_ = 0;
  size_t columns_ = 1;
};

}  // namespace driftwell::hdf5
