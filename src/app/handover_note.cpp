#include "app/handover_note.h"

#include <fcntl.h>
#include <sys/file.h>

#include <cstring>

#include "app/server.h"
#include "base/errors.h"

namespace driftwell {
namespace {

// A note that is merely empty may have found no room on the disk.
constexpr std::string_view kWhole = "handed over";

}  // namespace

void begin_handover_note(const std::filesystem::path& server_dir) {
  std::error_code ignored;
  std::filesystem::remove(handover_file(server_dir), ignored);
  std::ofstream(handover_file(server_dir)) << "it crashed or was killed\n";
}

// It overwrites the first line in place, which needs no room.
void write_handover_note(const std::filesystem::path& server_dir, const std::string& why) {
  std::fstream(handover_file(server_dir), std::ios::in | std::ios::out) << why << '\n';
}

void clear_handover_note(const std::filesystem::path& server_dir) {
  write_handover_note(server_dir, std::string(kWhole));
  std::error_code ignored;
  std::filesystem::remove(handover_file(server_dir), ignored);
}

Descriptor await_all_copies(const std::filesystem::path& server_dir) {
  Descriptor file(::open(pid_file(server_dir).c_str(), O_RDONLY | O_CLOEXEC));
  if (!file || ::flock(file.get(), LOCK_SH) != 0)
    throw Error("cannot lock {}: {}", pid_file(server_dir).string(), std::strerror(errno));
  return file;
}

bool are_all_copies_awaited(const std::filesystem::path& server_dir) {
  const Descriptor file(::open(pid_file(server_dir).c_str(), O_RDWR | O_CLOEXEC));
  return file && ::flock(file.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK;
}

std::string HandoverNote::read() {
  if (!file_.is_open()) return "";
  std::string why;
  if (!std::getline(file_, why) || why.empty()) return "its disk had no room for the reason";
  return why == kWhole ? "" : why;
}

}  // namespace driftwell
