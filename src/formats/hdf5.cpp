#include "formats/hdf5.h"

#include <lzf.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <climits>
#include <map>
#include <mutex>

#include "formats/binary_file.h"

namespace driftwell::hdf5 {
namespace {

#ifndef H5_HAVE_THREADSAFE
#error "Snapshots are written from several threads, so HDF5 must be built thread-safe, as Debian's is."
#endif

constexpr hsize_t kChunkRows = 1 << 14;
constexpr size_t kMemoryFileIncrement = 1 << 20;
constexpr hssize_t kMaxAttributeValues = 1 << 16;

// Held during every use of the library, whose own lock lets in one thread at a time anyway.
class LibraryTurn {
 public:
  LibraryTurn() {
    // The library's clean-up at exit crashes once a file has failed to close, as on a full disk.
    static std::once_flag once;
    std::call_once(once, H5dont_atexit);
    H5Eset_auto2(H5E_DEFAULT, nullptr, nullptr);  // Or it prints this thread's errors.
  }

 private:
  static inline std::recursive_mutex mutex_;
  std::lock_guard<std::recursive_mutex> lock_{mutex_};
};

[[noreturn]] void throw_last_error() {
  std::string reason = "unknown HDF5 error";
  const auto keep_innermost = [](unsigned depth, const H5E_error2_t* error, void* text) -> herr_t {
    if (depth == 0 && error->desc != nullptr) *static_cast<std::string*>(text) = error->desc;
    return 0;
  };
  H5Ewalk2(H5E_DEFAULT, H5E_WALK_UPWARD, keep_innermost, &reason);
  // The system's own words, where there are any, are buried among addresses and sizes.
  constexpr std::string_view kSystemWords = "error message = '";
  if (const size_t at = reason.find(kSystemWords); at != std::string::npos) {
    reason.erase(0, at + kSystemWords.size());
    reason = reason.substr(0, reason.find('\''));
  }
  std::erase(reason, '\n');
  throw DataError("{}", reason);
}

template <class Status>
Status checked(Status status) {
  if (status < 0) throw_last_error();
  return status;
}

template <class T>
hid_t native_type() {
  if constexpr (std::is_same_v<T, double>) return H5T_NATIVE_DOUBLE;
  if constexpr (sizeof(T) == 8) return std::is_signed_v<T> ? H5T_NATIVE_INT64 : H5T_NATIVE_UINT64;
  return std::is_signed_v<T> ? H5T_NATIVE_INT32 : H5T_NATIVE_UINT32;
}

// Locks fail on many cluster file systems, and nobody else knows the name of a file while it is being written.
Handle access_without_locks() {
  Handle access(H5Pcreate(H5P_FILE_ACCESS));
  checked(H5Pset_file_locking(access.id(), false, true));
  return access;
}

int rank_for(size_t columns) { return columns == 1 ? 1 : 2; }

template <class T>
void write_values(const Handle& object, const std::string& name, const Handle& space, const T* values) {
  const Handle attribute(H5Acreate2(object.id(), name.c_str(), native_type<T>(), space.id(), H5P_DEFAULT, H5P_DEFAULT));
  checked(H5Awrite(attribute.id(), native_type<T>(), values));
}

// A filter for reading only. h5py's third parameter is the size of a chunk, which early versions left out.
size_t decompress_lzf(unsigned /*flags*/, size_t parameter_count, const unsigned* parameters, size_t bytes,
                      size_t* capacity, void** buffer) {
  const size_t expected = parameter_count >= 3 ? parameters[2] : 0;
  for (size_t room = std::max({expected, bytes, size_t{1}}); room <= UINT_MAX; room *= 2) {
    void* plain = H5allocate_memory(room, false);
    if (plain == nullptr) break;
    const size_t size = lzf_decompress(*buffer, static_cast<unsigned>(bytes), plain, static_cast<unsigned>(room));
    const bool needs_room = size == 0 && errno == E2BIG;
    if (size > 0) {
      std::swap(plain, *buffer);
      *capacity = room;
    }
    H5free_memory(plain);
    if (!needs_room) return size;
  }
  return 0;
}

// The library's own complaint about a missing filter names only the folder in which it has looked.
void require_filters(const Handle& layout, const std::string& table) {
  constexpr H5Z_filter_t kLzf = 32000;
  static const std::map<H5Z_filter_t, std::string> kNames{{307, "bzip2"},        {32001, "Blosc"}, {32004, "LZ4"},
                                                          {32008, "Bitshuffle"}, {32013, "ZFP"},   {32015, "Zstandard"},
                                                          {32026, "Blosc2"}};
  for (int index = 0; index < checked(H5Pget_nfilters(layout.id())); ++index) {
    const H5Z_filter_t filter =
        checked(H5Pget_filter2(layout.id(), index, nullptr, nullptr, nullptr, 0, nullptr, nullptr));
    if (filter == kLzf) {
      const H5Z_class2_t lzf{H5Z_CLASS_T_VERS, kLzf, 0, 1, "lzf", nullptr, nullptr, decompress_lzf};
      checked(H5Zregister(&lzf));
    }
    if (H5Zfilter_avail(filter) > 0) continue;
    throw DataError(
        "{} is compressed with {} (HDF5 filter {}): name the folder of its plugin in HDF5_PLUGIN_PATH, or write the "
        "file "
        "with gzip or LZF",
        table, kNames.contains(filter) ? kNames.at(filter) : "an unknown method", filter);
  }
}

}  // namespace

Handle::Handle(hid_t id) : id_(checked(id)) {}

Handle::~Handle() {
  const LibraryTurn turn;
  if (is_open()) H5Idec_ref(id_);
}

void Handle::close() {
  const LibraryTurn turn;
  if (is_open()) checked(H5Idec_ref(std::exchange(id_, H5I_INVALID_HID)));
}

bool is_file(const std::filesystem::path& path) {
  const LibraryTurn turn;
  return H5Fis_hdf5(path.c_str()) > 0;
}

Handle open_file(const std::filesystem::path& path, bool writable) {
  const LibraryTurn turn;
  return Handle(H5Fopen(path.c_str(), writable ? H5F_ACC_RDWR : H5F_ACC_RDONLY, access_without_locks().id()));
}

// A writer sets a flag in the superblock when it opens the file, and clears it on closing. No call of the library
// gives that flag, so it is read where the format's specification puts it.
bool is_unclosed(const Handle& file, const std::filesystem::path& path) {
  constexpr size_t kVersionAt = 8, kFlagsAtBeforeVersion2 = 20, kFlagsAt = 11;
  constexpr int kHasWriter = 1, kIsConsistent = 2;  // Old libraries set both, and cleared neither.
  const LibraryTurn turn;
  hsize_t user_block = 0;
  checked(H5Pget_userblock(Handle(H5Fget_create_plist(file.id())).id(), &user_block));
  const Bytes start = BinaryFile(path).read(user_block, kFlagsAtBeforeVersion2 + 1);
  const int flags = start[start[kVersionAt] < 2 ? kFlagsAtBeforeVersion2 : kFlagsAt];
  return (flags & (kHasWriter | kIsConsistent)) == kHasWriter;
}

Handle create_file(const std::filesystem::path& path) {
  const LibraryTurn turn;
  return Handle(H5Fcreate(path.c_str(), H5F_ACC_TRUNC, H5P_DEFAULT, access_without_locks().id()));
}

Handle create_file_in_memory() {
  const LibraryTurn turn;
  static std::atomic<uint64_t> made = 0;  // The library tells open files apart by name, even these.
  const Handle access = access_without_locks();
  checked(H5Pset_fapl_core(access.id(), kMemoryFileIncrement, false));
  return Handle(H5Fcreate(fmt::format("/dev/null/{}", made++).c_str(), H5F_ACC_TRUNC, H5P_DEFAULT, access.id()));
}

Bytes file_image(const Handle& file) {
  const LibraryTurn turn;
  checked(H5Fflush(file.id(), H5F_SCOPE_LOCAL));
  Bytes image(checked(H5Fget_file_image(file.id(), nullptr, 0)), '\0');
  checked(H5Fget_file_image(file.id(), image.data(), image.size()));
  return image;
}

std::vector<std::string> child_names(const Handle& parent) {
  const LibraryTurn turn;
  const auto add = [](hid_t, const char* name, const H5L_info_t*, void* names) -> herr_t {
    static_cast<std::vector<std::string>*>(names)->emplace_back(name);
    return 0;
  };
  std::vector<std::string> names;
  checked(H5Literate(parent.id(), H5_INDEX_NAME, H5_ITER_NATIVE, nullptr, add, &names));
  return names;
}

bool has_child(const Handle& parent, const std::string& name) {
  const LibraryTurn turn;
  return checked(H5Lexists(parent.id(), name.c_str(), H5P_DEFAULT)) > 0;
}

Handle open_child(const Handle& parent, const std::string& name) {
  const LibraryTurn turn;
  // The library calls this before it follows an external link, also one that lies on the path of a soft link.
  const auto refuse = [](const char*, const char*, const char*, const char*, unsigned*, hid_t, void* met) -> herr_t {
    *static_cast<bool*>(met) = true;
    return -1;
  };
  bool met_external_link = false;
  const Handle access(H5Pcreate(H5P_LINK_ACCESS));
  checked(H5Pset_elink_cb(access.id(), refuse, &met_external_link));
  const hid_t child = H5Oopen(parent.id(), name.c_str(), access.id());
  if (met_external_link) throw DataError("{} is a link to another file, and an input must hold its own values", name);
  return Handle(child);
}

Handle create_group(const Handle& parent, const std::string& name) {
  const LibraryTurn turn;
  return Handle(H5Gcreate2(parent.id(), name.c_str(), H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT));
}

template <class T>
std::vector<T> read_attribute(const Handle& object, const std::string& name) {
  const LibraryTurn turn;
  if (checked(H5Aexists(object.id(), name.c_str())) == 0) return {};
  const Handle attribute(H5Aopen(object.id(), name.c_str(), H5P_DEFAULT));
  const hssize_t count = checked(H5Sget_simple_extent_npoints(Handle(H5Aget_space(attribute.id())).id()));
  std::vector<T> values(std::min(count, kMaxAttributeValues));
  if (count > kMaxAttributeValues || (count > 0 && H5Aread(attribute.id(), native_type<T>(), values.data()) < 0)) {
    throw DataError("the attribute {} is not a short list of numbers", name);
  }
  return values;
}

template <class T>
void write_attribute(const Handle& object, const std::string& name, const std::vector<T>& values) {
  const LibraryTurn turn;
  const hsize_t count = values.size();
  write_values(object, name, Handle(H5Screate_simple(1, &count, nullptr)), values.data());
}

template <class T>
void write_scalar(const Handle& object, const std::string& name, T value) {
  const LibraryTurn turn;
  write_values(object, name, Handle(H5Screate(H5S_SCALAR)), &value);
}

bool has_attribute(const Handle& object, const std::string& name) {
  const LibraryTurn turn;
  return checked(H5Aexists(object.id(), name.c_str())) > 0;
}

std::string read_text(const Handle& object, const std::string& name) {
  const LibraryTurn turn;
  const Handle attribute(H5Aopen(object.id(), name.c_str(), H5P_DEFAULT));
  const Handle type(H5Aget_type(attribute.id()));
  const Handle space(H5Aget_space(attribute.id()));
  const size_t size = H5Tget_size(type.id());
  if (H5Tget_class(type.id()) != H5T_STRING || H5Tis_variable_str(type.id()) != 0 ||
      H5Sget_simple_extent_npoints(space.id()) != 1 || std::cmp_greater(size, kMaxAttributeValues)) {
    return "";
  }
  std::string text(size, '\0');
  checked(H5Aread(attribute.id(), type.id(), text.data()));
  return text.substr(0, text.find('\0'));
}

void remove_attribute(const Handle& object, const std::string& name) {
  const LibraryTurn turn;
  if (has_attribute(object, name)) checked(H5Adelete(object.id(), name.c_str()));
}

void write_text(const Handle& object, const std::string& name, const std::string& text) {
  const LibraryTurn turn;
  remove_attribute(object, name);
  const Handle type(H5Tcopy(H5T_C_S1));
  checked(H5Tset_size(type.id(), text.size() + 1));
  const Handle space(H5Screate(H5S_SCALAR));
  const Handle attribute(H5Acreate2(object.id(), name.c_str(), type.id(), space.id(), H5P_DEFAULT, H5P_DEFAULT));
  checked(H5Awrite(attribute.id(), type.id(), text.c_str()));
}

Table::Table(const Handle& group, const std::string& name) {
  const LibraryTurn turn;
  dataset_ = open_child(group, name);
  // This comes first, because even asking for the shape of a virtual dataset can open its sources.
  const Handle layout(H5Dget_create_plist(dataset_.id()));
  if (checked(H5Pget_layout(layout.id())) == H5D_VIRTUAL) {
    throw DataError("{} is a virtual dataset, and an input must hold its own values: give the first of its real files",
                    name);
  }
  if (checked(H5Pget_external_count(layout.id())) > 0) {
    throw DataError("{} is stored in another file, and an input must hold its own values", name);
  }
  require_filters(layout, name);
  const Handle space(H5Dget_space(dataset_.id()));
  const int rank = checked(H5Sget_simple_extent_ndims(space.id()));
  if (rank != 1 && rank != 2) throw DataError("{} has {} dimensions", name, rank);
  std::array<hsize_t, 2> shape{0, 1};
  checked(H5Sget_simple_extent_dims(space.id(), shape.data(), nullptr));
  rows_ = shape[0];
  columns_ = shape[1];
}

template <class T>
Table Table::create(const Handle& group, const std::string& name, size_t rows, size_t columns, bool can_grow) {
  const LibraryTurn turn;
  const std::array<hsize_t, 2> shape{rows, columns}, limit{H5S_UNLIMITED, columns}, chunk{kChunkRows, columns};
  const Handle space(H5Screate_simple(rank_for(columns), shape.data(), can_grow ? limit.data() : nullptr));
  const Handle layout(H5Pcreate(H5P_DATASET_CREATE));
  checked(H5Pset_obj_track_times(layout.id(), false));  // So that equal snapshots are equal files.
  if (can_grow) checked(H5Pset_chunk(layout.id(), rank_for(columns), chunk.data()));
  Handle dataset(
      H5Dcreate2(group.id(), name.c_str(), native_type<T>(), space.id(), H5P_DEFAULT, layout.id(), H5P_DEFAULT));
  return Table(std::move(dataset), rows, columns);
}

bool Table::holds_integers() const {
  const LibraryTurn turn;
  return H5Tget_class(Handle(H5Dget_type(dataset_.id())).id()) == H5T_INTEGER;
}

size_t Table::mantissa_bits() const {
  const LibraryTurn turn;
  const Handle type(H5Dget_type(dataset_.id()));
  size_t bits = 0;
  if (H5Tget_class(type.id()) == H5T_FLOAT)
    checked(H5Tget_fields(type.id(), nullptr, nullptr, nullptr, nullptr, &bits));
  return bits;
}

bool Table::is_signed() const {
  const LibraryTurn turn;
  return H5Tget_sign(Handle(H5Dget_type(dataset_.id())).id()) == H5T_SGN_2;
}

bool Table::is_stored_whole() const {
  const LibraryTurn turn;
  const Handle layout(H5Dget_create_plist(dataset_.id()));
  if (checked(H5Pget_layout(layout.id())) != H5D_CHUNKED) {
    const size_t width = H5Tget_size(Handle(H5Dget_type(dataset_.id())).id());
    return width > 0 && H5Dget_storage_size(dataset_.id()) / width >= rows_ * columns_;
  }
  std::array<hsize_t, 2> chunk{1, 1};
  checked(H5Pget_chunk(layout.id(), chunk.size(), chunk.data()));
  if (chunk[0] == 0 || chunk[1] == 0) return false;
  hsize_t stored = 0;
  checked(H5Dget_num_chunks(dataset_.id(), Handle(H5Dget_space(dataset_.id())).id(), &stored));
  return stored >= (rows_ + chunk[0] - 1) / chunk[0] * ((columns_ + chunk[1] - 1) / chunk[1]);
}

std::pair<Handle, Handle> Table::select(size_t first_row, size_t values) const {
  const std::array<hsize_t, 2> start{first_row, 0}, shape{values / columns_, columns_};
  Handle in_file(H5Dget_space(dataset_.id()));
  checked(H5Sselect_hyperslab(in_file.id(), H5S_SELECT_SET, start.data(), nullptr, shape.data(), nullptr));
  Handle in_memory(H5Screate_simple(rank_for(columns_), shape.data(), nullptr));
  return {std::move(in_memory), std::move(in_file)};
}

template <class T>
void Table::read(size_t first_row, std::span<T> values) const {
  const LibraryTurn turn;
  const auto [in_memory, in_file] = select(first_row, values.size());
  checked(H5Dread(dataset_.id(), native_type<T>(), in_memory.id(), in_file.id(), H5P_DEFAULT, values.data()));
}

template <class T>
void Table::read_in_row(size_t row, size_t first_column, std::span<T> values) const {
  const LibraryTurn turn;
  const std::array<hsize_t, 2> start{row, first_column}, shape{1, values.size()};
  const Handle in_file(H5Dget_space(dataset_.id())), in_memory(H5Screate_simple(2, shape.data(), nullptr));
  checked(H5Sselect_hyperslab(in_file.id(), H5S_SELECT_SET, start.data(), nullptr, shape.data(), nullptr));
  checked(H5Dread(dataset_.id(), native_type<T>(), in_memory.id(), in_file.id(), H5P_DEFAULT, values.data()));
}

template <class T>
std::vector<T> Table::read_member(const std::string& name) const {
  const LibraryTurn turn;
  if (rows_ == 0 || H5Tget_member_index(Handle(H5Dget_type(dataset_.id())).id(), name.c_str()) < 0) return {};
  const Handle type(H5Tcreate(H5T_COMPOUND, sizeof(T)));
  checked(H5Tinsert(type.id(), name.c_str(), 0, native_type<T>()));
  std::vector<T> values(rows_ * columns_);
  checked(H5Dread(dataset_.id(), type.id(), H5S_ALL, H5S_ALL, H5P_DEFAULT, values.data()));
  return values;
}

template <class T>
void Table::write(size_t first_row, std::span<const T> values) {
  const LibraryTurn turn;
  grow_to(first_row + values.size() / columns_);
  const auto [in_memory, in_file] = select(first_row, values.size());
  checked(H5Dwrite(dataset_.id(), native_type<T>(), in_memory.id(), in_file.id(), H5P_DEFAULT, values.data()));
}

void Table::grow_to(size_t rows) {
  const LibraryTurn turn;
  if (rows <= rows_) return;
  const std::array<hsize_t, 2> shape{rows, columns_};
  checked(H5Dset_extent(dataset_.id(), shape.data()));
  rows_ = rows;
}

#define DRIFTWELL_INSTANTIATE(T)                                                              \
  template std::vector<T> read_attribute<T>(const Handle&, const std::string&);               \
  template void write_attribute<T>(const Handle&, const std::string&, const std::vector<T>&); \
  template void write_scalar<T>(const Handle&, const std::string&, T);                        \
  template Table Table::create<T>(const Handle&, const std::string&, size_t, size_t, bool);   \
  template void Table::read<T>(size_t, std::span<T>) const;                                   \
  template void Table::read_in_row<T>(size_t, size_t, std::span<T>) const;                    \
  template std::vector<T> Table::read_member<T>(const std::string&) const;                    \
  template void Table::write<T>(size_t, std::span<const T>);
DRIFTWELL_INSTANTIATE(double)
DRIFTWELL_INSTANTIATE(int64_t)
DRIFTWELL_INSTANTIATE(uint64_t)
DRIFTWELL_INSTANTIATE(int32_t)
DRIFTWELL_INSTANTIATE(uint32_t)

}  // namespace driftwell::hdf5
