// How `leave --dir` learns whether the server that it has stopped handed everything over.
//
// A server writes the note when it starts, and only a whole handover clears it. So neither a crash nor a full disk can
// make a departure pass for complete. Servers up to 0.6 leave no note. The server's functions never throw.
#pragma once

#include <filesystem>
#include <fstream>
#include <string>

#include "platform/files.h"

namespace driftwell {

inline std::filesystem::path handover_file(const std::filesystem::path& server_dir) {
  return server_dir / "no-handover";
}

// For the server.
void begin_handover_note(const std::filesystem::path& server_dir);
void write_handover_note(const std::filesystem::path& server_dir, const std::string& why);
void clear_handover_note(const std::filesystem::path& server_dir);

// Whether a `leave --dir` waits for all of the server's copies to be made elsewhere. A signal cannot say so, and a full
// disk may take no file, so the command holds a lock on the pid file for as long as the result lives. It throws Error.
Descriptor await_all_copies(const std::filesystem::path& server_dir);
bool are_all_copies_awaited(const std::filesystem::path& server_dir);

// The note of the process that runs in the folder now, even after a later one has started there.
class HandoverNote {
 public:
  explicit HandoverNote(const std::filesystem::path& server_dir) : file_(handover_file(server_dir)) {}

  // Once that process has ended: why its handover was not whole, or nothing.
  std::string read();

 private:
  std::ifstream file_;
};

}  // namespace driftwell
